package core

import (
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/link"
)

// Reach says whether the packets that are sent straight to a peer arrive.
func (c *Core) Reach(to cluster.NodeID) link.Reach { return c.mesh.Reach(c.node.Now(), to) }

// Challenge returns a packet with which to try an address for a peer. See link.Mesh.Challenge.
func (c *Core) Challenge(to cluster.NodeID) (packet []byte, number uint64) {
	return c.mesh.Challenge(c.node.Now(), to)
}

// Relay emits the packets that have been received for other nodes, so that they need not wait for Flush.
func (c *Core) Relay(emit func(to cluster.NodeID, packet []byte)) { c.mesh.Relay(emit) }
