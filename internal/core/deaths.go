package core

import (
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/link"
	"github.com/tarrow/holdfast/internal/wire"
)

// A notice of death does at once what silence does once the support has run out, and nothing more. Only
// a lease depends on how long that takes, so a false notice costs an election and no right answer.
// journal/notices-of-death.md has the design.

// DeathNotice returns the packet to send when this process has died, and the nodes that could check it, peers first.
// A process that reads by lease has none, so that nothing can end the support on which a lease rests.
func (c *Core) DeathNotice() (packet []byte, to []cluster.NodeID) {
	if c.config.LeaseReads {
		return nil, nil
	}
	var others []cluster.NodeID
	for _, n := range c.known.Nodes {
		switch {
		case !c.mesh.HasMet(n.ID):
		case c.node.Peer(n.ID) != nil:
			to = append(to, n.ID)
		default:
			others = append(others, n.ID)
		}
	}
	return c.mesh.OwnNotice().Packet(), append(to, others...)
}

// Meetings grows whenever this node meets another's process, which DeathNotice may then list.
func (c *Core) Meetings() uint64 { return c.Directory.census.round }

// heedNotice acts on a notice, if it is genuine and is news.
func (c *Core) heedNotice(n link.Notice) {
	if !c.mesh.Heed(n) {
		return
	}
	c.Origin.retryAfterDeath(n.Node, n.Node)
	peer := c.node.Peer(n.Node)
	if peer == nil {
		return
	}
	peer.Died()
	// The other members may have missed the notice. And a node outside a group
	// may have sent requests through this one, to a leader that it has never met.
	message := append(wire.Append(nil, kindDeath), n.Packet()...)
	for _, other := range c.known.Nodes {
		if c.mesh.HeardSince(other.ID, c.node.Now()-Deadline) && c.mesh.HasMet(other.ID) {
			c.send(other.ID, link.Control, message)
		}
	}
}

// receiveDeath takes a notice that another node has heeded, and passed on.
func (c *Core) receiveDeath(from cluster.NodeID, packet []byte) {
	if n, ok := link.ReadNotice(packet); ok && n.Node != from {
		c.heedNotice(n)
		c.Origin.retryAfterDeath(n.Node, from)
	}
}
