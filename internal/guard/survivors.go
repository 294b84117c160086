package guard

import (
	"cmp"
	"slices"

	"github.com/tarrow/holdfast/internal/cluster"
)

// A reboot ends a steady time, so a majority that has just booted cannot tell a long outage from a jump of its
// clocks. Nodes that stayed up can, since they have counted the outage, unless they all lost time in it.

// majorityHasBooted reports whether the voters that have no steady time could outvote all the others.
func (c *Clock) majorityHasBooted() bool {
	booted := c.countVoters(func(m *member) bool { return m.Heard() && !m.heard.Steady })
	if !c.node.steady.set && c.newest.IsVoter(c.node.Self) {
		booted++
	}
	return booted >= c.newest.Quorum()
}

// awaitsSurvivors keeps a new process from telling itself the time before it can have heard those that know better.
func (c *Clock) awaitsSurvivors(found bool) bool {
	n := c.node
	return !n.steady.set && n.Age() < n.Timing.Patience &&
		slices.ContainsFunc(n.peers, func(p *Peer) bool { return !p.Heard() && (!found || c.newest.IsVoter(p.ID)) })
}

// survivorsTime stands in for the wall clock of a voter that has just booted far ahead of it. As many voters must agree
// on it as a majority leaves over. Failing that, peers of the node's other groups count too, though never one alone.
func (c *Clock) survivorsTime() (_ timeBounds, found bool) {
	needed := len(c.newest.Voters) - c.newest.Quorum()
	if counted, found := c.node.countedBy(max(1, needed), c.newest.IsVoter); found {
		return counted, true
	}
	return c.node.countedBy(max(2, needed), func(cluster.NodeID) bool { return true })
}

// countedBy gives the latest time that the chosen nodes have counted, if so many of them agree on it.
func (n *Node) countedBy(needed int, chosen func(cluster.NodeID) bool) (_ timeBounds, found bool) {
	var counts []timeBounds
	if n.steady.set && chosen(n.Self) {
		own := n.wall() - n.steady.jump + n.lag()
		counts = append(counts, timeBounds{own, own})
	}
	for _, p := range n.peers {
		if p.Heard() && p.heard.Steady && chosen(p.ID) {
			counts = append(counts, p.steady().plus(p.heard.Lag))
		}
	}
	slices.SortFunc(counts, func(a, b timeBounds) int { return cmp.Compare(b.earliest, a.earliest) })
	if len(counts) < needed || counts[0].earliest-counts[needed-1].earliest > closeAgreement {
		return timeBounds{}, false
	}
	return counts[0], true
}
