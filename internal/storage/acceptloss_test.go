package storage

import (
	"errors"
	"os"
	"testing"

	"github.com/tarrow/holdfast/internal/replica"
)

func TestAnAcceptedLossLeavesNothingToAccuseAndNothingToVouchFor(t *testing.T) {
	o := used(t)
	s, _ := open(t, o)
	witnessed := s.Sequence() + 1000
	doubt := replica.VoteState{Term: 1, Suspect: true}
	check(t, errors.Join(s.Append([]replica.Write{{Group: 0, VoteState: doubt}, {Group: 1, VoteState: doubt}}), s.RecordRollback(), s.Close()))
	if found := inspect(t, o); len(found.Old) == 0 {
		t.Fatal("no replica is known to be old")
	}
	check(t, AcceptLoss(o))
	s, found := open(t, o)
	if len(found.Old) > 0 || len(found.Skips) > 0 || s.Sequence() < witnessed {
		t.Errorf("%v are still old, or the count of %d with the skips %v is still below %d", found.Old, s.Sequence(), found.Skips, witnessed)
	}
	check(t, s.Close())
	expectSuspect(t, found, true)
	expectRefusal(t, o, "has not caught up")
}

func TestTheLossOfEmptyReplicasIsAcceptedForOneStart(t *testing.T) {
	o := used(t)
	if done, err := AcceptEmpty(o); done || err != nil {
		t.Fatalf("a sound disk was taken for an empty one: %v", err)
	}
	check(t, os.RemoveAll(o.Dir))
	for _, accepts := range []bool{false, true, false, true} {
		if accepts {
			if done, err := AcceptEmpty(o); !done || err != nil {
				t.Fatalf("the loss was not accepted: %v", err)
			}
		}
		s, found := open(t, o)
		if s.TakeAcceptedLoss(found.Doubt) != accepts {
			t.Errorf("the start should find the word: %t", accepts)
		}
		check(t, s.Close())
	}
}

func TestTheMarkOfAnAcceptedLossLastsUntilItsReplicasAreProved(t *testing.T) {
	o := shownOld(t)
	check(t, AcceptLoss(o))
	for start := range 4 {
		if start == 1 {
			reboot(t, o)
		}
		s, found := open(t, o)
		if s.HasAcceptedLoss() != (start < 3) {
			t.Errorf("at start %d HasAcceptedLoss is %v", start, s.HasAcceptedLoss())
		}
		for _, saved := range found.Replicas {
			if start == 2 {
				check(t, s.Append([]replica.Write{trusting(saved)}))
			}
		}
		check(t, s.Close())
	}
}

func TestTheLossOfEmptyReplicasCanBeAcceptedAgainBesideOldOnes(t *testing.T) {
	o := shownOld(t)
	if done, err := AcceptEmpty(o); done || err != nil {
		t.Fatalf("an old log was taken for an empty one: %v", err)
	}
	check(t, AcceptLoss(o))
	for range 2 {
		s, found := open(t, o)
		if !s.TakeAcceptedLoss(found.Doubt) || s.TakeAcceptedLoss(found.Doubt) {
			t.Error("the start should find the word once")
		}
		check(t, s.Close())
		if done, err := AcceptEmpty(o); !done || err != nil {
			t.Fatalf("the loss was not accepted again: %v", err)
		}
	}
}

func TestAnImageOfTheDiskCarriesNoAcceptedLoss(t *testing.T) {
	for _, reboots := range []bool{false, true} {
		o, image := shownOld(t), t.TempDir()
		check(t, AcceptLoss(o))
		check(t, os.CopyFS(image, os.DirFS(o.Dir)))
		s, found := open(t, o)
		check(t, errors.Join(s.Append([]replica.Write{trusting(found.Replicas[0])}), s.Close()))
		check(t, os.RemoveAll(o.Dir))
		if check(t, os.CopyFS(o.Dir, os.DirFS(image))); reboots {
			reboot(t, o)
		}
		if s, found = open(t, o); s.TakeAcceptedLoss(found.Doubt) {
			t.Errorf("with reboots = %t, the image's word counts", reboots)
		}
		check(t, s.Close())
	}
}
