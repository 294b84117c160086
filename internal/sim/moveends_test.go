package sim

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
)

func TestAMoveFromFastClocksExpiresNoKeyOfTheTargetEarly(t *testing.T) {
	m := newCalmMove(t, Link{Delay: time.Millisecond})
	for _, n := range voters(m.Cluster, 0) {
		n.SetWallError(900 * time.Millisecond)
		n.PowerOff()
	}
	for _, n := range voters(m.Cluster, 0) {
		n.Start()
	}
	m.ExpectRecovery(SettleWithin)
	for m.begin(); !m.AreOver() && m.Err() == nil; {
		m.Leader(1).Ask("SET", m.Tag(1), "v", "PX", "400")
		m.Run(100 * time.Millisecond)
		if reply := m.Leader(1).Ask("EXISTS", m.Tag(1)).Reply; reply != ":1\r\n" {
			t.Fatalf("a quarter into its TTL, the key gets %q", reply)
		}
	}
	if m.Adopted != 1 {
		t.Errorf("the source says %q", m.Ownership(0).Failure)
	}
}

// The leader goes wrong shortly before the release, and so after the hash that allows it.
func TestAWrongValueInTheLastMigrationBatchesIsNotAdopted(t *testing.T) {
	prefetch := newCalmMove(t, Link{Delay: time.Millisecond})
	prefetch.begin()
	prefetch.RunUntil(SettleWithin, func() bool { return prefetch.Ownership(0).Move.Stage == kv.Released })
	for _, before := range []time.Duration{time.Millisecond, 3 * time.Millisecond, 8 * time.Millisecond, 15 * time.Millisecond} {
		m := newCalmMove(t, Link{Delay: time.Millisecond})
		m.begin()
		m.Run(prefetch.Now() - before - m.Now())
		m.Leader(0).DivergeBy(0, "SET", m.key+"1", "wrong")
		m.Run(SettleWithin)
		if reply := m.Leader(1).Ask("STRLEN", m.key+"1").Reply; reply != ":10000\r\n" {
			t.Errorf("with a fault %v before the release, %d moves finished, and the key's length is %q", before, m.Adopted, reply)
		}
	}
}

// The source must serve its slots meanwhile.
func TestAMoveThatWasAbortedBesideADeadTargetBlocksNoOther(t *testing.T) {
	c := New(Options{Groups: 3, Nodes: 9, Replicas: 3})
	moves := c.WatchMoves()
	c.ExpectRecovery(SettleWithin)
	for _, n := range voters(c, 1) {
		n.Crash()
	}
	source, slot, slots := c.Leader(0), c.slotOfTag(0), new(cluster.SlotSet)
	slots.Add(slot, slot)
	moves.Begin(source, 0, 1, slots)
	if c.Run(time.Second); moves.AreOver() {
		t.Fatal("the first move did not begin")
	}
	moves.Abort(source, 0)
	c.Run(SettleWithin)
	moves.Begin(source, 0, 2, slots)
	c.Run(SettleWithin)
	if write := source.Ask("SET", c.Tag(0), "v"); !write.Served() || c.Err() != nil {
		t.Fatalf("a write got %q; error: %v", write.Reply, c.Err())
	}
	if moves.Adopted == 0 {
		t.Fatal("a move between two healthy groups did not run")
	}
	source.Crash() // the next leader must find the aborted move in the group's data
	for _, n := range voters(c, 1) {
		n.Start()
	}
	if !c.RunUntil(2*SettleWithin, moves.AreOver) || c.Err() != nil {
		t.Errorf("the target is back, and the source has the moves %+v; error: %v", moves.Ownership(0).OpenMoves(), c.Err())
	}
}
