package core_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/sim"
)

// One node leads both ends of a move, in the same term. A write that still waits for a permit at the source then needs one at the target too.
func TestAWriteMayWaitInTheSlowQueuesOfTwoGroups(t *testing.T) {
	c := sim.New(sim.Options{Seed: 1, Replicas: 3, Groups: 4})
	moves := c.WatchMoves()
	c.ExpectRecovery(sim.SettleWithin)
	leader, to, key := c.Leader(0), cluster.GroupID(1), c.Tag(0)+"large"
	for c.Leader(to) != leader {
		to++
	}
	leader.Ask("SETRANGE", key, fmt.Sprint(largeBytes-1), "x")
	disk := leader.Disk()
	disk.Apply = 5 * time.Millisecond
	leader.SetDisk(disk)

	slots, slot := new(cluster.SlotSet), cluster.Slot([]byte(key))
	slots.Add(slot, slot)
	moves.Begin(leader, 0, to, slots)
	padding := strings.Repeat("x", 10_000) // so that no two share a turn
	var calls []*sim.Call
	for ; moves.Adopted == 0 && c.Now() < time.Minute; c.Run(time.Millisecond) {
		if len(calls) < 20 || calls[len(calls)-20].Reply != "" {
			calls = append(calls, leader.Submit("DELIFEQ", key, padding))
		}
	}
	c.Run(sim.AnswerWithin)
	if ended := endingsOf(calls); c.Err() != nil || moves.Adopted != 1 || countersOf(leader).Costly == 0 || ended.served != len(calls) {
		t.Errorf("%d moves finished, %d writes waited, and they ended as %+v: %v", moves.Adopted, countersOf(leader).Costly, ended, c.Err())
	}
}
