package sim

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// watchMajority probes the nodes for the given time, and checks that a leader
// among them does not change.
func watchMajority(c *Cluster, g cluster.GroupID, nodes []*Node, span time.Duration) (probes []*Call) {
	var leader *Node
	var term uint64
	for end := c.Now() + span; c.Now() < end && c.Err() == nil; c.Run(c.about(400 * time.Millisecond)) {
		if n := c.Leader(g); leader == nil && slices.Contains(nodes, n) {
			leader, term = n, n.Leads(g)
		}
		probes = append(probes, c.Probe(g, nodes)...)
	}
	if leader != nil {
		c.ExpectToLead(g, leader, term)
	}
	return probes
}

// lateFalls counts the runs in which a write missed its three seconds because a
// leader outside the majority fell after the tenth.
//
// No design can rule that out. Until it fails, such a leader looks like one that
// must not be deposed; and at 290 ms each way, to notice, elect, forward and
// commit takes longer than three seconds. So the tests allow it, but only then,
// and only rarely.
type lateFalls struct{ runs, missed atomic.Int64 }

func (l *lateFalls) check(t *testing.T) {
	runs, missed := l.runs.Load(), l.missed.Load()
	t.Logf("in %d of %d runs, a write missed its deadline while a leader outside the majority fell", missed, runs)
	if missed > 1+runs/300 {
		t.Errorf("that is more than one run in 300")
	}
}

// expectPromise checks promise 5 for a majority that is connected from now on.
// After a late fall, the promise starts again.
func (l *lateFalls) expectPromise(c *Cluster, g cluster.GroupID, nodes []*Node, span time.Duration) {
	l.runs.Add(1)
	members := c.Members(g)
	// A change that was under way may make these nodes no majority.
	for c.Err() == nil && settle(c, g, nodes) && c.Members(g).Index == members.Index {
		probes := watchMajority(c, g, nodes, span)
		c.RunUntil(AnswerWithin, func() bool { return !slices.ContainsFunc(probes, func(p *Call) bool { return !p.Ended }) })
		failed := slices.DeleteFunc(probes, (*Call).Served)
		if len(failed) == 0 {
			return
		}
		c.Run(AnswerWithin)
		c.ExpectServed(g, slices.DeleteFunc(failed, func(p *Call) bool { return outsiderFell(c, g, nodes, p) }))
		l.missed.Add(1)
	}
}

// outsiderFell reports whether a leader that is not among the nodes was lost
// during a call or just before it, and leads no more.
func outsiderFell(c *Cluster, g cluster.GroupID, nodes []*Node, call *Call) bool {
	return slices.ContainsFunc(c.Events, func(e Event) bool {
		leader := c.records[g].leaders[e.Term]
		during := e.Group == int(g) && e.Kind != "elected" && call.BeganAt-AnswerWithin < e.At && e.At <= call.EndedAt
		return during && !slices.Contains(nodes, leader) && (c.Leader(g) != leader || leader.Leads(g) != e.Term)
	})
}

// settle gives a majority its ten seconds. They do not run while a restarted
// replica waits for a longer log that is outside the majority, since there safety
// comes first. It returns false if that wait does not end.
func settle(c *Cluster, g cluster.GroupID, spared []*Node) bool {
	waitsForOutsider := func(n *Node) bool {
		s, _ := n.Status(g)
		return slices.ContainsFunc(c.nodes, func(other *Node) bool {
			return !slices.Contains(spared, other) && strings.HasPrefix(s.Waiting, "waits for "+other.Name+", which has the longest log")
		})
	}
	giveUp := c.Now() + 2*SettleWithin
	for end := c.Now() + SettleWithin; c.Now() < end && c.Err() == nil; c.Run(100 * time.Millisecond) {
		if slices.ContainsFunc(spared, waitsForOutsider) {
			end = c.Now() + SettleWithin
		}
		if end > giveUp {
			return false
		}
	}
	return true
}
