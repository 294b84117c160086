package wal

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/replica"
)

const (
	// archiveFileBytes ends a file of the archive, which is the unit of reading and of deletion.
	archiveFileBytes = 1 << 20

	archiveNameFormat = "%d-%d.entries" // the group, and the index before the file's first entry
)

// Archive keeps committed entries for the members that lack them, so that those can catch up
// without a snapshot. The shared log cannot serve for that: it mixes the entries of all groups,
// so reading one group's would mean reading everyone's.
//
// Nothing depends on the archive. It is never synced, and whatever it loses, cannot write or
// finds damaged costs a member a snapshot. So its methods return no errors.
type Archive struct {
	options ArchiveOptions
	bytes   atomic.Int64
	budget  atomic.Int64 // at least that of the options

	mu     sync.Mutex
	groups map[cluster.GroupID]*archivedLog
}

// ArchiveOptions are all that an Archive knows of its store.
type ArchiveOptions struct {
	// FS goes round the store's policy for errors, under which a full disk would make a write wait.
	FS  vfs.FS
	Dir string
	// Budget is what it may always hold. A negative one turns it off.
	Budget int64
	// FirstBudget holds until SetBudget, if it is more. A restart must not drop what a large budget has kept.
	FirstBudget int64
	// WriteBackBytes is how much of a file the system may leave unwritten.
	WriteBackBytes int64
	Logger         *slog.Logger

	ReadFile   func(name string) ([]byte, error)
	Founding   func() cluster.Founding
	NearlyFull func() bool
	Wrote      func(bytes int)
}

// archivedLog is one group's files, in order. There may be gaps between them.
type archivedLog struct {
	files []archiveFile
	bytes int64
	// last is the final entry of the last file, or zero if an earlier process wrote that.
	last replica.Position
}

// archiveFile holds frames like those of the log, each with one record of entries.
type archiveFile struct {
	after uint64
	bytes int64
}

// OpenArchive finds the files that earlier processes left.
func OpenArchive(o ArchiveOptions) *Archive {
	a := &Archive{options: o, groups: map[cluster.GroupID]*archivedLog{}}
	names, _ := o.FS.List(o.Dir) // there may be no such directory yet
	for _, name := range names {
		var group cluster.GroupID
		var after uint64
		if _, err := fmt.Sscanf(name, archiveNameFormat, &group, &after); err != nil {
			continue
		}
		if info, err := o.FS.Stat(a.Path(group, after)); err == nil {
			log := a.logOf(group)
			log.files = append(log.files, archiveFile{after: after, bytes: info.Size()})
			a.count(log, info.Size())
		}
	}
	for _, log := range a.groups {
		slices.SortFunc(log.files, func(a, b archiveFile) int { return cmp.Compare(a.after, b.after) })
	}
	a.budget.Store(max(o.Budget, o.FirstBudget))
	a.keepWithin(a.budget.Load())
	return a
}

// Path returns the name of the file whose entries follow an index.
func (a *Archive) Path(group cluster.GroupID, after uint64) string {
	return a.options.FS.PathJoin(a.options.Dir, fmt.Sprintf(archiveNameFormat, group, after))
}

func (a *Archive) logOf(group cluster.GroupID) *archivedLog {
	if a.groups[group] == nil {
		a.groups[group] = &archivedLog{}
	}
	return a.groups[group]
}

func (a *Archive) count(log *archivedLog, bytes int64) {
	log.bytes += bytes
	a.bytes.Add(bytes)
}

// Budget is what the archive may always hold.
func (a *Archive) Budget() int64 { return max(0, a.options.Budget) }

// SetBudget says what it may hold for now, which is no less. Any excess goes at the next Add.
func (a *Archive) SetBudget(bytes int64) { a.budget.Store(bytes) }

// markOf ties a frame to its group, and to the founding whose history it is part of.
func (a *Archive) markOf(group cluster.GroupID) Mark {
	return Mark{Epoch: 1 + uint64(a.options.Founding()), Sequence: uint64(group)}
}

// Add keeps committed entries that follow prev.
func (a *Archive) Add(group cluster.GroupID, prev replica.Position, entries []*raftpb.Entry) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.options.Budget < 0 || a.options.NearlyFull() {
		return
	}
	log := a.logOf(group)
	for len(entries) > 0 {
		if len(log.files) == 0 || log.last != prev || log.files[len(log.files)-1].bytes >= archiveFileBytes {
			a.removeFiles(group, func(f archiveFile) bool { return f.after >= prev.Index })
			log.files = append(log.files, archiveFile{after: prev.Index})
		}
		file := &log.files[len(log.files)-1]
		count := 0
		for size := file.bytes; count < len(entries) && size < archiveFileBytes; count++ {
			size += int64(len(entries[count].Data))
		}
		if err := a.write(group, file, prev, entries[:count]); err != nil {
			a.options.Logger.Warn("could not archive entries, so a member that lacks them will need a snapshot", "group", group, "error", err)
			a.removeFiles(group, allFiles)
			return
		}
		prev, entries = replica.PositionOf(entries[count-1]), entries[count:]
		log.last = prev
	}
	a.keepWithin(a.budget.Load())
}

func (a *Archive) write(group cluster.GroupID, to *archiveFile, prev replica.Position, entries []*raftpb.Entry) error {
	fs := a.options.FS
	if err := fs.MkdirAll(a.options.Dir, 0o700); err != nil {
		return err
	}
	file, err := fs.OpenReadWrite(a.Path(group, to.after), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	r := record{kind: recordEntries, Write: replica.Write{Group: group, Prev: prev, Entries: entries}}
	payload := r.append(nil)
	header := frameHeader(to.after, a.markOf(group), func(visit func([]byte)) { visit(payload) })
	written, err := file.WriteAt(append(header, payload...), to.bytes)
	// The system would otherwise write half a minute's files at once, ahead of the log's syncs.
	if end := to.bytes + int64(written); err == nil && end/a.options.WriteBackBytes > to.bytes/a.options.WriteBackBytes {
		_, err = file.SyncTo(end)
	}
	to.bytes += int64(written)
	a.count(a.groups[group], int64(written))
	a.options.Wrote(written)
	return errors.Join(err, file.Close())
}

// Read returns some of the entries that follow an index, and the position of that index.
// It returns none if it does not have the first of them. It holds no lock while it reads, so a read that is
// stuck holds up nothing else. Whatever is added or removed meanwhile is either whole or fails its checksum.
func (a *Archive) Read(group cluster.GroupID, after uint64) (prev replica.Position, entries []*raftpb.Entry) {
	file, found := a.fileFor(group, after)
	if !found {
		return prev, nil
	}
	run := a.readFile(group, file.after)
	if run.trim(after); run.Prev.Index != after {
		return prev, nil
	}
	return run.Prev, run.Entries
}

// fileFor returns the only file that may have the entry after an index.
func (a *Archive) fileFor(group cluster.GroupID, after uint64) (_ archiveFile, found bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	files := a.logOf(group).files
	next, _ := slices.BinarySearchFunc(files, after+1, func(f archiveFile, index uint64) int { return cmp.Compare(f.after, index) })
	if next == 0 {
		return archiveFile{}, false
	}
	return files[next-1], true
}

// readFile returns the entries of a file, as far as they are sound.
func (a *Archive) readFile(group cluster.GroupID, after uint64) (run Tail) {
	content, _ := a.options.ReadFile(a.Path(group, after)) // what it could not read fails its checksum
	for {
		f, valid := parseFrame(content, after)
		if !valid || f.Mark != a.markOf(group) {
			return run
		}
		next, ok := DecodeTail(f.payload)
		if !ok {
			return run
		}
		run.splice(next.Prev, next.Entries)
		content = content[frameHeaderBytes+len(f.payload):]
	}
}

// Forget deletes all of a group's entries.
func (a *Archive) Forget(group cluster.GroupID) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.removeFiles(group, allFiles)
}

// Bytes is how much the archive holds.
func (a *Archive) Bytes() int64 { return a.bytes.Load() }

// Clear deletes everything.
func (a *Archive) Clear() {
	a.mu.Lock()
	defer a.mu.Unlock()
	for group := range a.groups {
		a.removeFiles(group, allFiles)
	}
}

// keepWithin takes the oldest files of whichever group has the most. So a busy group may use
// all that the others leave, and cannot push out the little that an idle one keeps.
func (a *Archive) keepWithin(budget int64) {
	for a.bytes.Load() > max(0, budget) {
		var largest cluster.GroupID
		var most int64
		for group, log := range a.groups {
			if log.bytes > most {
				largest, most = group, log.bytes
			}
		}
		oldest := a.groups[largest].files[0]
		a.removeFiles(largest, func(f archiveFile) bool { return f == oldest })
	}
}

func allFiles(archiveFile) bool { return true }

func (a *Archive) removeFiles(group cluster.GroupID, chosen func(archiveFile) bool) {
	log := a.logOf(group)
	log.files = slices.DeleteFunc(log.files, func(f archiveFile) bool {
		if !chosen(f) {
			return false
		}
		_ = a.options.FS.Remove(a.Path(group, f.after)) // the next start finds one that stays
		a.count(log, -f.bytes)
		return true
	})
}
