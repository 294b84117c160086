package storage

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tarrow/holdfast/internal/storage/datadir"
	"github.com/tarrow/holdfast/internal/storage/osfs"
)

// Damage costs data, so a lost sector must be told from a disk that is failing for a while, as those of several nodes
// may at once. A lost sector fails every time, and nothing else does. So the very call that failed is made again, and never
// a larger step, which could meet another passing error. And a disk that has lately failed a call and then answered
// it is not believed at all: among thousands of calls that fail at random, some would fail every time.
const (
	readTries     = 5
	rereadPause   = 50 * time.Millisecond
	falterLingers = time.Minute
)

// lostSector is the error of a call that has failed every time, on a disk that is otherwise sound.
type lostSector struct{ error }

func (e lostSector) Unwrap() error { return e.error }

func isLost(err error) bool {
	_, is := errors.AsType[lostSector](err)
	return is
}

// reread makes one call that reads a file. If the call goes on saying that bytes are lost, it
// returns a lostSector, or else breaks the disk.
func (s *Store) reread(name string, call func() error) error {
	err := call()
	for tries := 1; unreadable(err); tries++ {
		time.Sleep(rereadPause)
		switch {
		case s.otherTablesFail(name) || s.otherSegmentsFail(name):
			return s.blameDisk(err, "other files cannot be read either")
		case tries == readTries && s.hasFaltered():
			return s.blameDisk(err, "other reads fail now and then")
		case tries == readTries:
			return lostSector{err}
		}
		err = s.secondTry(call)
	}
	return err
}

// secondTry repeats a call that has failed.
func (s *Store) secondTry(call func() error) error {
	err := call()
	if !unreadable(err) {
		s.falteredAt.Store(new(time.Now()))
	}
	return err
}

func (s *Store) hasFaltered() bool {
	at := s.falteredAt.Load()
	return at != nil && time.Since(*at) < falterLingers
}

func (s *Store) blameDisk(cause error, evidence string) error {
	return s.disk.breakWith(fmt.Errorf("%w, and %s; check the disk and restart the node; if only this disk has failed for good, give the node an empty one", cause, evidence))
}

// patientFile is a file whose reads go through reread.
type patientFile struct {
	vfs.File
	disk *disk
	name string
}

func (d *disk) openPatiently(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file := patientFile{disk: d, name: name}
	if err := d.reread(name, func() (err error) { file.File, err = d.FS.Open(name, options...); return err }); err != nil {
		return nil, err
	}
	return file, nil
}

func (f patientFile) Read(data []byte) (read int, err error) {
	err = f.disk.reread(f.name, func() (err error) {
		if read, err = f.File.Read(data); read > 0 && unreadable(err) {
			return nil // the next read meets it
		}
		return err
	})
	return read, err
}

func (f patientFile) ReadAt(data []byte, offset int64) (read int, err error) {
	err = f.disk.reread(f.name, func() (err error) { read, err = f.File.ReadAt(data, offset); return err })
	return read, err
}

// ReadWhatIsLeft reads a file at a start, up to its first lost sector, which may be that of its inode.
func (d *disk) ReadWhatIsLeft(name string) (content []byte, whole bool, err error) {
	if content, err = d.ReadFile(name); isLost(err) {
		return content, false, nil
	}
	return content, true, err
}

// otherTablesFail reports whether at least half of a sample of the tables beside a file cannot be read.
func (s *Store) otherTablesFail(name string) bool {
	const most = 8
	names, err := s.disk.List(s.Path(datadir.DataDir))
	tried, failed := 0, 0
	for _, other := range names {
		if path := s.disk.PathJoin(s.Path(datadir.DataDir), other); path != name && strings.HasSuffix(path, ".sst") && tried < most {
			if tried++; unreadable(s.sample(path)) {
				failed++
			}
		}
	}
	return failed > 0 && 2*failed >= tried || unreadable(err)
}

// sample returns the error of a first read of a file. It makes a second only to learn whether the disk falters.
func (s *Store) sample(path string) error {
	read := func() error { return s.readFirstBlock(path) }
	err := read()
	if unreadable(err) {
		_ = s.secondTry(read)
	}
	return err
}

// readFirstBlock asks the disk itself, since the page cache goes on answering while that fails.
func (s *Store) readFirstBlock(path string) error {
	file, err := s.disk.FS.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	osfs.BypassPageCache(file)
	if read, err := file.Read(osfs.AlignedBuffer(osfs.BlockBytes)[:osfs.BlockBytes]); read == 0 {
		return err
	}
	return nil
}

// otherSegmentsFail reports whether the log has segments beside a file, and none of them can be read.
func (s *Store) otherSegmentsFail(name string) (failed bool) {
	numbers, err := s.log.Segments()
	for _, number := range slices.Backward(numbers) {
		if path := s.log.Path(number); path == name {
			continue
		} else if err := s.sample(path); unreadable(err) {
			failed = true
		} else if err == nil {
			return false
		}
	}
	return failed || unreadable(err)
}
