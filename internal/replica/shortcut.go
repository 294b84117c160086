package replica

import "time"

// A group that needs a follower commits nothing until that one has caught up. If the writes that it
// missed went to the same keys again and again, the data is far smaller than they are. It is then
// sent a snapshot, so the wait is bounded by the size of the data, however long it was away.
const (
	// Commits wait for so long first, and for as long again if the follower will be level by then. A snapshot
	// is only for a wait that would otherwise pass the ten seconds of promise 5.
	shortcutAfter = 4 * time.Second
	// shortcutGain is how many times smaller the data must be. A snapshot also holds request IDs, and
	// takes round trips and syncs of its own, which count as snapshotOverhead bytes.
	shortcutGain     = 4
	snapshotOverhead = 256 << 10
)

// snapshotIsQuicker reports whether commits wait for a follower that a snapshot would bring level much sooner.
func (l *Leader) snapshotIsQuicker(f *follower) bool {
	if !f.queued() || !f.needed || l.node.Awake()-max(f.queuedAt, f.spareAt) < shortcutAfter || f.snapshotFailures > 0 {
		return false
	}
	if _, doneIn := l.pool.Lag(f.id); doneIn > 0 && doneIn <= shortcutAfter {
		return false
	}
	saved := l.log.estimateBytesAfter(f.sent.Index) - l.log.bytesAfter(l.released.Index)
	most := saved/shortcutGain - snapshotOverhead
	if most <= 0 || l.DataBytes == nil {
		return false
	}
	size, known := l.DataBytes()
	return known && size <= most
}
