package sim

import "github.com/tarrow/holdfast/internal/cluster"

// Vouch is the operator's word for a stopped node's replica. Like holdfast vouch, it stands in for a
// missing seal, and overrules no evidence of loss.
func (n *Node) Vouch(g cluster.GroupID) {
	n.recover()
	if s := n.image.groups.of(g); s.unsealed {
		s.vote.Suspect = false
	}
}
