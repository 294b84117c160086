package sim

import (
	"cmp"
	"errors"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/replica"
)

// Change asks a leader for a change of members until it is done. After ten seconds it returns the last refusal.
func (n *Node) Change(g cluster.GroupID, change replica.Change) (err error) {
	c, done := n.cluster, false
	for deadline := c.now + 10*time.Second; c.now < deadline && c.err == nil; c.Run(10 * time.Millisecond) {
		if n.Do(func(h *core.Core) { done, err = h.Replicas.Change(g, change) }); done {
			return nil
		}
	}
	return cmp.Or(err, errors.New("the change was proposed, and not committed"))
}
