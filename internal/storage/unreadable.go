package storage

import (
	"fmt"
	"slices"
	"time"
)

// readWhatIsLeft reads a file up to its first lost sector, which may be that of its inode.
func (s *Store) readWhatIsLeft(name string) (content []byte, whole bool, err error) {
	if content, err = s.disk.readFile(name); unreadable(err) {
		if err := s.awaitSecondRead(name, err); err != nil {
			return nil, false, err
		}
		content, err = s.disk.readFile(name)
	}
	if unreadable(err) {
		return content, false, nil
	}
	return content, true, err
}

// awaitSecondRead follows a failed read, and returns an error if a start must end.
//
// Damage costs data, so it must be told from a disk that is failing for a while, as those of several
// nodes may at once. A file must fail twice, and at a start the disk must read something else in between.
func (s *Store) awaitSecondRead(name string, cause error) error {
	if time.Sleep(retryPause); !s.disk.opened.Load() && s.otherSegmentsFail(name) {
		return fmt.Errorf("%w, and the log cannot be read either; check the disk and restart the node, or empty the directory to rebuild the node from its peers", cause)
	}
	return nil
}

// otherSegmentsFail reports whether the log has segments beside a file, and none of them can be read.
func (s *Store) otherSegmentsFail(name string) (failed bool) {
	numbers, err := s.log.segments()
	for _, number := range slices.Backward(numbers) {
		if path := s.log.path(number); path == name {
			continue
		} else if content, err := s.disk.readFile(path); err != nil {
			failed = true
		} else if len(content) > 0 {
			return false
		}
	}
	return failed || unreadable(err)
}
