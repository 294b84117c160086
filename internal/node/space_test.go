package node

import (
	"log/slog"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/apply"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/storage"
	"github.com/tarrow/holdfast/internal/storage/faultfs"
)

// machineWithNoData returns a machine that has given up its data, on a small disk. It has
// neither a goroutine nor a timer to write its batch.
func machineWithNoData(t *testing.T) *machine {
	t.Helper()
	disk := faultfs.New()
	o := storage.Options{Dir: t.TempDir(), SealDir: t.TempDir(), FS: disk, Node: "a1", Logger: slog.New(slog.DiscardHandler)}
	disk.SetCapacity(o.Dir, 1<<30)
	if err := storage.Init(o, map[cluster.GroupID]cluster.Members{0: founders}); err != nil {
		t.Fatal(err)
	}
	store, _, err := storage.Open(o)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { store.Close() })
	if err := store.Group(0).GiveUp(); err != nil {
		t.Fatal(err)
	}
	return &machine{node: &Node{store: store}, data: store.Group(0), batchTimer: time.AfterFunc(time.Hour, func() {})}
}

// The core stops counting an entry once it is applied, but the log keeps it, and copies it to
// each new segment, until its batch is written. A replica with no data applies entries at no cost.
func TestAppliedEntriesCountAgainstTheDiskUntilTheyAreWritten(t *testing.T) {
	const entryBytes = 5 << 20 // two of them are over a sixteenth of the reserve
	m := machineWithNoData(t)
	_, spareAtFirst := m.node.store.Fullness()
	countedAfter := func(index uint64) int64 {
		entry := &raftpb.Entry{Term: new(uint64(1)), Index: new(index), Data: make([]byte, entryBytes)}
		if err := m.execute(&apply.Work{Entries: []*raftpb.Entry{entry}, Members: founders}); err != nil {
			t.Fatal(err)
		}
		_, spare := m.node.store.Fullness()
		return spareAtFirst - spare
	}
	if counted := countedAfter(2); counted < entryBytes {
		t.Errorf("an unwritten entry of %d bytes counts as %d", entryBytes, counted)
	}
	if counted := countedAfter(3); counted >= entryBytes || m.unwritten.Index != 0 {
		t.Errorf("after a second entry, %d bytes are counted, and entry %d is unwritten", counted, m.unwritten.Index)
	}
}
