package sim

import (
	"slices"
	"strings"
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

// expectPromise checks promise 5 for a majority that is connected from now on.
func expectPromise(c *Cluster, g cluster.GroupID, nodes []*Node, span time.Duration) {
	members := c.Members(g)
	// A change that was under way may make these nodes no majority.
	if c.Err() == nil && settle(c, g, nodes) && c.Members(g).Index == members.Index {
		c.ExpectServed(g, watchMajority(c, g, nodes, span))
	}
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
