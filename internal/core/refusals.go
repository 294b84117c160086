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
	// NeedsSeed means that this node has no cluster ID, and would accept the peer if a seed gave it that peer's.
	NeedsSeed bool `json:"needs_seed,omitempty"`
}

// Refusals lists the peers that this node has lately refused.
func (c *Core) Refusals() (refusals []Refusal) {
	for _, r := range c.refusedPeers() {
		_, listed := c.known.Node(r.Peer)
		refusals = append(refusals, Refusal{Node: c.name(r.Peer), Cause: r.Cause, Reason: c.explain(r), Unlisted: !listed, NeedsSeed: c.needsSeed(r)})
	}
	return refusals
}

// Stranger is the cause for a peer that has a cluster ID, while this node has none and no evidence for that one. See clusterid.go.
const Stranger link.Cause = "stranger"

// refusedPeers adds to the link's refusals the strays and the strangers.
func (c *Core) refusedPeers() []link.Refusal {
	refusals := c.mesh.Refusals(c.node.Now())
	add := func(id cluster.NodeID, cause link.Cause) {
		if !slices.ContainsFunc(refusals, func(r link.Refusal) bool { return r.Peer == id }) {
			refusals = append(refusals, link.Refusal{Peer: id, Cause: cause})
		}
	}
	for id, heard := range c.foundings.strays {
		if c.node.Now()-heard < strayListedFor {
			add(id, link.OtherBirth)
		}
	}
	for _, id := range c.registrar.lastingStrangers() {
		add(id, Stranger)
	}
	slices.SortFunc(refusals, func(a, b link.Refusal) int { return int(a.Peer) - int(b.Peer) })
	return refusals
}

// needsSeed reports whether only an operator can say that a peer is of this node's cluster. An emptied node has
// lost the names of those that joined, and cannot tell them from an earlier cluster's (journal/bugs/K160-earlier-cluster-offers-a-seed.md).
func (c *Core) needsSeed(r link.Refusal) bool {
	return r.Cause == Stranger || r.Cause == link.OtherNames && c.IsEmptied()
}

func (c *Core) explain(r link.Refusal) string {
	const mend = "give every node the same file, and empty the data directory of a node that then refuses to start"
	const giveSeed = "start this node again with the same flags, and --seed with the http address of a running node of its cluster"
	switch _, listed := c.known.Node(r.Peer); {
	case r.Cause == link.OtherFounding:
		return fmt.Sprintf("whose data is from %s and not from %s; stop the nodes that are wrong, and empty their data directories before they start again",
			r.Founding, c.config.Founding)
	case r.Cause == link.OtherBirth:
		return "whose data is from another run of init or restore; stop the nodes of the cluster that is not wanted, and empty their data directories before they start again"
	case r.Cause == Stranger:
		return "which is of a cluster that already exists, and nothing shows that to be this node's; if it is an earlier one, stop its nodes, " +
			"empty their data directories, and run any init or restore here again; otherwise " + giveSeed
	case c.needsSeed(r):
		return "which the cluster file here lacks or numbers differently, and this node's disk is empty; copy the newest file here, or if nodes have joined by a seed, " + giveSeed
	case r.Cause == link.OtherRoster:
		return "whose cluster file gives some position to another node; " + mend
	case r.Cause == link.NoCommonLevel:
		return fmt.Sprintf("whose program has no level in common with the one here, which needs at least level %d; if the cluster has been finalized, "+
			"start the newer program on the node that lacks it; otherwise go back and upgrade one release at a time, "+
			"or stop every node and then start the newer program on each", c.mesh.Levels().Oldest)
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
		if (g.Members().Has(r.Peer) || c.needsSeed(r)) && (reason == "" || reason == c.explain(r)) {
			reason, ids = c.explain(r), append(ids, r.Peer)
		}
	}
	if reason == "" {
		return ""
	}
	sentence := "refuses " + strings.Join(c.names(ids), ", ") + ", " + reason
	if reason == c.explain(link.Refusal{Cause: Stranger}) {
		return g.Guard.Waiting() + ". It also " + sentence // which ends by itself if the absent nodes return
	}
	return sentence
}
