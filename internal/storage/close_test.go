package storage

import (
	"bytes"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tarrow/holdfast/internal/cluster"
)

// A flush writes and syncs a table for each group, which here takes over twice as long as Close waits.
func TestCloseAbandonsALongFlush(t *testing.T) {
	const last = cluster.FoundingIndex + 1
	groups := map[cluster.GroupID]cluster.Members{}
	for group := range cluster.GroupID(120) {
		groups[group] = founders
	}
	o := newOptions(t)
	o.FS = vfs.NewMem()
	check(t, initEmpty(o, groups))

	var isSlow, flushing atomic.Bool
	var errorsLogged bytes.Buffer
	slow := o
	slow.Logger = slog.New(slog.NewTextHandler(&errorsLogged, &slog.HandlerOptions{Level: slog.LevelError}))
	slow.FS = errorfs.Wrap(o.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isSlow.Load() && op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst") {
			flushing.Store(true)
			time.Sleep(100 * time.Millisecond)
		}
		return nil
	}))
	s, _ := open(t, slow)
	for group := range groups {
		check(t, extend(s, group, last, last))
		check(t, applyUpTo(s.Group(group), at(1, last)))
	}
	isSlow.Store(true)
	must(s.db.AsyncFlush())
	eventually(t, "the flush has begun", flushing.Load)
	check(t, s.Close())
	if errorsLogged.Len() > 0 {
		t.Errorf("an orderly stop logged %s", &errorsLogged)
	}

	_, found := open(t, o)
	expectSuspect(t, found, false)
	if len(found.Replicas) != len(groups) {
		t.Fatalf("%d of %d replicas are left", len(found.Replicas), len(groups))
	}
	for _, saved := range found.Replicas {
		if lastIndex(saved) != last {
			t.Errorf("group %d ends at %d, want %d", saved.Group, lastIndex(saved), last)
		}
	}
}
