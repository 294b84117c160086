package join

import (
	"context"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/node"
)

const (
	// confirmLimit is the longest that a node which can start without a seed waits for one.
	confirmLimit = time.Second
	followEvery  = 2 * time.Second
	// mostFollowed bounds the seeds that a running node asks at a time, since a whole zone may be out of touch.
	mostFollowed = 8
)

// confirm asks the seeds, briefly, whether joins have changed the ID or the place that a node's cluster file
// gives it. If they have not, and the operator named no seed, the node learns its cluster from its links, where a stray has less say.
func (a Applicant) confirm(ctx context.Context, known cluster.Description, self cluster.Node) cluster.Description {
	if !provisional(known, self) && (len(a.Seeds) == 0 || known.Register.Cluster != 0) {
		return known
	}
	ctx, cancel := context.WithTimeout(ctx, confirmLimit)
	defer cancel()
	if len(a.Seeds) > 0 {
		described, _, _ := a.ask(ctx, known, a.Seeds) // Follow tries again
		return described
	}
	described, _, _ := a.ask(ctx, known, a.seeds(known))
	if listed, _ := a.find(described); listed != self {
		return described
	}
	return known
}

// Follow does two things for a running node, until ctx ends. It has the catalog record what the node's own cluster file
// says of it. And while the node is out of touch it asks the seeds for news, which no link can bring if its peers have moved or it was replaced.
func (a Applicant) Follow(ctx context.Context, n *node.Node) {
	var published cluster.Node // each entry is published once, so that two processes with one name cannot take turns
	for ticks := time.Tick(followEvery); ; {
		known, topology := n.Description(), n.Topology()
		self, _ := topology.Node(topology.Self)
		record, recorded := known.Register.Named(self.Name)
		unpublished := self != published && (provisional(known, self) || recorded && !record.SamePlace(self))
		if outOfTouch := topology.Down[self.ID] || topology.Incomplete; outOfTouch || unpublished {
			seeds := a.seeds(known)
			described, seed, err := a.ask(ctx, known, seeds[:min(len(seeds), len(a.Seeds)+mostFollowed)])
			if listed, _ := a.find(described); err == nil && unpublished && described.Register.Cluster != 0 && listed.SamePlace(self) {
				if described, err = a.petition(ctx, described, seed, cluster.Publish, self); err == nil {
					published = self
				}
			}
			if listed, _ := a.find(described); known.Register.Cluster != 0 || len(a.Seeds) > 0 || listed != self {
				n.LearnRegister(described.Register)
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
	}
}
