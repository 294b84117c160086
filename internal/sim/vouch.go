package sim

import (
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/replica"
)

// Vouch is the operator's word for a stopped node's replica. Like holdfast vouch, it stands in for a
// missing seal, and overrules no evidence of loss.
func (n *Node) Vouch(g cluster.GroupID) {
	n.recover()
	if s := n.image.groups.of(g); s.unsealed {
		s.vote.Suspect = false
	}
}

// unsealed lists the replicas that may take that word while they run.
func (n *Node) unsealed(found []replica.Saved) (groups []cluster.GroupID) {
	for _, saved := range found {
		if n.image.groups.of(saved.Group).unsealed {
			groups = append(groups, saved.Group)
		}
	}
	return groups
}
