package storage

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/storage/datadir"
)

// shownOld returns a directory that has rebooted, and that a peer has then shown to be old.
func shownOld(t *testing.T) Options {
	o := used(t)
	o.Roster = []string{o.Node}
	reboot(t, o)
	s, _ := open(t, o)
	vote := replica.VoteState{Term: 2, Suspect: true}
	check(t, errors.Join(s.Append([]replica.Write{{Group: 0, VoteState: vote}}), s.RecordRollback(), s.Close()))
	return o
}

func TestDeletingTheRecordOfDoubtMakesNoOldDiskCount(t *testing.T) {
	o := shownOld(t)
	check(t, os.Remove(filepath.Join(o.Dir, datadir.DoubtFile)))
	if len(inspect(t, o).Old) == 0 {
		t.Fatal("no replica is known to be old any more")
	}
	if check(t, AcceptLoss(o)); len(inspect(t, o).Old) > 0 {
		t.Error("the loss cannot be accepted")
	}
}

func TestThereIsNoLossToAcceptOnceLeadersHaveMadeItGood(t *testing.T) {
	o := shownOld(t)
	s, found := open(t, o)
	for _, saved := range found.Replicas {
		check(t, s.Append([]replica.Write{trusting(saved)}))
	}
	check(t, errors.Join(s.SetExtent(1), s.Close()))
	if err := AcceptLoss(o); !errors.Is(err, ErrNoLoss) {
		t.Errorf("accepting the loss of a sound disk got the error %v", err)
	}
}

func TestATornWriteIsAcceptedOnlyInTheChosenGroups(t *testing.T) {
	for _, chosen := range []bool{true, false} {
		o := used(t)
		damageEntry(t, o, 20)
		reboot(t, o)
		if Vouch(o) == nil {
			t.Fatal("plain vouching accepted a torn write")
		}
		groups, err := AcceptTornWrite(o, func(cluster.GroupID, cluster.Members) bool { return chosen })
		if err != nil || (len(groups) > 0) != chosen {
			t.Errorf("with chosen = %v, it vouched in the groups %v; error: %v", chosen, groups, err)
		}
		expectSuspect(t, inspect(t, o), !chosen)
	}
}
