package storage

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// writeBacks records how much of each file of the archive the system was told to write.
type writeBacks struct {
	vfs.FS
	upTo map[string]int64
}

type writtenBackFile struct {
	vfs.File
	note func(length int64)
}

func (w writeBacks) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := w.FS.OpenReadWrite(name, category, options...)
	if err != nil || !strings.HasSuffix(name, ".entries") {
		return file, err
	}
	return writtenBackFile{file, func(length int64) { w.upTo[name] = length }}, nil
}

func (f writtenBackFile) SyncTo(length int64) (full bool, err error) {
	f.note(length)
	return f.File.SyncTo(length)
}

// S102: left in the page cache, the archive reached the disk in bursts that held up the log for seconds.
func TestTheArchiveGoesToTheDiskAsItIsWritten(t *testing.T) {
	o, disk := initialized(t), writeBacks{vfs.Default, map[string]int64{}}
	o.FS = disk
	s, _ := open(t, o)
	for index := uint64(2); index <= 100; index++ {
		addToArchive(s, 0, index, index)
		left := s.archive.Bytes()
		for _, length := range disk.upTo {
			left -= length
		}
		if left >= writeBackBytes {
			t.Fatalf("after entry %d, %d bytes are left for the system to write when it likes", index, left)
		}
	}
	expectArchived(t, s, 0, 1, 100)
}
