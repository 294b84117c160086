package node

import (
	"slices"

	"github.com/tarrow/holdfast/internal/core"
)

// logRefusals logs each refusal of a peer once, for as long as it lasts. It runs on the loop.
func (n *Node) logRefusals() {
	logged := n.refusals
	n.refusals = n.core.Refusals()
	fresh := slices.DeleteFunc(slices.Clone(n.refusals), func(r core.Refusal) bool { return slices.Contains(logged, r) })
	if len(fresh) == 0 {
		return
	}
	n.goroutines.Go(func() { // the log may be on a disk that has stalled
		for _, r := range fresh {
			n.options.Logger.Error("refusing "+r.Node+", "+r.Reason, "peer", r.Node, "cause", r.Cause)
		}
	})
}
