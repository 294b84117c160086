package sim

import (
	"io"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// leaderBehindSmallPackets is a graph that TestGrayGraphs once drew. The majority is n3, n4 and n5. The leader, n1,
// has one quick link to them, which passes only small packets, and one that passes any, but is slow and lossy.
func leaderBehindSmallPackets(number int, trace io.Writer) (symptom, err error) {
	const ms = time.Millisecond
	links := map[[2]cluster.NodeID]Link{
		{1, 2}: {Loss: 0.02, Burst: 742 * ms}, {2, 1}: {MTU: 200},
		{1, 3}: {Delay: 435 * ms, Loss: 0.02, Burst: 130 * ms}, {3, 1}: {Loss: 0.9},
		{1, 4}: Cut, {4, 1}: {Loss: 0.02, Burst: 37 * ms},
		{1, 5}: {Delay: 36 * ms, MTU: 200}, {5, 1}: {MTU: 200},
		{2, 3}: Cut, {3, 2}: Cut,
		{2, 4}: {Delay: 401 * ms}, {4, 2}: {Loss: 0.9},
		{2, 5}: {Duplicate: 0.81}, {5, 2}: {Jitter: 51 * ms, Duplicate: 0.35},
		{3, 4}: {Delay: ms}, {4, 3}: {Delay: 14 * ms, Jitter: 5 * ms},
		{3, 5}: {Delay: 10 * ms, Jitter: 6 * ms}, {5, 3}: {Delay: 19 * ms},
		{4, 5}: {Delay: 18 * ms, Jitter: ms}, {5, 4}: {Delay: 14 * ms, Jitter: 5 * ms},
	}
	c := New(Options{Seed: uint64(number), Grain: ms, Trace: trace})
	if c.ExpectRecovery(SettleWithin); c.Err() != nil {
		return nil, c.Err()
	}
	clients := c.StartClients(200 * ms)
	c.SetLinks(func(from, to cluster.NodeID) Link {
		l := links[[2]cluster.NodeID{from, to}]
		l.Delay, l.Jitter = max(l.Delay, Healthy.Delay), max(l.Jitter, Healthy.Jitter)
		return l
	})
	c.Run(SettleWithin)
	return probeFor(c, c.nodes[2:], 8*time.Second, 400*ms), healAndAudit(c, clients)
}

func TestALeaderBehindSmallPacketsCostsNoWrite(t *testing.T) {
	expectNoSymptom(t, firstSymptom(t, leaderBehindSmallPackets, 8, 12, 14, 15, 16, 20))
}
