package core

import (
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/link"
)

// answer sends a follower's acknowledgement, or its answer to a poll. While the group is quiet another follower's can
// stand in for it, so the link need not hurry to learn that it arrived. See journal/idle-nodes.md.
func (g *group) answer(to cluster.NodeID, class link.Class, message []byte) {
	if c := g.core; g.Guard.Quiet() {
		c.mesh.SendAnswer(c.node.Now(), to, class, message)
	} else {
		c.send(to, class, message)
	}
}
