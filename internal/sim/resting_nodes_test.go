package sim

import (
	"io"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
)

// packetsPerSecond runs a cluster for three seconds, and counts what its nodes send to their neighbours.
func packetsPerSecond(c *Cluster) int {
	sent := func() (packets int) {
		for _, n := range c.nodes {
			n.Do(func(h *core.Core) {
				for _, l := range h.Links() {
					packets += int(l.PacketsSent)
				}
			})
		}
		return packets
	}
	before := sent()
	c.Run(3 * time.Second)
	return (sent() - before) / 3
}

// restingGroup returns an idle group of five. At the full rate its 20 directions would carry 667 packets a second.
func restingGroup(t *testing.T, seed uint64) *Cluster {
	c := New(Options{Seed: seed})
	c.Run(4*time.Second + c.upTo(time.Second))
	if packets := packetsPerSecond(c); packets > 410 {
		t.Fatalf("an idle group sends %d packets a second", packets)
	}
	return c
}

func TestRestingFollowersKeepContactThroughASuddenFault(t *testing.T) {
	for name, fault := range map[string]func(from, to cluster.NodeID) Link{
		"every delay jumps to the timeout": func(_, _ cluster.NodeID) Link { return Link{Delay: cluster.DefaultElectionTimeout} },
		"one link is cut one way": func(from, to cluster.NodeID) Link {
			if from == 2 && to == 3 {
				return Cut
			}
			return Healthy
		},
		"all links between followers are cut": func(from, to cluster.NodeID) Link {
			if from != 1 && to != 1 {
				return Cut
			}
			return Healthy
		},
	} {
		for seed := range uint64(10) {
			c := restingGroup(t, seed)
			events := len(c.Events)
			c.SetLinks(fault)
			for range 2000 {
				c.Run(time.Millisecond)
				for _, n := range c.nodes {
					if _, down := n.process.core.Directory.Snapshot(); len(down) > 0 || len(c.Events) > events || c.Err() != nil {
						t.Fatalf("%s, seed %d: %s takes %v to be down; events: %v; error: %v", name, seed, n.Name, down, c.Events[events:], c.Err())
					}
				}
			}
		}
	}
}

func TestFollowersStopRestingWhileTheyMissTheirLeader(t *testing.T) {
	c := restingGroup(t, 1)
	heard := func() (packets uint64) {
		for _, l := range c.Node(2).process.core.Links() {
			packets += l.PacketsReceived
		}
		return packets
	}
	for _, n := range c.nodes {
		config := *c.Config
		config.Relay = false // so that no search for the leader is counted
		n.Do(func(h *core.Core) { h.SetCluster(&config) })
	}
	c.Leader(0).Pause()
	c.Run(150 * time.Millisecond)
	before := heard()
	if c.Run(180 * time.Millisecond); heard()-before < 3*6 {
		t.Errorf("a follower heard %d heartbeats from the three others in six periods", heard()-before)
	}
}

func TestRestingFollowersTickWhenTheLeadersHeartbeatArrives(t *testing.T) {
	for seed := range uint64(5) {
		c := restingGroup(t, seed)
		busy, last := 0, uint64(0)
		for range 300 {
			c.Run(3 * time.Millisecond)
			var heard uint64
			for _, l := range c.Leader(0).process.core.Links() {
				heard += l.PacketsReceived
			}
			if heard != last {
				busy, last = busy+1, heard
			}
		}
		if busy > 64 { // a burst may straddle two samples
			t.Errorf("seed %d: 30 rounds of heartbeats reached the leader in %d spans of 3 ms", seed, busy)
		}
	}
}

func TestAQuietGroupSendsFewPacketsForEachRequest(t *testing.T) {
	for rate, most := range map[float64]float64{333: 9.9, 1600: 7.4} {
		c := restingGroup(t, 1)
		load := c.StartLoad(rate)
		packets := float64(packetsPerSecond(c)) / rate
		if load.Stop(); packets > most || c.Err() != nil {
			t.Errorf("at %v requests a second, each takes %.2f packets; error: %v", rate, packets, c.Err())
		}
	}
}

// The faults of TestGraphs strike before any follower has begun to rest.
func TestGraphsThatStrikeARestingGroup(t *testing.T) {
	graphs := distinctGraphs()
	sweep(t, 2000, 20, func(number int, trace io.Writer) error {
		c := New(Options{Seed: uint64(number), NoRelay: number%2 == 1, Grain: time.Millisecond, Trace: trace})
		c.Run(2 * time.Second)
		runGraph(c, graphs[number*7919%len(graphs)]) // a prime spreads the cases over all the graphs
		return c.Err()
	})
}
