package node

import "slices"

// logRefusals logs each refusal of a peer once, for as long as it lasts. It runs on the loop.
func (n *Node) logRefusals() {
	logged := n.refusals
	n.refusals = n.core.Refusals()
	for _, r := range n.refusals {
		if !slices.Contains(logged, r) {
			n.options.Logger.Error("refusing "+r.Node+", "+r.Reason, "peer", r.Node, "cause", r.Cause)
		}
	}
}
