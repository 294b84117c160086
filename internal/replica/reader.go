package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// maxReaderAbsence is how long the log is archived for a continuous backup that has stopped asking for it.
const maxReaderAbsence = time.Hour

// logReader is a continuous backup that reads this replica's log. No write ever waits for it.
type logReader struct {
	saved uint64
	until time.Duration
}

// HoldLog has the entries after an index archived before memory drops them, whenever this replica leads.
// The followers archive them too.
func (s *state) HoldLog(saved uint64) {
	s.archive.reader = logReader{saved, s.node.Awake() + maxReaderAbsence}
}

// heldByReader lowers heldByAll for a reader that is falling behind. One that keeps up causes no writes to the archive.
func (s *state) heldByReader(heldByAll uint64) uint64 {
	r := s.archive.reader
	if s.node.Awake() < r.until && (r.saved < s.log.base.Index || s.log.bytesAfter(r.saved) > s.pool.usualBytes/2) {
		return min(heldByAll, r.saved)
	}
	return heldByAll
}

// ReleasedAfter returns committed entries that follow an index, up to a size but at least one, and the position
// of that index. The position is zero if the index is not committed, or is no longer in memory.
func (s *state) ReleasedAfter(index uint64, bytes int) (prev Position, entries []*raftpb.Entry) {
	term, err := s.log.Term(index)
	if err != nil || index > s.released.Index {
		return Position{}, nil
	}
	entries, _ = s.log.Entries(index+1, s.released.Index+1, uint64(bytes))
	return Position{Term: term, Index: index}, entries
}
