package sim

import (
	"testing"
	"time"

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
			t.Fatalf("a quarter into its life, the key gets %q", reply)
		}
	}
	if m.Adopted != 1 {
		t.Errorf("the source says %q", m.Ownership(0).Failure)
	}
}

// The leader goes wrong shortly before the release, and so after the hash that allows it.
func TestAWrongValueInTheLastParcelsIsNotAdopted(t *testing.T) {
	rehearsal := newCalmMove(t, Link{Delay: time.Millisecond})
	rehearsal.begin()
	rehearsal.RunUntil(SettleWithin, func() bool { return rehearsal.Ownership(0).Move.Stage == kv.Released })
	for _, before := range []time.Duration{time.Millisecond, 3 * time.Millisecond, 8 * time.Millisecond, 15 * time.Millisecond} {
		m := newCalmMove(t, Link{Delay: time.Millisecond})
		m.begin()
		m.Run(rehearsal.Now() - before - m.Now())
		m.Leader(0).DivergeBy(0, "SET", m.key+"1", "wrong")
		m.Run(SettleWithin)
		if reply := m.Leader(1).Ask("STRLEN", m.key+"1").Reply; reply != ":10000\r\n" {
			t.Errorf("with a fault %v before the release, %d moves finished, and the key's length is %q", before, m.Adopted, reply)
		}
	}
}
