package storage

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tarrow/holdfast/internal/bubble"
	"github.com/tarrow/holdfast/internal/storage/datadir"
)

// Pebble renumbers its tables before it writes a change to its manifest. If it learns that the write
// has failed, it uses the new numbers with the old list, and panics. The store must report the
// failure, and lose nothing by what Pebble goes on to do.
func TestAFailedWriteOfTheManifestStopsTheStoreAndCostsNothing(t *testing.T) {
	for name, change := range map[string]func(*Store) error{
		"flush": (*Store).flush,
		"excise, and then a flush": func(s *Store) error {
			var middle pebble.KeyRange
			middle.Start, middle.End = s.Group(0).dataRange([]byte("key3"), []byte("key4"))
			return errors.Join(s.excise(middle), s.flush())
		},
		"compaction": func(s *Store) error {
			return s.use(func() error { return s.db.Compact(context.Background(), keysOf(0).Start, keysOf(0).End, false) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) { failManifest(t, change) })
		})
	}
}

func failManifest(t *testing.T, change func(*Store) error) {
	o := newOptions(t)
	var armed atomic.Bool
	o.FS = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if armed.Load() && op.Kind == errorfs.OpFileWrite && strings.Contains(op.Path, "MANIFEST") {
			return &fs.PathError{Op: "write", Path: op.Path, Err: syscall.EIO}
		}
		return nil
	}))
	check(t, initEmpty(o, twoGroups))
	s, _ := open(t, o)
	check(t, errors.Join(extend(s, 0, 2, 6), extend(s, 1, 2, 6)))
	for index := uint64(4); index <= 5; index++ {
		check(t, errors.Join(growTo(s.Group(0), 1, index), growTo(s.Group(1), 1, index), s.flush()))
	}
	synctest.Wait() // for Pebble's own work, so that the change is the first to fail
	check(t, growTo(s.Group(1), 5, 6))
	armed.Store(true)
	if err := change(s); !errors.Is(err, syscall.EIO) || !errors.Is(<-s.Failed(), syscall.EIO) {
		t.Fatalf("the change gave %v", err)
	}
	synctest.Wait()
	check(t, s.Close())
	armed.Store(false)

	s, found := open(t, o)
	for _, saved := range found.Replicas {
		if saved.DataLost || lastIndex(saved) != 6 {
			t.Fatalf("found %+v", saved)
		}
		expectData(t, s.Group(saved.Group), growingData(5))
	}
}

// Each call on the manifest, its marker or their directory fails in turn, in a start of its own.
func TestAFailedWriteOfTheManifestEndsAStartWithAMessage(t *testing.T) {
	for failing := int32(1); ; failing++ {
		o, memory := newOptions(t), vfs.NewCrashableMem()
		o.FS = memory
		check(t, initEmpty(o, twoGroups))
		s, _ := open(t, o)
		check(t, errors.Join(extend(s, 1, 2, 5), applyUpTo(s.Group(1), at(1, 5)), s.flush(), s.Close()))

		var calls atomic.Int32
		o.FS = errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
			isChange := op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileSync
			if isChange && (strings.Contains(op.Path, "MANIFEST") || op.Path == s.Path(datadir.DataDir)) && calls.Add(1) == failing {
				return &fs.PathError{Op: "write", Path: op.Path, Err: syscall.EIO}
			}
			return nil
		}))
		s, _, err := Open(o)
		if err == nil && failing > 5 { // the start made fewer calls than that
			check(t, s.Close())
			return
		} else if !errors.Is(err, syscall.EIO) {
			t.Fatalf("with call %d failing, the start gave %v", failing, err)
		}
		// A start that fails may leave Pebble's lock to the end of the process.
		o.FS = memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
		s, _ = open(t, o)
		expectData(t, s.Group(1), dataAt(5))
		check(t, s.Close())
	}
}
