package storage

import (
	"errors"
	"io/fs"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tarrow/holdfast/internal/replica"
)

// Pebble renumbers its tables before it writes a change to its manifest. If it learns that the write
// has failed, it uses the new numbers with the old list, and panics. The store must report the
// failure, and lose nothing by what Pebble goes on to do.
func TestAFailedWriteOfTheManifestStopsTheStoreAndCostsNothing(t *testing.T) {
	for name, change := range map[string]func(*Store) error{
		"flush": func(s *Store) error { return errors.Join(applyUpTo(s.Group(0), at(1, 9)), s.flush()) },
		"excise, and then a flush": func(s *Store) error {
			check(t, applyUpTo(s.Group(0), at(1, 9)))
			var middle pebble.KeyRange
			middle.Start, middle.End = s.Group(0).dataRange([]byte("key3"), []byte("key4"))
			return errors.Join(s.excise(middle), s.flush())
		},
		"compaction": func(s *Store) error {
			return s.use(func() error { return s.db.Compact(t.Context(), keysOf(0).Start, keysOf(1).End, false) })
		},
	} {
		t.Run(name, func(t *testing.T) {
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
			check(t, errors.Join(extend(s, 0, 2, 9), extend(s, 1, 2, 5)))
			for index := range uint64(3) {
				check(t, errors.Join(growTo(s.Group(0), 1, 3+index), growTo(s.Group(1), 1, 3+index), s.flush()))
			}
			armed.Store(true)
			if err := change(s); !errors.Is(err, syscall.EIO) || !errors.Is(<-s.Failed(), syscall.EIO) {
				t.Fatalf("the change gave %v", err)
			}
			check(t, s.Close())
			armed.Store(false)

			s, found := open(t, o)
			if slices.ContainsFunc(found.Replicas, func(saved replica.Saved) bool { return saved.DataLost }) || lastIndex(found.Replicas[0]) != 9 {
				t.Fatalf("found %+v", found.Replicas)
			}
			expectData(t, s.Group(0), growingData(5))
			expectData(t, s.Group(1), growingData(5))
		})
	}
}
