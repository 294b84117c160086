package storage

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/level"
)

// barsFirstLevel reads the identity as the earlier programs do, which know these fields and no others.
func barsFirstLevel(t *testing.T, o Options) bool {
	t.Helper()
	content := must((&disk{FS: cmp.Or(o.FS, vfs.Default)}).readFile(filepath.Join(o.Dir, identityFile)))
	var id struct {
		Format, Founding int
		Cluster, Node    string
	}
	decoder := json.NewDecoder(bytes.NewReader(content))
	decoder.DisallowUnknownFields()
	check(t, decoder.Decode(&id))
	return id.Format > formatAt(level.First)
}

func expectBar(t *testing.T, s *Store, barred bool, at level.Level) {
	t.Helper()
	if got := barsFirstLevel(t, s.options); got != barred || s.Level() != at {
		t.Fatalf("the directory is at level %d, and whether it bars the first is %v; want %d and %v", s.Level(), got, at, barred)
	}
}

func reopen(t *testing.T, s *Store) *Store {
	check(t, s.Close())
	s, _ = open(t, s.options)
	return s
}

func TestTheFirstLevelIsBarredUntilEveryDisputeIsSettled(t *testing.T) {
	s, _ := withHash(t)
	open, settled := records["open"], records["settled"]
	check(t, errors.Join(extend(s, 1, 2, 3), applyUpTo(s.Group(1), at(1, 3)), s.Group(1).Remember(open.Append(nil))))
	for _, name := range []string{"open", "rejected", "settled"} {
		remember(t, s, records[name])
		expectBar(t, s, true, level.First)
		s = reopen(t, s)
		expectBar(t, s, true, level.First)
	}
	remember(t, s, records["rejected"])
	check(t, s.Group(1).Remember(settled.Append(nil)))
	expectBar(t, s, true, level.First)
	remember(t, s, settled)
	expectBar(t, s, false, level.First)
	expectBar(t, reopen(t, s), false, level.First)
}

func TestARemovedReplicaBarsNobody(t *testing.T) {
	s, _ := withHash(t)
	remember(t, s, records["open"])
	check(t, s.Group(0).Drop())
	expectBar(t, s, false, level.First)
	expectBar(t, reopen(t, s), false, level.First)
}

func TestLiftingABarDoesNotUndoAFinalize(t *testing.T) {
	s, _ := withHash(t)
	remember(t, s, records["open"])
	check(t, s.RaiseLevel(level.Second))
	s = reopen(t, s)
	remember(t, s, records["settled"])
	expectBar(t, s, true, level.Second)
}

// The power is cut before each call on the disk, as a dispute is recorded and then settled.
func TestNoPowerCutLeavesADisputeWithoutItsBar(t *testing.T) {
	o, memory, random := newOptions(t), vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	var (
		mu      sync.Mutex
		cutting bool
		cuts    []*vfs.MemFS
	)
	o.FS = errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if cutting && op.Kind.ReadOrWrite() == errorfs.OpIsWrite && !strings.Contains(op.Path, disputedPrefix) {
			cuts = append(cuts, memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
		}
		return nil
	}))
	check(t, initEmpty(o, twoGroups))
	s, _ := open(t, o)
	check(t, errors.Join(s.recordFormat(level.First), extend(s, 0, 2, 5), applyUpTo(s.Group(0), at(1, 5)), s.flush()))
	cut := func(on bool) {
		mu.Lock()
		defer mu.Unlock()
		cutting = on
	}
	cut(true)
	remember(t, s, records["open"])
	remember(t, s, records["settled"])
	cut(false)
	for i, left := range cuts {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			o.FS, o.SealDir = left, sealDir(t)
			barred := barsFirstLevel(t, o)
			s, found := open(t, o)
			record := found.Records[0]
			if record.Unsettled() && !barred {
				t.Error("the dispute was on record, and the first level was not barred")
			}
			expectBar(t, s, record.Unsettled(), level.First)
		})
	}
}

// An earlier program of the second level takes the bar for its own format, and leaves the file behind.
func TestLiftingABarDoesNotUndoAnEarlierProgramsFinalize(t *testing.T) {
	s, _ := withHash(t)
	remember(t, s, records["open"])
	remember(t, s, records["settled"])
	kv.Found(s.Group(1), level.Second)
	check(t, errors.Join(s.Group(1).WriteBatch(at(1, 1), founders), s.flush()))
	check(t, errors.Join(s.disk.createEmpty(s.path(barFile)), s.recordFormat(level.Second)))
	expectBar(t, reopen(t, s), true, level.Second)
}
