package replica

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// entryOverhead approximates the memory that an entry takes beyond its data.
const entryOverhead = 160

// meanOfEntries is about how many entries tail.meanBytes covers.
const meanOfEntries = 32

// tail is the recent part of the log, in memory. Raft reads only this. A follower
// that needs anything older gets it from the archive, or gets a snapshot.
type tail struct {
	base    Position // of the entry before the first
	entries []*raftpb.Entry
	bytes   int
	// marks has one for each entry, so that the usual questions touch none of those.
	marks []mark
	// meanBytes is about the size of an entry, of those lately appended.
	meanBytes int
	// lastChange is the index of the last change of members, or above it.
	lastChange uint64
}

type mark struct {
	term uint64
	end  int // the total size of the entries appended up to and including this one
}

func sizeOf(e *raftpb.Entry) int { return len(e.Data) + entryOverhead }

// PositionOf names an entry.
func PositionOf(e *raftpb.Entry) Position { return Position{Term: e.GetTerm(), Index: e.GetIndex()} }

func (t *tail) last() Position {
	if len(t.entries) == 0 {
		return t.base
	}
	return Position{Term: t.marks[len(t.marks)-1].term, Index: t.base.Index + uint64(len(t.marks))}
}

// holds reports whether the log passes through p.
func (t *tail) holds(p Position) bool {
	term, err := t.Term(p.Index)
	return err == nil && term == p.Term
}

// commitsChange reports whether a move of the commit index passes a change of
// members. That is news which cannot wait: a replica that lacks it still needs a
// majority of the old members, and a removed one may be gone at any moment.
func (t *tail) commitsChange(from, to uint64) bool { return from < t.lastChange && t.lastChange <= to }

// append adds entries in place of any at the same or later indexes, and returns
// the position that they follow.
func (t *tail) append(entries []*raftpb.Entry) (prev Position) {
	if keep := int(entries[0].GetIndex() - t.base.Index - 1); keep < len(t.entries) {
		for _, e := range t.entries[keep:] {
			t.bytes -= sizeOf(e)
		}
		t.entries, t.marks = t.entries[:keep], t.marks[:keep]
		t.lastChange = min(t.lastChange, t.last().Index)
	}
	prev = t.last()
	for _, e := range entries {
		end := sizeOf(e)
		if len(t.marks) > 0 {
			end += t.marks[len(t.marks)-1].end
		}
		t.bytes, t.marks = t.bytes+sizeOf(e), append(t.marks, mark{e.GetTerm(), end})
		t.meanBytes += (sizeOf(e) - t.meanBytes) / min(len(t.marks), meanOfEntries)
		if e.GetType() != raftpb.EntryNormal {
			t.lastChange = e.GetIndex()
		}
	}
	t.entries = append(t.entries, entries...)
	return prev
}

// bytesAfter is the size of the entries that it holds after an index.
func (t *tail) bytesAfter(index uint64) int {
	switch {
	case index <= t.base.Index:
		return t.bytes
	case index-t.base.Index >= uint64(len(t.marks)):
		return 0
	}
	return t.marks[len(t.marks)-1].end - t.marks[index-t.base.Index-1].end
}

// estimateBytesAfter is bytesAfter, and guesses the size of the entries that it no longer holds.
func (t *tail) estimateBytesAfter(index uint64) int {
	return t.bytesAfter(index) + int(t.base.Index-min(index, t.base.Index))*t.meanBytes
}

// excess returns the index up to which entries must be dropped to keep within a budget, but no
// more than the given one.
func (t *tail) excess(upTo uint64, budget int) uint64 {
	index := t.base.Index
	for index < min(upTo, t.last().Index) && t.bytesAfter(index) > budget {
		index++
	}
	return index
}

// trim drops the entries up to an index.
func (t *tail) trim(upTo uint64) {
	if upTo <= t.base.Index {
		return
	}
	count := upTo - t.base.Index
	t.base, t.bytes = Position{Term: t.marks[count-1].term, Index: upTo}, t.bytesAfter(upTo)
	clear(t.entries[:count])
	t.entries, t.marks = t.entries[count:], t.marks[count:]
}

// limitSize returns the first of some entries, up to a size but at least one.
func limitSize(entries []*raftpb.Entry, bytes int) []*raftpb.Entry {
	for i, e := range entries {
		if bytes -= sizeOf(e); i > 0 && bytes < 0 {
			return entries[:i]
		}
	}
	return entries
}

// Entries implements raft.Storage. It returns a copy, which trim cannot touch.
func (t *tail) Entries(lo, hi, maxSize uint64) ([]*raftpb.Entry, error) {
	if lo <= t.base.Index {
		return nil, raft.ErrCompacted
	}
	wanted := t.entries[lo-t.base.Index-1 : hi-t.base.Index-1]
	return slices.Clone(limitSize(wanted, int(min(maxSize, math.MaxInt)))), nil
}

// Term implements raft.Storage.
func (t *tail) Term(index uint64) (uint64, error) {
	switch {
	case index < t.base.Index:
		return 0, raft.ErrCompacted
	case index == t.base.Index:
		return t.base.Term, nil
	case index-t.base.Index > uint64(len(t.marks)):
		return 0, raft.ErrUnavailable
	}
	return t.marks[index-t.base.Index-1].term, nil
}

// FirstIndex implements raft.Storage.
func (t *tail) FirstIndex() (uint64, error) { return t.base.Index + 1, nil }

// LastIndex implements raft.Storage.
func (t *tail) LastIndex() (uint64, error) { return t.last().Index, nil }

// storage is a replica as raft.Storage.
type storage struct {
	*tail
	r *Replica
}

func (s storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	r := s.r
	state := &raftpb.HardState{Term: new(r.vote.Term), Vote: new(uint64(r.vote.Vote)), Commit: new(r.commit)}
	return state, confState(r.members), nil
}

// Snapshot gives Raft none. The leader decides for itself who needs one.
func (storage) Snapshot() (*raftpb.Snapshot, error) {
	return nil, raft.ErrSnapshotTemporarilyUnavailable
}
