package storage

import (
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/storage/wal"
)

// countingGroup returns a group, and a function that measures Pebble's work in comparisons of keys.
// Nothing runs in the background, so the count does not depend on the machine's speed.
func countingGroup(t *testing.T) (*Group, func(operation func()) int64) {
	var comparisons atomic.Int64
	comparer := *pebble.DefaultComparer
	comparer.Compare = func(a, b []byte) int {
		comparisons.Add(1)
		return pebble.DefaultComparer.Compare(a, b)
	}
	s := &Store{rows: newRowPool(1 << 20), groups: map[cluster.GroupID]*Group{}, disk: &disk{}, log: &wal.Log{}}
	s.options.Logger = slog.New(slog.DiscardHandler)
	s.db = must(pebble.Open("", &pebble.Options{
		FS: vfs.NewMem(), Comparer: &comparer, Logger: pebbleLogger{s}, MemTableSize: 64 << 20, CacheSize: 256 << 20,
		DisableWAL: true, DisableAutomaticCompactions: true, DisableTableStats: true,
	}))
	t.Cleanup(func() { check(t, s.db.Close()) })
	return s.Group(0), func(operation func()) int64 {
		before := comparisons.Load()
		operation()
		return comparisons.Load() - before
	}
}

// Each command has a log entry and a batch of its own. Hashes that are stored by member go by range
// deletes, which must not cost much more than hashes that go with their records.
func TestDeletingManyHashesKeepsToTheBoundOnWork(t *testing.T) {
	inRecords, byMember := worstEntryOfDeletion(t, 4000), worstEntryOfDeletion(t, 4200)
	if t.Logf("the worst entry took %d comparisons, and %d in the control", byMember, inRecords); byMember > 4*inRecords {
		t.Error("that is more than four times as many")
	}
}

func worstEntryOfDeletion(t *testing.T, hashBytes int) (comparisons int64) {
	const hashes, atOnce = 20_000, 1000
	data, measure := countingGroup(t)
	machine, index := must(kv.Open(data, cluster.DefaultIDRetention)), uint64(1)
	entry := func(command ...string) {
		request := transaction(command)
		index++
		request.ID = kv.InternalID(heavyClock, 1, index)
		check(t, machine.AdvanceBriefly(heavyClock, 0))
		must(machine.Apply(&request))
		check(t, data.WriteBatch(at(1, index), founders))
	}
	var keys []string
	for i := range hashes {
		keys = append(keys, fmt.Sprint("{t}", i))
		entry("HSET", keys[i], "cart", strings.Repeat("x", hashBytes))
	}
	check(t, data.store.flush())
	for ; len(keys) > 0; keys = keys[atOnce:] {
		comparisons = max(comparisons, measure(func() { entry(append([]string{"DEL"}, keys[:atOnce]...)...) }))
	}
	return comparisons
}
