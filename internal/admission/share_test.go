package admission

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/guard"
	"github.com/tarrow/holdfast/internal/knownbug"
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

// sendAlone sends a lone pipeline as its session does, over links of a few milliseconds, and returns how much of it had been answered by some times.
func sendAlone(times ...time.Duration) (answered []int) {
	const roundTrip, timeOfWeight = 10 * time.Millisecond, 5 * time.Microsecond
	began, wall := time.Second, time.Unix(1, 0)
	node := guard.NewNode(1, guard.TimingFor(cluster.DefaultElectionTimeout), func(cluster.NodeID) string { return "" }, rand.New(rand.NewPCG(1, 1)), began, 1)
	limits, weight, total := NewLimits(node, func() time.Duration { return 0 }), leastGate, 0
	for node.Advance(began, wall); len(answered) < len(times); {
		batch := &Request{Write: true, User: 1, Weight: weight}
		limits.Hold(batch)
		limits.Decide(batch, 0, 0, true)
		now := node.Now() + roundTrip + time.Duration(weight)*timeOfWeight
		node.Advance(now, wall.Add(now-began))
		total, weight = total+weight, batch.BatchWeight()
		if limits.End(batch, 0, Answered); now-began >= times[len(answered)] {
			answered = append(answered, total)
		}
	}
	return answered
}

func TestALonePipelineGetsItsGateToOpen(t *testing.T) {
	answered := sendAlone(probeEvery, 2*probeEvery, 4*probeEvery)
	if later := (answered[2] - answered[1]) / 2; later < 20*Crowd {
		t.Fatalf("only %d passed in %v", later, probeEvery)
	}
	var symptom error
	if answered[0] < 20*Crowd {
		symptom = fmt.Errorf("only %d passed before the first probe", answered[0])
	}
	knownbug.Expect(t, "A1010", symptom)
}
