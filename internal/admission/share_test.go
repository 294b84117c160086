package admission

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/guard"
)

// A batch passes whole if there is any room. So if each connection were offered the whole limit, each in turn would overfill it.
func TestBatchesThatAreUnderWayShareTheirGate(t *testing.T) {
	node := guard.NewNode(1, guard.TimingFor(cluster.DefaultElectionTimeout), func(cluster.NodeID) string { return "" }, rand.New(rand.NewPCG(1, 1)), time.Second, 1)
	limits, batches := NewLimits(node, func() time.Duration { return 0 }), make([]Request, 8)
	for i := range batches {
		batches[i] = Request{Ticket: uint64(i), Write: true, User: 1, Weight: Crowd / len(batches)}
		if limits.Hold(&batches[i]); limits.Decide(&batches[i], 0, 0, true) != Admit {
			t.Fatalf("batch %d had to wait", i)
		}
	}
	for i := range batches {
		if got, want := batches[i].BatchWeight(), Crowd/(len(batches)-i); got != want {
			t.Errorf("one of %d batches may next weigh %d, and not %d", len(batches)-i, got, want)
		}
		limits.End(&batches[i], 0, Failed)
	}
}
