package sim

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/knownbug"
)

// The packets carry a write that a follower forwards. A leader that accepts them logs it.
func TestARestoredMachineAcceptsNoPacketTwice(t *testing.T) {
	c, copied := idleCluster(), idleCluster()
	for _, twin := range []*Cluster{c, copied} {
		twin.Node(1).Freeze()
		twin.Node(4).Submit("SET", "key", "1")
		twin.Run(5 * time.Millisecond)
	}
	leader, image := c.Node(1), copied.Node(1).snapshot()
	recorded := image.process.packets
	image.process.packets = nil
	if !slices.EqualFunc(recorded, leader.process.packets, bytes.Equal) {
		t.Fatal("the two clusters have sent different packets")
	}
	logGrows := func(packets [][]byte) bool {
		before := leader.image.groups.of(0).last().Index
		for _, packet := range packets {
			leader.receive(slices.Clone(packet))
		}
		c.Run(20 * time.Millisecond)
		return leader.image.groups.of(0).last().Index > before
	}
	if leader.Resume(); !logGrows(nil) {
		t.Fatal("the leader has not logged the write")
	}
	if logGrows(recorded) {
		t.Fatal("a leader that was not restored has logged the write again")
	}

	c.Run(12 * time.Second)
	cutOff(c, leader.ID)
	if leader.restore(image); logGrows(nil) {
		t.Fatal("the restored leader's log grows without any packet")
	}
	var symptom error
	if logGrows(recorded) {
		symptom = errors.New("the restored leader has logged a write from packets that it had received before")
	}
	knownbug.Expect(t, "N222", symptom)
}
