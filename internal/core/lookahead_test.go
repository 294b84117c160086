package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/sim"
)

// The simulator checks that the target adopts what the source released. Below the fifth level, a step with a horizon would be refused.
func TestAScannedMoveOutlastsItsLeader(t *testing.T) {
	const keys = 300
	for _, l := range []level.Level{level.Fourth, level.Fifth} {
		c := writtenCluster(sim.Options{Groups: 2, ColdKeys: true, DeletedKeys: true}, l)
		moves, slots, slot := c.WatchMoves(), new(cluster.SlotSet), cluster.Slot([]byte(c.Tag(0)))
		slots.Add(slot, slot)
		words, exists := []string{"MSET"}, []string{"EXISTS"}
		for i := range keys {
			key := fmt.Sprint(c.Tag(0), i)
			words, exists = append(words, key, "v"), append(exists, key)
		}
		mustReply(t, c, c.Leader(0), "+OK\r\n", words...)
		before, _ := c.Leader(0).Status(0)
		moves.Begin(c.Leader(0), 0, 1, slots)
		c.Run(60 * time.Millisecond)
		c.Leader(0).Crash()
		if !c.RunUntil(20*time.Second, func() bool { return moves.Adopted == 1 && moves.AreOver() }) {
			t.Fatalf("at level %d the move did not end (error: %v)", l, c.Err())
		}
		after, _ := c.Leader(0).Status(0)
		if entries := after.Applied - before.Applied; l == level.Fifth && entries < keys/9 {
			t.Errorf("the move took %d entries, so its migration batches have passed their horizons", entries)
		}
		mustReply(t, c, c.Leader(1), fmt.Sprintf(":%d\r\n", keys), exists...)
	}
}
