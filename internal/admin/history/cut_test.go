package history

import (
	"fmt"
	"maps"
	"testing"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
)

func TestACutHoldsNoStepWithoutItsCauses(t *testing.T) {
	point := func(mark uint64, differ bool) *Header {
		return &Header{Point: Point{Ended: int64(mark), ClocksDiffer: differ}, Tracks: map[int]*Track{0: {Mark: mark}, 1: {Mark: mark}, 2: {Mark: mark}}}
	}
	for name, c := range map[string]struct {
		needs  map[int][]need
		differ bool
		want   map[int]uint64
	}{
		"causes that are there":            {needs: map[int][]need{0: {{25, 1, 25}, {26, 1, 99}}}, want: map[int]uint64{0: 25, 1: 25, 2: 25}},
		"a missing cause, and its sequels": {needs: map[int][]need{0: {{24, 1, 23}}, 1: {{23, 2, 26}}, 2: {{25, 0, 24}}}, want: map[int]uint64{0: 23, 1: 22, 2: 24}},
		"a cause in a group that is gone":  {needs: map[int][]need{0: {{22, 7, 1}}}, want: map[int]uint64{0: 21, 1: 25, 2: 25}},
		"dates that would lose the floor":  {needs: map[int][]need{0: {{20, 1, 27}}, 2: {{30, 0, 31}}}, want: map[int]uint64{0: 30, 1: 30, 2: 29}},
		"clocks that differ":               {differ: true, want: map[int]uint64{0: 30, 1: 30, 2: 30}},
		"a floor whose cause is not there": {needs: map[int][]need{0: {{20, 1, 31}}}},
	} {
		cutter := newCutter(window{point(10, false), point(20, c.differ), point(30, false)}, []int{0, 1, 2}, 25)
		cutter.needs, cutter.dated = c.needs, map[int]uint64{0: 25, 1: 25, 2: 25}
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
		want           string
	}{
		{copying, awaiting, "0"}, {released, awaiting, "0"}, {released, adopted, "1"}, {forgotten, adopted, "1"}, {regained, givenBack, "0"},
		{copying, adopted, ""}, {forgotten, awaiting, ""}, {regained, awaiting, ""}, {released, givenBack, ""}, {released, nil, ""},
	} {
		records, owner := map[int]*kv.Ownership{0: c.source, 1: c.target}, ""
		maps.DeleteFunc(records, func(_ int, o *kv.Ownership) bool { return o == nil })
		slots, err := assignSlots(records)
		for group := range slots {
			if slots[group].Has(0) {
				owner += fmt.Sprint(group)
			}
		}
		if owner != c.want || (err == nil) != (c.want != "") {
			t.Errorf("case %d: the owner is %q, %v; want %q", i, owner, err, c.want)
		}
	}
}
