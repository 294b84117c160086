package node

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/replica"
)

// maxArchiveQueueBytes bounds the entries that wait for a slow disk to archive them. The rest are
// left out, which costs the member that lacks them a snapshot.
const maxArchiveQueueBytes = replica.LogMemoryBytes / 4

// archivePatience is how long a read may take, with the additions before it, until it counts as having found nothing.
const archivePatience = 5 * time.Second

// runArchive does the archive's jobs, in order, so that a read sees all that was added before it.
func runArchive(jobs []func()) error {
	for _, job := range jobs {
		job()
	}
	return nil
}

func (w *world) Archive(g cluster.GroupID, prev replica.Position, entries []*raftpb.Entry) {
	var bytes int64
	for _, e := range entries {
		bytes += int64(len(e.Data))
	}
	if w.archiveQueueBytes.Load() < maxArchiveQueueBytes {
		w.archiveQueueBytes.Add(bytes)
		w.archive.put(func() {
			w.store.Archive().Add(g, prev, entries)
			w.archiveQueueBytes.Add(-bytes)
		})
	}
}

func (w *world) ReadArchive(g cluster.GroupID, to cluster.NodeID, after uint64) {
	answer := func(prev replica.Position, entries []*raftpb.Entry) {
		(*Node)(w).post(func() { w.core.Replicas.ArchiveRead(g, to, after, prev, entries) })
	}
	late := time.AfterFunc(archivePatience, func() {
		w.options.Logger.Warn("a read of the archive is stuck, so a member will need a snapshot; check the disk", "group", g)
		answer(replica.Position{}, nil)
	})
	w.archive.put(func() {
		w.goroutines.Go(func() {
			if prev, entries := w.store.Archive().Read(g, after); late.Stop() {
				answer(prev, entries)
			}
		})
	})
}

func (w *world) ForgetArchive(g cluster.GroupID) {
	w.archive.put(func() { w.store.Archive().Forget(g) })
}
