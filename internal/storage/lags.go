package storage

import (
	"slices"

	"github.com/tarrow/holdfast/internal/storage/chores"
)

// Chores returns the budget that all of the node's background work shares.
func (s *Store) Chores() *chores.Budget { return &s.disk.chores }

// lags has a chores.Lag for each chore that must keep up. Each reaches 1 before anything else would have to give way.
type lags struct{ *Store }

// flushLag reaches 1 as bulk writes would begin to be slowed, or the log's segment would have to grow.
func (s lags) flushLag() float64 {
	return between(s.pressure.appliedDuringFlush(), 0, min(int64(s.tableOptions.MemTableSize)/4, s.log.SegmentBytes/2))
}

// compactionLag follows the top level, where all debt shows in the end. A disk that is short of space needs its compactions at once.
func (s lags) compactionLag() float64 {
	if s.disk.space.below(stopChecksums) {
		return 1
	}
	return between(s.pressure.sublevels.Load(), int64(s.tableOptions.L0CompactionThreshold), easySublevels/2)
}

// batchLag reaches 1 as batches would become small, or the log would have to copy their entries to its next segment.
func (s lags) batchLag() float64 {
	return max(between(s.rows.Dirty(), s.dirtyBudget()/4, s.dirtyBudget()/2), s.log.RollNearness())
}

// replicaLag is that of a snapshot for a peer. A group is short of a replica until it ends.
func replicaLag() float64 { return 0.5 }

// segmentBytes differs from node to node. A group's replicas log the same bytes, so with equal segments they would write their
// batches, flush and compact at the same moments, and leave no quick majority. Steps of the golden ratio spread any run of nodes evenly.
func segmentBytes(o *Options, space *space) int64 {
	const goldenRatio, whole = 618, 1000
	longest, place := space.scaled(maxSegmentBytes, 64), int64(max(0, slices.Index(o.Roster, o.Node)))
	return longest - longest*2/5*(place*goldenRatio%whole)/whole
}
