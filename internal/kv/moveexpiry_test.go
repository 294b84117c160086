package kv

import (
	"testing"

	"github.com/tarrow/holdfast/internal/cluster"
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
