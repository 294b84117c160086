package link

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/knownbug"
)

// starve makes every host wait for a processor after each turn.
func (n *network) starve() { n.gap, n.starved = ms, 8*ms }

// chatter has each node send each other 20 small messages a second, which hold the time.
func (n *network) chatter(lasting time.Duration) {
	for _, from := range n.nodes[1:] {
		for _, to := range from.mesh.neighbours {
			n.arrivals(20, lasting, func() { from.send(to.id, Data, pad(binary.LittleEndian.AppendUint64(nil, uint64(n.now)), 100)) })
		}
	}
}

// H50. The device has room for the heartbeats, but not for a packet with each message.
func TestStarvedHostsSendNoMorePacketsThanASharedDeviceTakes(t *testing.T) {
	for _, room := range []float64{1.3, 1.5, 2} {
		n, _ := stalledDevice(room, 0)
		n.starve()
		n.chatter(15 * time.Second)
		n.run(10 * time.Second)
		var delays []time.Duration
		for _, node := range n.nodes[1:] {
			node.deliver = func(_ cluster.NodeID, _ Class, message []byte) {
				delays = append(delays, n.now-time.Duration(binary.LittleEndian.Uint64(message)))
			}
		}
		n.run(5 * time.Second)
		if slices.Sort(delays); len(delays) < 7*6*20*5*9/10 {
			t.Errorf("with room for %v times an idle cluster's packets, only %d messages arrived in 5s", room, len(delays))
		} else if p99 := delays[len(delays)*99/100]; p99 > 250*ms {
			t.Errorf("with room for %v times an idle cluster's packets, messages took %v at p99", room, p99)
		}
	}
}

func TestASuddenLoadOnADeviceWithNoRoomToSpareLeavesNoQueue(t *testing.T) {
	n, device := stalledDevice(1, 0)
	n.starve()
	n.chatter(10 * time.Second)
	n.run(10 * time.Second)
	var symptom error
	if wait := device.Wait(n.now); wait > 250*ms {
		symptom = knownbug.UpTo(7*time.Second, wait, fmt.Errorf("after 10s the queue is %v", wait))
	}
	knownbug.Expect(t, "H50", symptom)
}

func TestNodesGatherOnlyIfStarvedAndLateOnEveryLink(t *testing.T) {
	for name, c := range map[string]struct {
		starved, gathers bool
		slow             func(from, to cluster.NodeID) bool
	}{
		"punctual hosts":       {false, false, everyLink},
		"a prompt neighbour":   {true, false, betweenZones},
		"starved and all late": {true, true, everyLink},
	} {
		n, longest := settled(1, 7), time.Duration(0)
		if n.harm(harm{delay: 150 * ms}, c.slow); c.starved {
			n.starve()
		}
		n.chatter(5 * time.Second)
		n.beforeFlush = func(node *testNode) { longest = max(longest, node.mesh.gap(node.clock())) }
		if n.run(5 * time.Second); longest > testBeat != c.gathers || !c.starved && longest > 0 {
			t.Errorf("%s: the longest gap was %v", name, longest)
		}
	}
}

// gathering returns a network whose nodes have begun to gather.
func gathering(t *testing.T) *network {
	n := settled(1, 7)
	n.harm(harm{delay: 80 * ms}, everyLink)
	n.starve()
	n.chatter(10 * time.Second)
	n.run(3 * time.Second)
	if node := n.nodes[1]; node.mesh.gap(node.clock()) == 0 {
		t.Fatal("the node does not gather")
	}
	return n
}

func TestHeartbeatsThatShareTheirPacketsOutlastTheLossOfLargeOnes(t *testing.T) {
	n := gathering(t)
	n.arrivals(100, 4*time.Second, func() { n.nodes[1].send(2, Data, pad(binary.LittleEndian.AppendUint64(nil, 0), 300)) })
	n.run(time.Second)
	n.link(1, 2).maxSize, n.nodes[2].beatGap = 300, 0
	n.run(3 * time.Second)
	if gap := max(n.nodes[2].beatGap, n.now-n.nodes[2].lastBeat[1]); gap > 400*ms {
		t.Errorf("heartbeats were %v apart, which is longer than support lasts", gap)
	}
}

func TestANodeThatGathersStillFindsARelay(t *testing.T) {
	n := gathering(t)
	n.link(1, 2).harm, n.link(2, 1).harm = cut, cut
	n.run(time.Second)
	n.nodes[2].beatGap = 0
	n.run(3 * time.Second)
	if gap := max(n.nodes[2].beatGap, n.now-n.nodes[2].lastBeat[1]); gap > 400*ms {
		t.Errorf("a second after the cut, heartbeats were still %v apart", gap)
	}
}
