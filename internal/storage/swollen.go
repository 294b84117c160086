package storage

import "slices"

// A segment outgrows its size when entries come faster than Pebble flushes, as they do to a
// follower that is catching up. Segments are recycled, so it would keep that space for good.

// swollen reports whether a segment has grown to over twice its size, beyond what one frame may add.
func (l *sharedLog) swollen(number uint64) bool {
	info, err := l.disk.Stat(l.path(number))
	return err == nil && info.Size() > 2*l.segmentBytes+2*growthBytes
}

// recycle gives an old segment a new number, or removes it if it is swollen.
func (l *sharedLog) recycle(old, number uint64) error {
	if l.swollen(old) {
		return l.disk.Remove(l.path(old))
	}
	return l.disk.Rename(l.path(old), l.path(number))
}

// unappliedBytes is about the size that a checkpoint would have.
func (l *sharedLog) unappliedBytes() (bytes int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for group, log := range l.groups {
		log.trim(l.reachedBy(group).applied.Index)
		for _, entry := range log.entries {
			bytes += int64(len(entry.Data))
		}
	}
	return bytes
}

// shrinkLog moves the log on by a segment if one is swollen, since a full disk gets no
// writes that would. It waits for a time when the new checkpoint is small.
func (s *Store) shrinkLog() error {
	numbers, err := s.log.segments()
	if err != nil || !slices.ContainsFunc(numbers, s.log.swollen) || s.log.unappliedBytes() > s.log.segmentBytes/2 {
		return nil // a failure to list is met again, and reported, by the next truncation
	}
	current, _ := s.log.position()
	return s.leaveSegment(current)
}
