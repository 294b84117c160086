package node

import (
	"context"
	"log/slog"
	"slices"

	"github.com/tarrow/holdfast/internal/core"
)

// logRefusals logs each refusal of a peer once, for as long as it lasts. It runs on the loop.
func (n *Node) logRefusals() {
	logged := n.refusals
	n.refusals = n.core.Refusals()
	for _, r := range n.refusals {
		if !slices.Contains(logged, r) {
			logRefusal(n.options.Logger, r)
		}
	}
}

// logRefusal only warns of an unlisted peer, since a node that joins may call before the catalog's news of it arrives.
func logRefusal(logger *slog.Logger, r core.Refusal) {
	severity, text := slog.LevelError, "refusing "+r.Node+", "+r.Reason
	if r.Unlisted {
		severity, text = slog.LevelWarn, text+"; if it has only just joined, this ends by itself"
	}
	logger.Log(context.Background(), severity, text, "peer", r.Node, "cause", r.Cause)
}
