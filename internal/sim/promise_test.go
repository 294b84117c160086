package sim

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/replica"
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
// That is a miss, which docs/guarantees.md states. Until it fails, such a leader
// looks like one that must not be deposed; and on the slowest links, to notice,
// elect, forward and commit takes this design longer than three seconds. So the
// tests allow it, but only then, and only rarely.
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
		c.ExpectServed(g, slices.DeleteFunc(failed, func(p *Call) bool { return slowLinks(c, nodes) && outsiderFell(c, g, nodes, p) }))
		l.missed.Add(1)
	}
}

// slowLinks reports whether a packet between two of the nodes can take over 200 ms.
func slowLinks(c *Cluster, nodes []*Node) bool {
	return slices.ContainsFunc(nodes, func(from *Node) bool {
		return slices.ContainsFunc(nodes, func(to *Node) bool {
			l := c.Link(from.ID, to.ID)
			return l.Delay+l.Jitter > 200*time.Millisecond
		})
	})
}

// outsiderFell reports whether a leader that is not among the nodes was lost
// during a call or just before it, and leads no more, and whether the call began
// before any of the nodes had taken its place.
func outsiderFell(c *Cluster, g cluster.GroupID, nodes []*Node, call *Call) bool {
	leaders := c.records[g].leaders
	replaced := func(term uint64) bool {
		return slices.ContainsFunc(c.Events, func(e Event) bool {
			return e.Group == int(g) && e.Kind == "elected" && e.Term > term && e.At < call.BeganAt && slices.Contains(nodes, leaders[e.Term])
		})
	}
	return slices.ContainsFunc(c.Events, func(e Event) bool {
		leader := leaders[e.Term]
		during := e.Group == int(g) && e.Kind != "elected" && call.BeganAt-AnswerWithin < e.At && e.At <= call.EndedAt
		gone := leader != nil && (c.Leader(g) != leader || leader.Leads(g) != e.Term)
		return during && gone && !slices.Contains(nodes, leader) && !replaced(e.Term)
	})
}

// settle gives a majority its ten seconds. They do not run while a restarted
// replica waits for a longer log that is outside the majority, since there safety
// comes first. It returns false if that wait does not end.
func settle(c *Cluster, g cluster.GroupID, spared []*Node) bool {
	giveUp := c.Now() + 2*SettleWithin
	for end := c.Now() + SettleWithin; c.Now() < end && c.Err() == nil; c.Run(100 * time.Millisecond) {
		if waitsForOutsider(c, g, spared) {
			end = c.Now() + SettleWithin
		}
		if end > giveUp {
			return false
		}
	}
	return true
}

// waitsForOutsider reports whether one of the nodes says that it waits for another
// node's log, and whether that log really is longer than all of theirs.
func waitsForOutsider(c *Cluster, g cluster.GroupID, nodes []*Node) bool {
	return slices.ContainsFunc(c.nodes, func(other *Node) bool {
		awaits := func(n *Node) bool {
			s, _ := n.Status(g)
			return strings.HasPrefix(s.Waiting, "waits for "+other.Name+", which has the longest log")
		}
		matches := func(n *Node) bool { return lastWritten(n, g).Compare(lastWritten(other, g)) >= 0 }
		return !slices.ContainsFunc(nodes, matches) && slices.ContainsFunc(nodes, awaits)
	})
}

// lastWritten is the end of a replica's log, counting what is not yet synced.
func lastWritten(n *Node, g cluster.GroupID) replica.Position {
	last := n.image.groups[g].last()
	if n.Running() {
		for _, b := range n.process.unsynced {
			for _, w := range b.writes {
				if w.Group == g && len(w.Entries) > 0 {
					last = positionOf(w.Entries[len(w.Entries)-1])
				}
			}
		}
	}
	return last
}
