package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/kv"
)

// One follower releases some slots that its group keeps. No request for them may get a wrong answer.
func TestOneReplicasFalseReleaseFailsNoRequest(t *testing.T) {
	c := New(Options{Groups: 2, Nodes: 10})
	c.ExpectRecovery(SettleWithin)
	leader := c.Leader(0)
	leader.Ask("SET", c.Tag(0), "v")
	c.Run(time.Second)
	move := kv.Handover{From: 0, Groups: 2, Move: kv.Move{To: 1, Slots: new(cluster.SlotSet)}}
	move.Slots.Add(0, cluster.Slots/2-1)
	c.Node(leader.ID%5+1).spoil(0, func(m *kv.Machine) error {
		apply := func(step kv.Request) error {
			step.ID = kv.InternalID(m.Clock(), 0, move.Epoch)
			_, err := m.Apply(&step)
			return err
		}
		if err := apply(move.Begin()); err != nil {
			return err
		}
		move.Epoch = m.Ownership().Epoch
		if err := apply(move.Release(kv.MoveProgress{}, kv.MaxMigrationBatch)); err != nil || m.Ownership().Serves(0) {
			return fmt.Errorf("the replica released nothing; error: %v", err)
		}
		return nil
	})
	leader.Ask("SET", c.Tag(0), "v")
	c.Run(SettleWithin)
	if c.Err() != nil {
		t.Fatal(c.Err())
	}
	var symptom error
	for _, n := range c.nodes {
		if read := n.Ask("GET", c.Tag(0)); read.Refused() {
			symptom = fmt.Errorf("a read at %s got %q", n.Name, read.Reply)
		} else if read.Reply != "$1\r\nv\r\n" {
			t.Fatalf("a read at %s got %q; %v", n.Name, read.Reply, c.Err())
		}
	}
	knownbug.Expect(t, "X32", symptom)
}
