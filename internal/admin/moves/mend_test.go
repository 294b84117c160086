package moves

import (
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/level"
)

const stagedGroups = 3

// staged is the state machines of a cluster, between which a test moves slot 0 by hand.
type staged struct {
	*testing.T
	machines [stagedGroups]*kv.Machine
}

func (s *staged) check(err error) {
	if s.Helper(); err != nil {
		s.Fatal(err)
	}
}

// reset takes groups back to their birth.
func (s *staged) reset(groups ...cluster.GroupID) {
	for _, g := range groups {
		machine, err := kv.Open(kv.NewMemoryStore(), time.Minute)
		s.check(err)
		s.check(machine.Raise(level.Fourth))
		s.machines[g] = machine
	}
}

func (s *staged) apply(g cluster.GroupID, step kv.Request) []byte {
	result, err := s.machines[g].Apply(&step)
	s.check(err)
	return result.Reply
}

func (s *staged) record(g cluster.GroupID) *kv.Ownership {
	report, err := kv.ReadMoveReport(s.apply(g, kv.AskOwnership(g, stagedGroups)))
	s.check(err)
	return report.Ownership
}

// release returns the step with which the target would adopt the slot.
func (s *staged) release(from, to cluster.GroupID) kv.Request {
	h := kv.Handover{From: from, Groups: stagedGroups, Move: kv.Move{To: to, Epoch: s.record(from).Epoch, Slots: new(cluster.SlotSet)}}
	h.Slots.Add(0, 0)
	s.apply(from, h.Begin())
	h.Epoch = s.record(from).Epoch
	s.apply(to, h.Open())
	batch, err := kv.ReadMigrationBatch(s.apply(from, h.Release(kv.MoveProgress{}, kv.MaxMigrationBatch)))
	s.check(err)
	return h.Deliver(batch)
}

// The slot has gone from group 0 to group 1, which has taken writes for it, and has just released it to group 2.
func TestAMendKeepsTheLatestCopyEvenIfThatIsReleased(t *testing.T) {
	for _, firstServes := range []bool{false, true} {
		s := &staged{T: t}
		s.reset(0, 1, 2)
		s.apply(1, s.release(0, 1))
		if s.release(1, 2); firstServes {
			s.reset(0)
		}
		all, said := records{0: s.record(0), 1: s.record(1), 2: s.record(2)}, new(strings.Builder)
		table := all.mended(&cluster.Config{Groups: stagedGroups})
		if all.showChanges(table, said); table.GroupOf(0) != 1 || strings.Contains(said.String(), "group 0 deletes") != firstServes {
			t.Errorf("group %d keeps the slot, and the operator is told %q", table.GroupOf(0), said)
		}
	}
}

func TestAMendPrefersAnAdoptedCopyToTheReleasedOne(t *testing.T) {
	s := &staged{T: t}
	s.reset(0, 1, 2)
	s.apply(2, s.release(0, 2))
	s.apply(1, s.release(2, 1))
	all := records{0: s.record(0), 1: s.record(1), 2: s.record(2)}
	if keeper := all.mended(&cluster.Config{Groups: stagedGroups}).GroupOf(0); keeper != 1 {
		t.Errorf("group %d keeps the slot", keeper)
	}
	said := new(strings.Builder)
	if all.showChanges(all.mended(&cluster.Config{Groups: stagedGroups}), said); !strings.Contains(said.String(), "group 2 erases its keys of 0") {
		t.Errorf("the operator is told %q", said)
	}
}

func TestAMendThatStoppedInItsFirstRoundIsNoticed(t *testing.T) {
	s, config := &staged{T: t}, &cluster.Config{Groups: stagedGroups}
	s.reset(0, 1, 2)
	contradictions := func() []string { return records{0: s.record(0), 1: s.record(1), 2: s.record(2)}.contradictions(config) }
	if s.apply(0, kv.HaltMoves(0, stagedGroups, 5)); len(contradictions()) == 0 {
		t.Error("there seems to be nothing to mend")
	}
	for g := range cluster.GroupID(stagedGroups) {
		s.apply(g, kv.HaltMoves(g, stagedGroups, 6))
		s.apply(g, kv.AssignSlots(g, 6, config.FirstSlots().Ranges()))
	}
	if found := contradictions(); len(found) > 0 {
		t.Errorf("after a whole mend: %v", found)
	}
}

// The second cluster's source stands for a replica of the first one's that has other data.
func TestAReplicaThatPackedOtherMigrationBatchesKeepsItsCopy(t *testing.T) {
	majority, other := &staged{T: t}, &staged{T: t}
	majority.reset(0, 1)
	other.reset(0, 1)
	other.check(other.machines[0].Advance(1, 0))
	other.release(0, 1)
	receipt, err := kv.ReadReceipt(majority.apply(1, majority.release(0, 1)))
	majority.check(err)
	forget := kv.Handover{Groups: stagedGroups, Move: *majority.record(0).Move}.ForgetAdopted(receipt)
	for s, keeps := range map[*staged]bool{majority: false, other: true} {
		erases, err := s.machines[0].ErasesOtherCopy(&forget)
		if s.apply(0, forget); err != nil || erases != keeps || s.record(0).Move != nil {
			t.Errorf("a copy is asked for: %v, want %v; the move is then %+v; error: %v", erases, keeps, s.record(0).Move, err)
		}
	}
}
