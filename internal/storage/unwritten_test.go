package storage

import (
	"errors"
	"io"
	"math/rand/v2"
	"testing"
)

// The group applies short entries that store twice the disk's size. Its leader has deleted all of that again.
func TestAGroupThatOverrunsItsDiskKeepsTheRoomToTakeASnapshot(t *testing.T) {
	s, _ := onSmallDisk(t)
	g, ended := s.Group(0), make(chan error, 1)
	go func() {
		var err error
		value, random := make([]byte, blobBytes), rand.NewChaCha8([32]byte{})
		for i := 0; i*blobBytes < 2*smallDiskBytes && err == nil; i++ {
			_, _ = random.Read(value)
			if g.Set(blobKey(i), value); g.BatchDue() {
				err = errors.Join(g.AwaitRoom(), g.WriteBatch(at(1, 2), founders))
			}
		}
		ended <- errors.Join(err, g.SetAside())
	}()
	eventually(t, "the disk is spent", func() bool {
		return freeBytes(s) < smallDiskBytes/8 && s.disk.space.below(stopApplying)
	})
	if s.sleep(10 * retryPause); s.disk.waiters.Load() > 0 {
		t.Fatalf("the disk has filled to its last %d bytes", freeBytes(s))
	}
	offered, stream := offeredStream(t, 0, 9, megabytes(1))
	var staged *Staged
	eventually(t, "an offer is taken", func() bool {
		must(stream.Seek(0, io.SeekStart))
		staged, _ = s.receiveSnapshot(stream, offered)
		return staged != nil
	})
	check(t, errors.Join(<-ended, g.Install(staged)))
}
