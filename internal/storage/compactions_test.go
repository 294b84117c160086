package storage

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestOpenDoesNotWaitForACompactionThatWasDue(t *testing.T) {
	o := newOptions(t)
	o.FS = vfs.NewMem()
	check(t, initEmpty(o, twoGroups))
	s, _ := open(t, o)
	s.compactions.released.Store(false)
	for index := range uint64(20) {
		s.Group(0).Set(payeeKey, payee)
		check(t, s.Group(0).WriteBatch(at(1, 1+index), founders))
		check(t, s.flush())
	}
	check(t, s.Close())

	opened := make(chan struct{})
	o.FS = errorfs.Wrap(o.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst") {
			select {
			case <-opened:
			case <-time.After(20 * time.Second):
				t.Error("Open waits for a new table")
			}
		}
		return nil
	}))
	s, _ = open(t, o)
	close(opened)
	eventually(t, "the compaction has run", func() bool { return s.db.Metrics().Levels[0].Sublevels < 8 })
}
