package storage

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/storage/datadir"
)

// openWithFailingReads returns a running store, in which reads of the chosen files fail from now on.
func openWithFailingReads(t *testing.T, o Options, fails func(path string) bool) *Store {
	var failing atomic.Bool
	o.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing.Load() && (op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt) && fails(op.Path) {
			return &fs.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
		}
		return nil
	}))
	s, _ := open(t, o)
	failing.Store(true)
	return s
}

func TestReadsThatFailUnderARunningNodeCostNoData(t *testing.T) {
	for files, fails := range map[string]func(string) bool{
		"all files":  func(string) bool { return true },
		"the tables": func(path string) bool { return strings.HasSuffix(path, ".sst") },
	} {
		for reader, read := range map[string]func(*Store){
			"a scan":    func(s *Store) { _, _ = contents(s.Group(1)) },
			"the scrub": func(s *Store) { _ = s.scrub.pass() },
		} {
			t.Run(files+" and "+reader, func(t *testing.T) {
				t.Parallel()
				d := newThreeGroups(t)
				s := openWithFailingReads(t, d.Options, fails)
				read(s)
				_, _ = s.Group(1).SetAside(), s.Close() // the store may have failed
				d.expectLost(t, false, false, false)
			})
		}
	}
}

func TestDataStaysInPlaceUntilACopyHasBeenKept(t *testing.T) {
	d := newThreeGroups(t)
	s := openWithFailingReads(t, d.Options, isManifest)
	s.Group(1).condemn(ErrDamaged)
	if err := s.Group(1).SetAside(); err == nil {
		t.Error("the failure to keep a copy was not reported")
	}
	check(t, s.Close())
	d.expectLost(t, false, true, false)
	if len(files(d.Options, "damaged-group-1-*/"+filepath.Base(d.table))) != 1 {
		t.Error("the data was not kept")
	}
}

func TestATableThatVanishesCostsNoOtherTable(t *testing.T) {
	d := newThreeGroups(t)
	s, _ := open(t, d.Options)
	before := files(d.Options, "data/*.sst")
	check(t, errors.Join(applyUpTo(s.Group(1), at(1, 11)), s.flush()))
	for _, path := range files(d.Options, "data/*.sst") {
		if !slices.Contains(before, path) {
			check(t, os.Remove(path))
		}
	}
	check(t, errors.Join(s.scrub.pass(), s.Group(1).SetAside()))
	if len(files(d.Options, "damaged-group-1-*/"+filepath.Base(d.table))) != 1 {
		t.Error("the sound table was not kept")
	}
	expectData(t, s.Group(0), d.data[0])
}

// Pebble takes a damaged record for the end of its manifest, and so for obsolete the tables that later records add.
func TestNoBitOfTheManifestCostsATableThatIsNeeded(t *testing.T) {
	o := initialized(t)
	s, _ := open(t, o)
	check(t, errors.Join(install(s.Group(0), at(2, 50)), install(s.Group(0), at(2, 60))))
	var needed []string
	for _, table := range must(s.tables()) {
		if table.group == 0 {
			needed = append(needed, string(must(os.ReadFile(s.tablePath(table.file)))))
		}
	}
	check(t, s.Close())
	manifest := slices.Max(files(o, "data/MANIFEST-*"))
	putDataBack, putSealBack := copyDir(t, o.Dir), copyDir(t, o.SealDir)
	const places = 10
	for place := range places {
		putDataBack()
		putSealBack()
		editFile(t, manifest, func(b []byte) []byte { b[(len(b)-1)*(place+1)/places] ^= 1; return b })
		inspect(t, o)
		s, _ := open(t, o)
		missing := slices.Clone(needed)
		for _, path := range files(o, "*/*.sst") {
			content, _ := os.ReadFile(path) // a compaction may have replaced a table of the other group
			missing = slices.DeleteFunc(missing, func(table string) bool { return table == string(content) })
		}
		if len(missing) > 0 {
			t.Errorf("a bit at %d tenths of the manifest cost %d of %d tables", place+1, len(missing), len(needed))
		}
		check(t, errors.Join(install(s.Group(0), at(2, 70)), install(s.Group(1), at(2, 70)), s.Close()))
		if kept := files(o, "damaged-*"); len(kept) > 0 {
			t.Errorf("%v was kept after the data came back", kept)
		}
	}
}

func TestWhatAnInterruptedCompactionLeftIsDeleted(t *testing.T) {
	d := newThreeGroups(t)
	check(t, os.WriteFile(filepath.Join(d.Dir, datadir.DataDir, "000999.sst"), []byte("half a table"), 0o600))
	d.expectLost(t, false, false, false)
	if left := files(d.Options, "*/000999.sst"); len(left) > 0 {
		t.Errorf("%v is still there", left)
	}
}

func TestOneGroupsSnapshotDoesNotDisplaceAnothersLastCopy(t *testing.T) {
	d := newThreeGroups(t)
	check(t, os.Remove(files(d.Options, "data/marker.manifest*")[0]))
	s := d.expectLost(t, true, true, true)
	for _, id := range []cluster.GroupID{0, 2, 1} {
		if _, err := s.Group(id).makeRoom(unlimited, 30); !errors.Is(err, errNoRoom) {
			t.Fatalf("making room gave %v", err)
		}
		if gone := len(files(d.Options, "damaged-data-*/"+filepath.Base(d.table))) == 0; gone != (id == 1) {
			t.Fatalf("after an offer to group %d, whether the data of group 1 is gone is %v", id, gone)
		}
	}
}

// Between the finding and SetAside, the group's changes are dropped, and its log would be trimmed as if they had been written.
func TestACopyHasTheEntriesThatItsTablesLack(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		d := newThreeGroups(t)
		s, _ := open(t, d.Options)
		s.Group(1).condemn(ErrDamaged)
		check(t, errors.Join(applyUpTo(s.Group(1), at(1, 20)), extend(s, 1, 21, 21)))
		if restarts {
			check(t, s.Close())
			s, _ = open(t, d.Options)
		}
		check(t, s.Group(1).SetAside())
		kept := must(OpenGivenUp(files(d.Options, "damaged-group-1-*")[0]))
		if kept.Applied != at(1, 10) || len(kept.Later) != 11 || !entriesAreTrue(replica.Saved{Prev: kept.Applied, Entries: kept.Later}) {
			t.Errorf("the copy is as of %v, and has %d later entries", kept.Applied, len(kept.Later))
		}
		check(t, kept.Close())
	}
}

func TestDamagedDataThatIsKeptAsideOutlastsItsReplica(t *testing.T) {
	for want, damaged := range map[string]func(*threeGroups) string{
		"given-up-group-1-*/": func(d *threeGroups) string { return d.table },
		"given-up-data-*/":    func(d *threeGroups) string { return slices.Max(files(d.Options, "data/MANIFEST-*")) },
	} {
		d := newThreeGroups(t)
		editFile(t, damaged(d), func(b []byte) []byte { b[10] ^= 1; return b })
		s, _ := open(t, d.Options)
		check(t, errors.Join(s.Group(1).KeepAside("a test"), s.Group(1).Drop(), install(s.Group(0), at(1, 15)), install(s.Group(2), at(1, 15))))
		if len(files(d.Options, want+filepath.Base(d.table))) != 1 {
			t.Errorf("the data is not in %s", want)
		}
	}
}

// The manifest has lost the record by which a snapshot became the group's data, so that looks like one which never arrived whole.
func TestASnapshotThatTheManifestForgetsIsKept(t *testing.T) {
	o := initialized(t)
	s, _ := open(t, o)
	offered, stream := offeredStream(t, 0, 9, megabytes(1))
	staged := must(s.receiveSnapshot(stream, offered))
	largest := slices.MaxFunc(must(s.tables()), func(a, b table) int { return cmp.Compare(a.bytes, b.bytes) })
	putBack := copyDir(t, s.Path(datadir.DataDir))
	check(t, errors.Join(s.Group(0).Install(staged), s.Close()))
	putBack()
	inspect(t, o)
	if len(files(o, "damaged-*/"+filepath.Base(s.tablePath(largest.file)))) != 1 {
		t.Error("the snapshot's table was not kept")
	}
}
