package wal

import "slices"

// A segment outgrows its size when entries come faster than Pebble flushes, as they do to a
// follower that is catching up. Segments are recycled, so it would keep that space for good.

// swollen reports whether a segment has grown to over twice its size, beyond what one frame may add.
func (l *Log) swollen(number uint64) bool {
	info, err := l.disk.Stat(l.Path(number))
	return err == nil && info.Size() > 2*l.SegmentBytes+2*growthBytes
}

// recycle gives an old segment a new number, or removes it if it is swollen.
func (l *Log) recycle(old, number uint64) error {
	if l.swollen(old) {
		return l.disk.Remove(l.Path(old))
	}
	return l.disk.Rename(l.Path(old), l.Path(number))
}

// unappliedBytes is about the size that a checkpoint would have.
func (l *Log) unappliedBytes() (bytes int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for group, log := range l.groups {
		log.trim(l.ReachedBy(group).Applied.Index)
		for _, entry := range log.Entries {
			bytes += int64(len(entry.Data))
		}
	}
	return bytes
}

// ShouldShrink reports whether a segment is swollen, and this is a time when a new checkpoint would be small.
func (l *Log) ShouldShrink() bool {
	numbers, err := l.Segments() // a failure is met again, and reported, by the next truncation
	return err == nil && slices.ContainsFunc(numbers, l.swollen) && l.unappliedBytes() <= l.SegmentBytes/2
}
