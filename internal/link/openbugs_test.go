package link

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/knownbug"
)

func TestRecordedHellosCannotKeepApartNodesThatNeedARelay(t *testing.T) {
	if err := restartBehindARelay(t, false); err != nil {
		t.Error(err)
	}
}

// A relay passes on only so many handshakes in a second, whoever sent them.
func TestAFloodOfRecordedHellosCannotUseUpARelay(t *testing.T) {
	knownbug.Expect(t, "N220", restartBehindARelay(t, true))
}

// restartBehindARelay replays a hello in each millisecond, and in a flood sends the relay ten more.
// The two nodes must meet again once the replaying stops.
func restartBehindARelay(t *testing.T, flood bool) (symptom error) {
	hellos := recordHellos(newNetwork(2, 2, true), 3*maxOffered)
	n := newNetwork(1, 3, true)
	n.harm(harm{delay: 20 * ms}, everyLink)
	n.link(1, 2).harm, n.link(2, 1).harm = cut, cut
	for i := range 11_000 {
		if i == 1000 {
			n.boot(2, Key{1})
		}
		replay(n, hellos, i)
		for range 10 {
			if flood {
				n.nodes[3].receive(bytes.Clone(hellos[0].packet))
			}
			n.run(ms / 10)
		}
	}
	if n.now-n.nodes[2].lastBeat[1] > time.Second {
		symptom = errors.New("a restarted node does not hear its peer after ten seconds")
	}
	if n.run(10 * time.Second); n.now-n.nodes[2].lastBeat[1] > time.Second {
		t.Error("the node does not hear its peer, though nothing is replayed")
	}
	return symptom
}

// Node 2 has a key file and a disk from before the old key was removed, and node 3 has only that key.
// TestANodeLearnsFromAPeerThatAKeyWasRemoved shows that this ends once node 2 has met node 1.
func TestARestoredNodeRefusesARemovedKeyBeforeItMeetsAPeer(t *testing.T) {
	n := newNetwork(1, 3, true)
	n.link(1, 2).harm, n.link(2, 1).harm = cut, cut
	current := n.boot(1, newKey)
	current.setKeys(keyRemoved)
	restored := n.boot(2, keyUsed.Current)
	restored.setKeys(keyUsed)
	n.boot(3, oldKey)
	if n.run(time.Second); len(current.met) > 0 {
		t.Errorf("the node with the newest file met %v", current.met)
	}
	var symptom error
	if len(restored.met) > 0 {
		symptom = errors.New("the node accepted a peer that has only the removed key")
	}
	knownbug.Expect(t, "N221", symptom)
}

// With room for twice the usual packets, the queue of a stall should be gone in as long again.
// TestSearchesLetASharedQueueDrain is the ceiling: it gives the same queue 25 s.
func TestSearchesDoNotLengthenASharedQueue(t *testing.T) {
	const stall = 300 * ms
	n, device := stalledDevice(2, stall)
	n.run(3 * time.Second)
	var symptom error
	if wait := device.Wait(n.now); wait > stall {
		symptom = fmt.Errorf("three seconds after a stall of %v, the queue is %v long", stall, wait)
	}
	knownbug.Expect(t, "N231", symptom)
}

// The link could carry any load. About one seed in three shows the bug.
func TestALinkThatLosesInBurstsIsNotTakenForFull(t *testing.T) {
	var symptom error
	for seed := uint64(0); seed < 60 && symptom == nil; seed++ {
		n := settled(seed, 2)
		n.harm(harm{loss: 0.46, burst: 6, duplicate: 0.3, jitter: 6 * ms, inOrder: true, maxSize: 300}, only(1, 2))
		got := n.nodes[2].collect()
		n.arrivals(25, 2*time.Second, func() { n.nodes[1].send(2, Data, make([]byte, 4<<10)) })
		n.run(2 * time.Second)
		n.nodes[1].send(2, Bulk, make([]byte, 64<<10))
		arrived := func() bool { return slices.ContainsFunc(*got, func(m string) bool { return len(m) == 64<<10 }) }
		n.run(4 * time.Second)
		rate := n.nodes[1].mesh.peers[2].pacer.perSecond
		if !arrived() && rate < maxRate {
			symptom = fmt.Errorf("with seed %d, 64 KiB took over four seconds, since the rate was cut to %.0f bytes a second", seed, rate)
		}
		if n.run(20 * time.Second); !arrived() {
			t.Fatalf("seed %d: the message never arrived", seed)
		}
	}
	knownbug.Expect(t, "L896", symptom)
}
