package storage

import (
	"errors"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestTablesAreWrittenInLargePieces(t *testing.T) {
	const keys, valueBytes = 2000, 1000
	var writes atomic.Int64
	o := newOptions(t)
	o.FS = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, ".sst") {
			writes.Add(1)
		}
		return nil
	}))
	s, _ := open(t, o)
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, valueBytes)
	for i := range keys {
		must(random.Read(value))
		s.Group(0).Set(numberedKey(i), value)
	}
	check(t, s.Group(0).WriteBatch(at(1, 2), founders))
	check(t, s.flush())
	if writes.Load() > 2*keys*valueBytes/gatheredBytes {
		t.Errorf("%d bytes took %d writes", keys*valueBytes, writes.Load())
	}
}

type roomlessFile struct {
	vfs.File
	closes int
}

func (f *roomlessFile) Write([]byte) (int, error) { return 0, errNoRoom }
func (f *roomlessFile) Fd() uintptr               { return vfs.InvalidFd }
func (f *roomlessFile) Close() error              { f.closes++; return nil }

func TestATableThatFindsNoRoomForItsEndFailsAndIsClosed(t *testing.T) {
	for name, end := range map[string]func(vfs.File) error{
		"finished": func(f vfs.File) error { err := f.Sync(); _ = f.Close(); return err },
		"given up": vfs.File.Close,
	} {
		file := new(roomlessFile)
		table := vfs.NewSyncingFile(gathered(file), vfs.SyncingFileOptions{})
		must(table.Write([]byte("the end")))
		if err := end(table); !errors.Is(err, errNoRoom) || file.closes != 1 {
			t.Errorf("a table that was %s gave %v, and was closed %d times", name, err, file.closes)
		}
	}
}
