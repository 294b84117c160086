package storage

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/guard"
)

const afterEarlierIncarnation = "on a machine where the node had run before"

// Whatever the node acknowledged from its earlier directory is not in the new one.
func TestVouchRefusesWhatInitMadeOverAnEarlierIncarnation(t *testing.T) {
	for name, elsewhere := range map[string]bool{"at the same path": false, "at another path": true} {
		t.Run(name, func(t *testing.T) {
			o := served(t)
			if check(t, os.RemoveAll(o.Dir)); elsewhere {
				o.Dir = t.TempDir()
			}
			for range 2 {
				check(t, errors.Join(os.RemoveAll(o.Dir), Init(o, twoGroups)))
				expectRefusal(t, o, afterEarlierIncarnation)
			}
			// The whole cluster may be new, and then needs no operator once all its voters are up.
			found := inspect(t, o)
			if expectSuspect(t, found, true); len(found.Old) > 0 {
				t.Errorf("groups %v count as old", found.Old)
			}
			expectRefusal(t, o, afterEarlierIncarnation)
			reboot(t, o)
			expectRefusal(t, o, afterEarlierIncarnation)
			check(t, errors.Join(os.RemoveAll(o.Dir), Init(o, twoGroups), Vouch(o)))
		})
	}
}

// The node has acknowledged writes from the directory that init made, and then its first disk is put back.
func TestInitLeavesTheSealAbleToShowAnOldDisk(t *testing.T) {
	o := served(t)
	putBack := copyDir(t, o.Dir)
	check(t, errors.Join(os.RemoveAll(o.Dir), Init(o, twoGroups)))
	proveOnce(t, o)
	putBack()
	expectRefusal(t, o, "another history")
}

// A peer accuses a log that has skipped a count which it saw.
func TestInitSkipsEveryCountOfAnEarlierIncarnation(t *testing.T) {
	o := served(t)
	s, _ := open(t, o)
	witnessed := s.Sequence()
	check(t, errors.Join(s.Close(), os.RemoveAll(o.Dir), Init(o, twoGroups)))
	found := inspect(t, o)
	if found.Fresh || !slices.Equal(found.Skips, []guard.Skip{{From: 1, To: witnessed}}) {
		t.Errorf("after an incarnation of %d syncs, it has skipped %v, and fresh is %v", witnessed, found.Skips, found.Fresh)
	}
}

// The node has moved to another directory, and the cluster's key has changed since. Vouch is given no key,
// and a start from the old directory may have the old key file.
func TestVouchRefusesAnOldCopyAfterAChangeOfKey(t *testing.T) {
	changes := map[string]func(*testing.T, Options){
		"while the node ran": func(t *testing.T, o Options) {
			s, _ := open(t, o)
			check(t, errors.Join(s.RecordKeyDigest([16]byte{2}), s.Close()))
		},
		"before the node moved": func(t *testing.T, o Options) {
			o.KeyDigest, o.OtherKeyDigests = [16]byte{2}, [][16]byte{o.KeyDigest}
			serveOnce(t, o)
		},
	}
	for name, changeKey := range changes {
		t.Run(name, func(t *testing.T) {
			for _, startedSince := range []bool{false, true} {
				o := served(t)
				moved := o
				moved.Dir = t.TempDir()
				changeKey(t, moved)
				moved.KeyDigest = [16]byte{2}
				proveOnce(t, moved)
				if startedSince {
					inspect(t, o)
				}
				o.KeyDigest = [16]byte{}
				expectRefusal(t, o, "has since run from "+moved.Dir)
			}
		})
	}
}

func TestAcceptLossSaysThatThereIsNone(t *testing.T) {
	o := used(t)
	if err := AcceptLoss(o); err == nil || !strings.Contains(err.Error(), "no loss to accept") {
		t.Errorf("accepting the loss of a sound disk gave %v", err)
	}
	expectSuspect(t, inspect(t, o), false)
}

// Init cannot tell the earlier directory from a namesake's while it is there, and no start can once it is gone.
func TestVouchRefusesWhatInitMadeBesideAnEarlierIncarnation(t *testing.T) {
	o := served(t)
	earlier, key := o.Dir, o.KeyDigest
	running, _ := open(t, o)
	o.Dir, o.KeyDigest = t.TempDir(), [16]byte{}
	check(t, Init(o, twoGroups))
	expectRefusal(t, o, "has run from "+earlier)
	check(t, running.Close())
	expectRefusal(t, o, "has run from "+earlier)
	check(t, os.RemoveAll(earlier))
	expectRefusal(t, o, "has run from "+earlier)

	started := o
	started.KeyDigest = key
	expectSuspect(t, inspect(t, started), true)
	expectRefusal(t, o, "has run from "+earlier)
}

// Its first start records the key, which shows that the other directory is of another cluster.
func TestVouchTakesADirectoryBesideANamesakeOnceItHasAKey(t *testing.T) {
	o := served(t)
	o.Dir, o.KeyDigest = t.TempDir(), [16]byte{}
	check(t, Init(o, twoGroups))
	started := o
	started.KeyDigest[0] = 2
	expectSuspect(t, inspect(t, started), true)
	check(t, Vouch(o))
	expectSuspect(t, inspect(t, started), false)
}
