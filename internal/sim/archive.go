package sim

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/replica"
)

// archiveReadBytes is far less than storage reads at once, so that catching up takes many reads.
const archiveReadBytes = 128 << 10

// archive is one group's entries in a node's archive. It outlasts a process. It is never
// synced, so a loss of power may take any of it.
type archive struct {
	runs  []archivedRun // in order, perhaps with gaps
	bytes int
}

type archivedRun struct {
	prev    replica.Position
	entries []*raftpb.Entry
}

// Archive implements core.World. The bytes take the disk's time, along with the log's next sync.
func (p *process) Archive(g cluster.GroupID, prev replica.Position, entries []*raftpb.Entry) {
	for _, e := range entries {
		if r := p.cluster.records.of(g); e.GetIndex() > r.lastApplied() {
			p.cluster.Failf("group %d: %s archives entry %v, which is not committed", g, p.Name, positionOf(e))
		}
	}
	a := p.archives.of(g)
	a.remove(func(run archivedRun) bool { return run.prev.Index >= prev.Index })
	a.runs, a.bytes = append(a.runs, archivedRun{prev, asStored(entries)}), a.bytes+sizeOf(entries)
	p.unwritten += sizeOf(entries)
	for p.archivedBytes() > p.cluster.options.ArchiveBytes {
		largest := &p.archives[0]
		for g := range p.archives {
			if p.archives[g].bytes > largest.bytes {
				largest = &p.archives[g]
			}
		}
		oldest := largest.runs[0].prev
		largest.remove(func(run archivedRun) bool { return run.prev == oldest })
	}
}

func (a *archive) remove(chosen func(archivedRun) bool) {
	a.runs = slices.DeleteFunc(a.runs, func(run archivedRun) bool {
		if !chosen(run) {
			return false
		}
		a.bytes -= sizeOf(run.entries)
		return true
	})
}

func (n *Node) archivedBytes() (sum int) {
	for _, a := range n.archives {
		sum += a.bytes
	}
	return sum
}

// read returns some of the entries after an index, if it has the first of them.
func (a *archive) read(after uint64) (prev replica.Position, entries []*raftpb.Entry) {
	bytes := 0
	for _, run := range a.runs {
		before := run.prev
		for _, e := range run.entries {
			if before.Index == after+uint64(len(entries)) && bytes < archiveReadBytes {
				if len(entries) == 0 {
					prev = before
				}
				entries, bytes = append(entries, e), bytes+len(e.Data)
			}
			before = positionOf(e)
		}
	}
	return prev, entries
}

// ReadArchive implements core.World.
func (p *process) ReadArchive(g cluster.GroupID, to cluster.NodeID, after uint64) {
	prev, entries := p.archives.of(g).read(after)
	p.cluster.readFromArchives += len(entries)
	p.cluster.After(p.disk.Apply, func() {
		if p.alive() {
			p.post(func() { p.core.Replicas.ArchiveRead(g, to, after, prev, entries) })
		}
	})
}

// ForgetArchive implements core.World.
func (p *process) ForgetArchive(g cluster.GroupID) { *p.archives.of(g) = archive{} }

// loseSomeArchived is what a loss of power does to files that were never synced.
func (n *Node) loseSomeArchived() {
	for g := range n.archives {
		n.archives[g].remove(func(archivedRun) bool { return n.cluster.chance(0.3) })
	}
}
