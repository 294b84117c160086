package storage

import (
	"errors"
	"io"

	"github.com/tarrow/holdfast/internal/storage/wal"
)

// The log is read only at a restart, when damage to its last segment would put every
// replica of the node in doubt. Until then all that it holds is also in memory, so a
// new checkpoint and a flush make a damaged segment needless, at no cost to any replica.

// checkLog checks the segment that is being written, unless the log is so busy that it
// has moved to another since the last pass.
func (c *scrubber) checkLog() error {
	s := c.store
	number, used := s.log.Position()
	if number != c.segment {
		c.segment = number
		return nil
	}
	if c.flushedIn != number { // from now on the segment before it is needless
		if err := s.use(s.flushAtLeisure); err != nil {
			return err
		}
		c.flushedIn = number
	}
	failure := c.checkSegment(number, used)
	if errors.Is(failure, ErrClosed) {
		return failure
	}
	if current, _ := s.log.Position(); failure == nil || current != number || !s.meansDamage(failure) {
		return nil
	}
	s.damageFound.Add(1)
	s.options.Logger.Error("the scrub found the log damaged, and is writing it afresh; nothing is lost", "segment", s.log.Path(number), "error", failure)
	return s.leaveSegment(number)
}

// checkSegment verifies the frames at the start of a segment.
func (c *scrubber) checkSegment(number uint64, used int64) error {
	file, err := c.open(c.store.log.Path(number))
	if err != nil {
		return err
	}
	defer file.Close()
	return wal.VerifySegment(number, io.NewSectionReader(file, 0, used))
}

// leaveSegment returns once nothing in a segment is needed.
func (s *Store) leaveSegment(number uint64) error {
	s.log.EndSegment(number)
	for current := number; current == number; current, _ = s.log.Position() {
		// The first append has the next segment prepared, and a later one moves to it.
		if err := s.log.Append(nil); err != nil {
			return err
		}
		if !s.sleep(retryPause) {
			return ErrClosed
		}
	}
	return s.use(s.flush)
}
