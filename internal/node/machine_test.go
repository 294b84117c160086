package node

import (
	"log/slog"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/apply"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/storage"
)

var founders = cluster.Members{Index: cluster.FoundingIndex, Voters: []cluster.NodeID{1}}

// startMachine returns the machine of a new group, on a node that has no loop.
func startMachine(t *testing.T) *machine {
	o := storage.Options{Dir: t.TempDir(), SealDir: t.TempDir(), Node: "a1", Logger: slog.New(slog.DiscardHandler)}
	if err := storage.Init(o, map[cluster.GroupID]cluster.Members{0: founders}); err != nil {
		t.Fatal(err)
	}
	store, _, err := storage.Open(o)
	if err != nil {
		t.Fatal(err)
	}
	n := &Node{store: store, config: &cluster.Config{}, machines: map[cluster.GroupID]*machine{}, stop: make(chan struct{})}
	t.Cleanup(func() {
		close(n.stop)
		n.goroutines.Wait()
		store.Close()
	})
	return n.machine(0)
}

func applyEntry(m *machine, index uint64) replica.Position {
	entry := &raftpb.Entry{Term: new(uint64(1)), Index: new(index)}
	m.jobs.put(job{work: apply.Work{Entries: []*raftpb.Entry{entry}, Members: founders}})
	return replica.PositionOf(entry)
}

func TestASnapshotHoldsAllEarlierWork(t *testing.T) {
	m := startMachine(t)
	applyEntry(m, 2)
	want, taken := applyEntry(m, 3), make(chan replica.Position)
	m.snapshot(func(s *storage.Snapshot, _ error) {
		s.Close()
		taken <- s.Applied
	})
	if got := <-taken; got != want {
		t.Fatalf("the snapshot is at %v, want %v", got, want)
	}
}

// Otherwise the log would carry a quiet group's last entries for ever.
func TestAMachineThatFallsIdleCommits(t *testing.T) {
	m := startMachine(t)
	written := func() replica.Position {
		m.inUse.Lock() // a task would do too, but would itself have the batch written
		defer m.inUse.Unlock()
		s, err := m.node.store.Group(0).Snapshot()
		if err != nil {
			t.Fatal(err)
		}
		defer s.Close()
		return s.Applied
	}
	for index := uint64(2); index <= 3; index++ {
		want, deadline := applyEntry(m, index), time.Now().Add(time.Minute)
		for written() != want {
			if time.Sleep(10 * time.Millisecond); time.Now().After(deadline) {
				t.Fatalf("entry %d was never written", index)
			}
		}
	}
}
