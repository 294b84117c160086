package sim

import "time"

// Stutter pauses the node for part of every period, as a starved host does, until stop is called.
func (n *Node) Stutter(pause, period time.Duration) (stop func()) {
	stopped := false
	var next func()
	next = func() {
		if !stopped {
			n.Pause()
			n.cluster.After(pause, n.Resume)
			n.cluster.After(period, next)
		}
	}
	next()
	return func() { stopped = true }
}

func (h host) Redirecting() bool {
	_, refuges := h.k.process.core.SickNodes()
	return len(refuges) > 0 && h.k.node.cluster.Config.Redirect
}
