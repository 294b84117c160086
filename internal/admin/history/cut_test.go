package history

import (
	"fmt"
	"maps"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/level"
)

func TestACutHoldsNoStepWithoutItsCauses(t *testing.T) {
	point := func(mark uint64) *Header {
		return &Header{Point: Point{Began: int64(mark), Ended: int64(mark)}, Tracks: map[int]*Track{0: {Mark: mark}, 1: {Mark: mark}, 2: {Mark: mark}}}
	}
	follows := func(index uint64, group int, cause uint64) []need { return []need{{place{index: index}, group, cause}} }
	for name, c := range map[string]struct {
		needs       map[int][]need
		differ      bool
		uncertainty int64
		want        map[int]uint64
	}{
		"causes that are there":            {map[int][]need{0: append(follows(25, 1, 25), follows(26, 1, 99)...)}, false, 9, map[int]uint64{0: 25, 1: 25, 2: 25}},
		"a missing cause, and its sequels": {map[int][]need{0: follows(24, 1, 23), 1: follows(23, 2, 26), 2: follows(25, 0, 24)}, false, 9, map[int]uint64{0: 23, 1: 22, 2: 24}},
		"a cause in a group that is gone":  {map[int][]need{0: follows(22, 7, 1)}, false, 9, map[int]uint64{0: 21, 1: 25, 2: 25}},
		"dates that would lose the floor":  {map[int][]need{0: follows(20, 1, 27), 2: follows(30, 0, 31)}, false, 9, map[int]uint64{0: 30, 1: 30, 2: 29}},
		"clocks that differ":               {nil, true, 9, map[int]uint64{0: 30, 1: 30, 2: 30}},
		"a floor whose cause is not there": {map[int][]need{0: follows(20, 1, 31)}, false, 9, nil},
		"dates that would lose a sure one": {map[int][]need{0: follows(23, 1, 27)}, false, 2, map[int]uint64{0: 30, 1: 30, 2: 30}},
		"a sure entry whose cause is lost": {map[int][]need{0: follows(23, 1, 31)}, false, 2, nil},
	} {
		cutter := newCutter(finding{window: window{point(10), point(20), point(30)}, groups: []int{0, 1, 2}, needs: c.needs, byDates: !c.differ}, 25)
		for group := range 3 {
			for index := range uint64(40) { // each entry is dated by its index
				header := entry.Header{Type: entry.Sweep, Version: level.Sixth, UnixMilli: int64(index), Uncertainty: c.uncertainty, Margin: 1}
				cutter.see(group, &raftpb.Entry{Index: &index, Data: header.Append(entry.AppendWatchers(nil, nil))})
			}
		}
		if ends, _, err := cutter.cut(); !maps.Equal(ends, c.want) || (err == nil) != (c.want != nil) {
			t.Errorf("%s: the cut is %v, %v; want %v", name, ends, err, c.want)
		}
	}
}

// Slot 0 moves from group 0 to group 1 at epoch 1, and may move back at epoch 2.
func TestASlotOnTheMoveHasOneOwnerAtACut(t *testing.T) {
	moving := new(cluster.SlotSet)
	moving.Add(0, 0)
	claims := func(owner cluster.GroupID, epoch uint64) []cluster.SlotRange {
		return []cluster.SlotRange{{Group: owner, Epoch: epoch}, {First: 1, Last: cluster.Slots - 1}}
	}
	var (
		copying   = &kv.Ownership{Claims: claims(0, 0), Epoch: 1, Move: &kv.Move{To: 1, Epoch: 1, Slots: moving}}
		released  = &kv.Ownership{Claims: claims(1, 1), Epoch: 1, Move: &kv.Move{To: 1, Epoch: 1, Slots: moving, Stage: kv.Released}}
		forgotten = &kv.Ownership{Claims: claims(1, 1), Epoch: 1}
		regained  = &kv.Ownership{Claims: claims(0, 2), Epoch: 1, Imports: []kv.Import{{From: 1, Epoch: 2, Adopted: true}}}

		awaiting  = &kv.Ownership{Group: 1, Imports: []kv.Import{{Epoch: 1, Slots: moving}}}
		adopted   = &kv.Ownership{Group: 1, Claims: claims(1, 1)[:1], Imports: []kv.Import{{Epoch: 1, Adopted: true}}}
		givenBack = &kv.Ownership{Group: 1, Claims: claims(0, 2)[:1], Epoch: 2, Imports: adopted.Imports}
	)
	for i, c := range []struct {
		source, target *kv.Ownership
		want           string // the owner, or else the group whose step must be left out
	}{
		{copying, awaiting, "0"}, {released, awaiting, "0"}, {released, adopted, "1"}, {forgotten, adopted, "1"}, {regained, givenBack, "0"},
		{copying, adopted, "1 is ahead"}, {forgotten, awaiting, "0 is ahead"}, {regained, awaiting, "0 is ahead"}, {released, givenBack, "1 is ahead"}, {released, nil, "0 is ahead"},
		{copying, &kv.Ownership{Group: 1, Claims: adopted.Claims}, "1 is ahead"},
	} {
		records, owner := map[int]*kv.Ownership{0: c.source, 1: c.target}, ""
		maps.DeleteFunc(records, func(_ int, o *kv.Ownership) bool { return o == nil })
		slots, misfits := assignSlots(records)
		for group := range slots {
			if slots[group].Has(0) {
				owner += fmt.Sprint(group)
			}
		}
		if len(misfits) > 0 {
			owner = fmt.Sprint(misfits[0].ahead, " is ahead")
		}
		if owner != c.want || len(misfits) > 1 {
			t.Errorf("case %d: the owner is %q, with the misfits %v; want %q", i, owner, misfits, c.want)
		}
	}
}

func TestAMisfitTakesBackOnlyAStepOfItsOwnMove(t *testing.T) {
	of := func(epoch uint64) step { return step{place{index: 10 * epoch}, kv.MoveStep{Epoch: epoch}} }
	for epoch, want := range map[uint64]string{1: "true <nil> 9", 2: "false <nil> 25", 3: fmt.Sprint("false ", ErrNoCut, " 25")} {
		c, ends := &cutter{finding: finding{needs: map[int][]need{}, steps: map[int][]step{1: {of(1), of(3)}}}}, map[int]uint64{0: 25, 1: 25}
		differs, err := c.learn([]misfit{{ahead: 1, behind: 0, epoch: epoch}}, ends)
		if c.shorten(ends); fmt.Sprint(differs, err, ends[1]) != want {
			t.Errorf("a misfit of move %d gave %t, %v, and the ends %v; want %s", epoch, differs, err, ends, want)
		}
	}
}
