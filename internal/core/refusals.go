package core

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/link"
)

// Refusal is a peer that holds the cluster key, and that this node will not work with.
type Refusal struct {
	Node  string     `json:"node"`
	Cause link.Cause `json:"cause"`
	// Reason follows the peer's name in a sentence. It says what is wrong and what to do.
	Reason string `json:"reason"`
	// Unlisted means that this node does not know the peer. That is so for a moment of any that has just joined.
	Unlisted bool `json:"-"`
}

// Refusals lists the peers that this node has lately refused.
func (c *Core) Refusals() (refusals []Refusal) {
	for _, r := range c.refusedPeers() {
		_, listed := c.known.Node(r.Peer)
		refusals = append(refusals, Refusal{Node: c.name(r.Peer), Cause: r.Cause, Reason: c.explain(r), Unlisted: !listed})
	}
	return refusals
}

// refusedPeers adds to the link's refusals the strays.
func (c *Core) refusedPeers() []link.Refusal {
	refusals := c.mesh.Refusals(c.node.Now())
	for id, heard := range c.foundings.strays {
		if c.node.Now()-heard < strayListedFor && !slices.ContainsFunc(refusals, func(r link.Refusal) bool { return r.Peer == id }) {
			refusals = append(refusals, link.Refusal{Peer: id, Cause: link.OtherBirth})
		}
	}
	slices.SortFunc(refusals, func(a, b link.Refusal) int { return int(a.Peer) - int(b.Peer) })
	return refusals
}

func (c *Core) explain(r link.Refusal) string {
	const mend = "give every node the same file, and empty the data directory of a node that then refuses to start"
	switch _, listed := c.known.Node(r.Peer); {
	case r.Cause == link.OtherFounding:
		return fmt.Sprintf("whose data is from %s and not from %s; stop the nodes that are wrong, and empty their data directories before they start again",
			r.Founding, c.config.Founding)
	case r.Cause == link.OtherBirth:
		return "whose data is from another run of init or restore; stop the nodes of the cluster that is not wanted, and empty their data directories before they start again"
	case r.Cause == link.OtherRoster:
		return "whose cluster file gives some position to another node; " + mend
	case r.Cause == link.NoCommonLevel:
		return "whose program has no level in common with the one here; stop every node and then start the newer program on each, or go back and upgrade one release at a time"
	case !listed:
		return "which is not in the cluster file here; copy the newest file to every node, or if it has joined by a seed, start this one with --seed"
	}
	return "or another machine that has its position in a different cluster file; " + mend
}

// describeRefusals explains why a group has no leader, if that may be because members are refused.
func (g *group) describeRefusals() string {
	c := g.core
	if g.Guard.Leader() != 0 {
		return ""
	}
	if named, _ := c.foundings.choices(); len(named) > 1 {
		return fmt.Sprintf("started empty, and hears both nodes with data from %s and nodes with data from %s; it will join the first to have a leader",
			named[0], named[1])
	}
	var reason string
	var ids []cluster.NodeID
	for _, r := range c.refusedPeers() {
		if g.Members().Has(r.Peer) && (reason == "" || reason == c.explain(r)) {
			reason, ids = c.explain(r), append(ids, r.Peer)
		}
	}
	if reason == "" {
		return ""
	}
	return "refuses " + strings.Join(c.names(ids), ", ") + ", " + reason
}
