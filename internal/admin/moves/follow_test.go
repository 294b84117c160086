package moves

import (
	"io"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/level"
)

func (s *staged) begin(slot int) kv.Handover {
	h := kv.Handover{Groups: stagedGroups, Move: kv.Move{To: 1, Epoch: s.record(0).Epoch, Slots: new(cluster.SlotSet)}}
	h.Slots.Add(slot, slot)
	s.apply(0, h.Begin())
	h.Epoch = s.record(0).Epoch
	return h
}

func TestAnAbortIsNoticedAfterTheNextMoveHasBegun(t *testing.T) {
	for _, aborted := range []bool{true, false} {
		s := &staged{T: t}
		s.reset(0)
		h := s.begin(0)
		r := &run{Order: Order{Slots: h.Slots, To: 1}, out: io.Discard, table: (&cluster.Config{Groups: stagedGroups}).Slots(), followed: map[int]*followed{}, arrivedAt: map[int]uint64{}}
		s.check(r.follow(0, kv.MoveReport{Ownership: s.record(0)}))
		if aborted {
			s.apply(0, h.Abort("an operator aborted it"))
		} else {
			s.apply(0, h.Release(kv.MoveProgress{}, kv.MaxMigrationBatch))
		}
		s.apply(0, h.Forget(0))
		s.begin(1)
		if err := r.follow(0, kv.MoveReport{Ownership: s.record(0)}); (err != nil) != aborted {
			t.Errorf("the move was aborted: %v; the command says %v", aborted, err)
		}
	}
}

// The source has finished the move, and the target has gone back to before the last migration batch.
func TestAMendNamesAnUnfinishedCopyAndNeverDeletesIt(t *testing.T) {
	s := &staged{T: t}
	s.reset(0, 1, 2)
	h := s.begin(0)
	s.apply(1, h.Open())
	s.apply(0, h.Release(kv.MoveProgress{}, kv.MaxMigrationBatch))
	s.apply(0, h.Forget(0))
	all, said := records{0: s.record(0), 1: s.record(1), 2: s.record(2)}, new(strings.Builder)
	if all.showChanges(all.mended(&cluster.Config{Groups: stagedGroups}), said); !strings.Contains(said.String(), "group 1 takes 0 from an unfinished copy") {
		t.Errorf("the operator is told %q", said)
	}
	for _, at := range []level.Level{level.Fourth, level.Fifth} {
		if err := all.checkLevels(func(int) level.Level { return at }); (err == nil) != (at == level.Fifth) {
			t.Errorf("at level %d the mend gets %v", at, err)
		}
	}
}

func TestACommandStopsOnceAnotherTakesASlotFromItsTarget(t *testing.T) {
	for _, seenAtTarget := range []bool{true, false} {
		s := &staged{T: t}
		s.reset(0, 1, 2)
		slots, _ := cluster.ParseSlots("0")
		r := &run{Order: Order{Slots: slots, To: 1}, out: io.Discard, table: (&cluster.Config{Groups: stagedGroups}).Slots(), followed: map[int]*followed{}, arrivedAt: map[int]uint64{}}
		look := func() error {
			reports := map[int]kv.MoveReport{}
			for g := range 3 {
				reports[g] = kv.MoveReport{Ownership: s.record(cluster.GroupID(g))}
				s.check(r.follow(g, reports[g]))
			}
			return r.checkRivals(reports)
		}
		adopt := s.release(0, 1)
		s.check(look())
		s.apply(1, adopt)
		s.apply(0, kv.Handover{Groups: stagedGroups, Move: *s.record(0).Move}.Forget(0))
		if seenAtTarget {
			s.check(look())
		}
		s.apply(2, s.release(1, 2))
		if look() == nil {
			t.Errorf("with seenAtTarget = %t, the command would take the slot back", seenAtTarget)
		}
	}
}

func TestACommandTakesBackASlotThatWasLeavingItsTargetBeforeItBegan(t *testing.T) {
	s := &staged{T: t}
	s.reset(0, 1)
	h := s.begin(0)
	r := &run{Order: Order{Slots: h.Slots, To: 0}, out: io.Discard, table: (&cluster.Config{Groups: stagedGroups}).Slots(), followed: map[int]*followed{}, arrivedAt: map[int]uint64{}}
	for range 2 {
		report := kv.MoveReport{Ownership: s.record(0)}
		s.check(r.follow(0, report))
		s.check(r.checkRivals(map[int]kv.MoveReport{0: report}))
		s.apply(0, h.Release(kv.MoveProgress{}, kv.MaxMigrationBatch))
	}
}
