package storage

import (
	"fmt"
	"slices"
	"strings"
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

// awaitSecondRead follows a failed read of a file, and returns an error if the whole disk is to blame.
//
// Damage costs data, so it must be told from a disk that is failing for a while, as those of several
// nodes may at once. A file must fail twice, and the disk must read other files in between.
func (s *Store) awaitSecondRead(name string, cause error) error {
	if time.Sleep(retryPause); s.otherTablesFail(name) || s.otherSegmentsFail(name) {
		return fmt.Errorf("%w, and other files cannot be read either; check the disk and restart the node; if only this disk has failed for good, give the node an empty one", cause)
	}
	return nil
}

// otherTablesFail reports whether at least half of a sample of the tables beside a file cannot be read.
func (s *Store) otherTablesFail(name string) bool {
	const sample = 8
	names, err := s.disk.List(s.path(dataDir))
	tried, failed := 0, 0
	for _, other := range names {
		if path := s.disk.PathJoin(s.path(dataDir), other); path != name && strings.HasSuffix(path, ".sst") && tried < sample {
			if tried++; unreadable(s.readFirstBlock(path)) {
				failed++
			}
		}
	}
	return failed > 0 && 2*failed >= tried || unreadable(err)
}

// readFirstBlock asks the disk itself, since the page cache goes on answering while that fails.
func (s *Store) readFirstBlock(path string) error {
	file, err := s.disk.FS.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	bypassPageCache(file)
	if read, err := file.Read(alignedBuffer(blockBytes)[:blockBytes]); read == 0 {
		return err
	}
	return nil
}

// otherSegmentsFail reports whether the log has segments beside a file, and none of them can be read.
func (s *Store) otherSegmentsFail(name string) (failed bool) {
	numbers, err := s.log.segments()
	for _, number := range slices.Backward(numbers) {
		if path := s.log.path(number); path == name {
			continue
		} else if err := s.readFirstBlock(path); unreadable(err) {
			failed = true
		} else if err == nil {
			return false
		}
	}
	return failed || unreadable(err)
}
