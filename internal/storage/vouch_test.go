package storage

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/guard"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/storage/datadir"
)

func reboot(t *testing.T, o Options) { check(t, os.RemoveAll(o.SealDir)) }

// serveOnce opens a directory, appends one entry and closes it.
func serveOnce(t *testing.T, o Options) {
	s, found := open(t, o)
	write := replica.Write{VoteState: replica.NoVoteState}
	if len(found.Replicas) > 0 {
		write = writeOf(0, at(1, lastIndex(found.Replicas[0])), 1, 1)
		write.VoteState = found.Replicas[0].VoteState
	}
	check(t, errors.Join(s.Append([]replica.Write{write}), s.Close()))
}

// everyFile returns the content of each file of a node's data and seals.
func everyFile(o Options) map[string]string {
	content := map[string]string{}
	for _, dir := range []string{o.Dir, o.SealDir} {
		_ = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				content[path] = string(must(os.ReadFile(path)))
			}
			return nil
		})
	}
	return content
}

func expectRefusal(t *testing.T, o Options, reason string) {
	t.Helper()
	before := everyFile(o)
	if err := Vouch(o); err == nil || !strings.Contains(err.Error(), reason) {
		t.Fatalf("vouching gave %v, want a refusal with %q", err, reason)
	}
	if !maps.Equal(before, everyFile(o)) {
		t.Fatal("a refusal changed the files")
	}
}

func TestVouchRefusesADiskThatHasLostSomething(t *testing.T) {
	for reason, spoil := range map[string]func(*testing.T, Options){
		"of the log is damaged": func(t *testing.T, o Options) { damageEntry(t, o, 10); reboot(t, o) },
		"log is missing": func(t *testing.T, o Options) {
			check(t, os.RemoveAll(filepath.Join(o.Dir, datadir.LogDir)))
			reboot(t, o)
		},
		"identity file is damaged": func(t *testing.T, o Options) {
			editFile(t, files(o, datadir.IdentityFile)[0], func(b []byte) []byte { clear(b[10:30]); return b })
		},
		"behind its seal": func(t *testing.T, o Options) {
			defer copyDir(t, o.Dir)()
			serveOnce(t, o)
		},
		"another history": func(t *testing.T, o Options) {
			defer copyDir(t, o.Dir)()
			check(t, os.RemoveAll(o.Dir))
			proveOnce(t, o)
		},
		"a peer saw its log further along": func(t *testing.T, o Options) {
			reboot(t, o)
			s, _ := open(t, o)
			check(t, errors.Join(s.RecordRollback(), s.Close()))
		},
	} {
		t.Run(reason, func(t *testing.T) {
			o := used(t)
			spoil(t, o)
			expectRefusal(t, o, reason)
			expectRefusal(t, o, reason)
			// Serving sets the damage aside and moves the seal, and a reboot takes the seal away.
			for range 2 {
				serveOnce(t, o)
				expectRefusal(t, o, reason)
				reboot(t, o)
				expectRefusal(t, o, reason)
			}
		})
	}
}

func TestVouchRefusesADirectoryThatIsInUseOrAbsent(t *testing.T) {
	o := used(t)
	open(t, o)
	if err := Vouch(o); err == nil || !strings.Contains(err.Error(), "already in use") {
		t.Errorf("vouching for a running node gave %v", err)
	}
	expectRefusal(t, newOptions(t), "no data to vouch for")
}

func TestVouchStandsInForTheSealHoweverOftenTheNodeWasStarted(t *testing.T) {
	o := used(t)
	for range 3 {
		reboot(t, o)
		serveOnce(t, o)
		serveOnce(t, o)
	}
	elsewhere := o
	elsewhere.SealDir = sealDir(t)
	check(t, Vouch(elsewhere)) // the operator forgets the flag, which costs only a second try
	expectSuspect(t, inspect(t, o), true)
	check(t, errors.Join(Vouch(o), Vouch(o)))
	expectSuspect(t, inspect(t, o), false)
}

func TestVouchLeavesAReplicaThatIsStillBeingRebuilt(t *testing.T) {
	o := used(t)
	check(t, os.RemoveAll(o.Dir))
	s, _ := open(t, o)
	check(t, errors.Join(install(s.Group(0), at(2, 50)), install(s.Group(1), at(2, 50)), s.Close()))
	expectRefusal(t, o, "holds no data")

	s, _ = open(t, o)
	proven := replica.Write{Group: 0, VoteState: replica.VoteState{Term: 2}, Commit: 50}
	check(t, errors.Join(s.Append([]replica.Write{proven}), s.Close()))
	reboot(t, o)
	check(t, Vouch(o))
	if found := inspect(t, o).Replicas; found[0].VoteState.Suspect || !found[1].VoteState.Suspect || !found[1].VoteState.Blank {
		t.Fatalf("found %+v", found)
	}
}

// The peers of a node that has been vouched for may show it wrong. The replicas then save
// their doubt, and a second vouch must not undo that.
func TestVouchDoesNotOverruleADoubtThatTheReplicasSaved(t *testing.T) {
	o := used(t)
	reboot(t, o)
	check(t, Vouch(o))
	s, _ := open(t, o)
	doubt := replica.VoteState{Term: 1, Suspect: true}
	check(t, errors.Join(s.Append([]replica.Write{{Group: 0, VoteState: doubt}, {Group: 1, VoteState: doubt}}), s.Close()))
	expectRefusal(t, o, "has not caught up")
}

// A program that knows nothing of the record leaves it as it was, whatever it finds.
func TestVouchIgnoresARecordFromBeforeTheLastDoubt(t *testing.T) {
	o := used(t)
	reboot(t, o)
	serveOnce(t, o)
	record := must(os.ReadFile(filepath.Join(o.Dir, datadir.DoubtFile)))
	check(t, os.RemoveAll(filepath.Join(o.Dir, datadir.LogDir)))
	serveOnce(t, o)
	s, _ := open(t, o)
	doubt := replica.VoteState{Term: 1, Suspect: true}
	check(t, errors.Join(s.Append([]replica.Write{{Group: 0, VoteState: doubt}}), s.Close()))
	check(t, os.WriteFile(filepath.Join(o.Dir, datadir.DoubtFile), record, 0o600))
	expectRefusal(t, o, "has not caught up")
}

func TestTheCountsOfALostHistoryStaySkippedThroughRebootsAndVouching(t *testing.T) {
	o := used(t)
	var witnessed []uint64
	serve := func() {
		s, _ := open(t, o)
		witnessed = append(witnessed, s.Sequence())
		check(t, s.Close())
	}
	serve()
	putBack := copyDir(t, o.Dir)
	serve()
	putBack()
	reboot(t, o)
	serve()
	reboot(t, o)
	check(t, Vouch(o))
	skips := inspect(t, o).Skips
	for i, count := range witnessed {
		skipped := false
		for _, skip := range skips {
			skipped = skipped || skip.From < count && count <= skip.To
		}
		if lost := i == 1; skipped != lost {
			t.Errorf("process %d reached %d, and the log has skipped %v", i, count, skips)
		}
	}
}

// The skip with which a doubt began is the one that shows a rollback. A node may restart
// many times without a seal before it meets a witness.
func TestRestartsInDoubtKeepTheSkipThatBeganIt(t *testing.T) {
	o := used(t)
	reboot(t, o)
	first := inspect(t, o).Skips[0]
	for range 2*datadir.MaxSkips + 2 {
		reboot(t, o)
		inspect(t, o)
	}
	if skips := inspect(t, o).Skips; !slices.Contains(skips, first) || len(skips) > 2*datadir.MaxSkips+3 {
		t.Errorf("%v is not among the skips, or they are too many: %v", first, skips)
	}
}

// One group may stay in doubt through many reboots, while another's leader proves the node each time.
func TestAnotherGroupsProofsKeepTheSkipThatBeganADoubt(t *testing.T) {
	o := used(t)
	reboot(t, o)
	first := inspect(t, o).Skips[0]
	for range 2*datadir.MaxSkips + 2 {
		reboot(t, o)
		s, found := open(t, o)
		proved := found.Replicas[1]
		proved.VoteState.Suspect = false
		check(t, s.Append([]replica.Write{{Group: proved.Group, VoteState: proved.VoteState, Commit: proved.Commit}}))
		check(t, s.Close())
	}
	reboot(t, o)
	latest := slices.MaxFunc(inspect(t, o).Skips, func(a, b guard.Skip) int { return cmp.Compare(a.To, b.To) })
	reboot(t, o)
	if skips := inspect(t, o).Skips; !slices.Contains(skips, first) || !slices.Contains(skips, latest) || len(skips) > 2*datadir.MaxSkips+5 {
		t.Errorf("%v or %v is not among the skips, or they are too many: %v", first, latest, skips)
	}
}
