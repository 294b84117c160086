package backup

import (
	"testing"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
)

// Group 0 of four is lost, and its slots are to go to group 1.
func TestARestoreGoesOnOnlyIfNobodyElseHasOrAwaitsItsSlots(t *testing.T) {
	lost, slots := &LostGroups{Cluster: &cluster.Config{Groups: 4}, Groups: []int{0}}, &slotsAtBirth(4)[0]
	lost.Cluster.GroupRecords = []cluster.GroupRecord{{ID: 0, State: cluster.GroupRemoved}}
	h := kv.Handover{Move: kv.Move{To: 1, Epoch: 9, Slots: slots}}
	target := &kv.Ownership{Group: 1, Imports: []kv.Import{{Epoch: 9, Slots: slots}}}
	if !lost.isAlone(records{target, {Group: 2, Imports: []kv.Import{{Epoch: 8}}}}, h) {
		t.Error("an import that was dropped stops it")
	}
	for name, owners := range map[string]records{
		"another group awaits them":     {target, {Group: 2, Imports: target.Imports}},
		"another has adopted one":       {target, {Group: 2, Claims: []cluster.SlotRange{{First: 5, Last: 5, Group: 2, Epoch: 9}}}},
		"one is between two others":     {target, {Group: 2, Claims: []cluster.SlotRange{{First: 5, Last: 5, Group: 3, Epoch: 10}}}},
		"its own import has been ended": {{Group: 1, Imports: []kv.Import{{Epoch: 9}}}},
	} {
		if lost.isAlone(owners, h) {
			t.Errorf("it goes on although %s", name)
		}
	}
}

func TestNoGroupIsGivenUpWhileALivingOneMayWaitForIt(t *testing.T) {
	for stage, allowed := range map[kv.MoveStage]bool{kv.Copying: false, kv.Released: true, kv.Aborted: true} {
		source := &kv.Ownership{Group: 1, Move: &kv.Move{Stage: stage, Slots: &slotsAtBirth(4)[1]}}
		if err := (&LostGroups{Groups: []int{0}}).checkMoves(records{source}); (err == nil) != allowed {
			t.Errorf("at stage %d of a move to it: %v", stage, err)
		}
	}
}

func TestSlotsThatWereReleasedToALostGroupAreLeftToAMend(t *testing.T) {
	released := new(cluster.SlotSet)
	released.Add(9000, 9000)
	source := &kv.Ownership{
		Group: 1, Claims: []cluster.SlotRange{{First: 9000, Last: 9000, Group: 0, Epoch: 1}}, Move: &kv.Move{Stage: kv.Released, Epoch: 1, Slots: released},
	}
	lost := &LostGroups{Groups: []int{0}, Cluster: &cluster.Config{Groups: 2}}
	if orphans := lost.orphans(records{source})[0]; orphans.Has(9000) || !orphans.Has(0) || lost.checkReleased(records{source}) == nil {
		t.Errorf("the backup would give the slots %s, and what is left is %v", orphans, lost.checkReleased(records{source}))
	}
	if lost.savedSinceRelease = *released; !lost.orphans(records{source})[0].Has(9000) {
		t.Error("the backup has the slot from after the move, and would not be used")
	}
}

// The group that took the slots at the first restore is lost too, and no living node remembers its claim.
func TestASecondRestoreHasALaterEpochThanTheFirst(t *testing.T) {
	lost := &LostGroups{Cluster: &cluster.Config{Groups: 2}}
	lost.Cluster.GroupRecords = []cluster.GroupRecord{{ID: 0, Revision: 3, State: cluster.GroupRemoved}}
	first := lost.lastEpoch(nil) + lostEpochs
	lost.Cluster.GroupRecords = append(lost.Cluster.GroupRecords, cluster.GroupRecord{ID: 2, Revision: 4, State: cluster.GroupRemoved})
	if last := lost.lastEpoch(nil); last < first {
		t.Errorf("the last epoch is taken to be %d, though the first restore used %d", last, first)
	}
}

// H1258. Group 0 was moving slot 5 to group 2, which has no other. The register gave group 0 up at its third revision.
func TestARestoreLeavesAMovesUnfinishedCopyToTheOperator(t *testing.T) {
	moved := new(cluster.SlotSet)
	moved.Add(5, 5)
	for _, test := range []struct {
		name          string
		state         cluster.GroupState
		epoch         uint64
		drops, isKept bool
	}{
		{"before the source is given up", cluster.GroupOpen, 1, false, true},
		{"afterwards", cluster.GroupRemoved, 1, false, true},
		{"if the operator gives it up", cluster.GroupRemoved, 1, true, false},
		{"if an interrupted restore has left it", cluster.GroupRemoved, 3*epochsPerRevision + lostEpochs, false, false},
	} {
		lost := &LostGroups{Groups: []int{0}, Cluster: &cluster.Config{Groups: 2}, DropUnfinished: test.drops}
		lost.Cluster.GroupRecords = []cluster.GroupRecord{{ID: 0, Revision: 3, State: test.state}}
		owners := records{{Group: 2, Imports: []kv.Import{{From: 0, Epoch: test.epoch, Slots: moved}}}}
		orphans, isEmpty, left := lost.orphans(owners)[0], len(lost.emptyGroups(owners)) > 0, lost.checkUnfinished(owners)
		if !orphans.Has(4) || orphans.Has(5) == test.isKept || isEmpty == test.isKept || (left != nil) != test.isKept {
			t.Errorf("%s, the backup would give the slots %s; the target counts as empty: %t; what is left is %v", test.name, orphans, isEmpty, left)
		}
	}
}
