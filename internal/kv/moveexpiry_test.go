package kv

import (
	"fmt"
	"testing"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/level"
)

// A follower may apply the step before its leader does. If a read could overtake it, a key that was seen expired would return.
func TestAnAdoptionThatExpiresTheTargetsOwnKeyHoldsEveryRead(t *testing.T) {
	h := newHandover(t)
	h.source, h.target = newGroupAt(t, level.Fourth), newGroupAt(t, level.Fourth) // no later level moves its clock on
	h.target.want("OK", "SET", "{b}", "1", "PX", "500")
	h.source.now += 900
	h.begin()
	h.catchUp()
	adoption := h.Deliver(h.batch(h.Release(h.receipt.MoveProgress, MaxMigrationBatch)))
	h.target.want("1", "EXISTS", "{b}")
	h.toTarget(adoption)
	if h.target.want("0", "EXISTS", "{b}"); adoption.Scope != WholeGroup {
		t.Error("a read of the key need not wait for the adoption")
	}
}

func TestKeysThatExpiredWhileReleasedAreSweptAfterAMend(t *testing.T) {
	h := newHandover(t)
	h.source.want("OK", "SET", "{t}brief", "1", "PX", "500")
	h.source.want("OK", "SET", "{t}lasting", "1")
	h.begin()
	h.batch(h.Release(MoveProgress{}, MaxMigrationBatch))
	h.source.now += 1000
	h.source.settle()
	h.report(HaltMoves(h.From, h.Groups, 2))
	h.report(AssignSlots(h.From, 2, (&cluster.Config{Groups: h.Groups}).FirstSlots().Ranges()))
	h.source.now += 1000
	h.source.settle()
	h.source.want("1", "DBSIZE")
	h.source.checkInvariants()
}

// K1055. Each key is passed over once, and is freed at once when the move ends, whichever way.
func TestTheTargetOfAMoveDoesNotKeepVisitingKeysThatHaveExpired(t *testing.T) {
	for _, adopts := range []bool{true, false} {
		h := newHandover(t)
		h.target.machine.SetNotify(cluster.ExpiredEvents)
		for i := range 3 * keyspace.SweepBatch {
			h.source.want("OK", "SET", fmt.Sprint("{t}", i), "v", "PX", "500")
		}
		h.begin()
		h.catchUp()
		h.target.now += 1000
		h.target.settle()
		if h.target.now += 60_000; h.target.settle() > 1 { // that one may be for request IDs
			t.Error("the sweep has come back to keys that it cannot remove")
		}
		h.target.machine.state.keys.RecheckParked() // as when another move ends
		if h.target.settle(); h.target.count(keyspace.SpaceExpiry) != 3*keyspace.SweepBatch {
			t.Error("keys that are still awaited have lost their expiry entries")
		}
		if adopts {
			h.finish()
		} else {
			h.target.submit(HaltMoves(h.To, h.Groups, 2))
			h.target.submit(AssignSlots(h.To, 2, (&cluster.Config{Groups: h.Groups}).FirstSlots().Ranges()))
		}
		h.target.settle()
		if left := h.target.count(keyspace.SpaceRecord) + h.target.count(keyspace.SpaceExpiry); left > 0 {
			t.Errorf("adopts %v: %d records and expiry entries are left", adopts, left)
		}
	}
}
