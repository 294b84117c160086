package storage

import (
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tarrow/holdfast/internal/storage/faultfs"
)

// withSlowFlush returns a store whose flush has begun, and cannot end before finish is called.
func withSlowFlush(t *testing.T) (s *Store, finish func()) {
	o, disk := initialized(t), faultfs.New()
	o.FS, o.CacheBytes = disk, 8<<20
	s, _ = open(t, o)
	check(t, applyUpTo(s.Group(0), at(1, 2)))
	disk.Stall(true)
	t.Cleanup(func() { disk.Stall(false) })
	flushed := must(s.db.AsyncFlush())
	eventually(t, "the flush begins", func() bool { return s.pressure.flush.Load() != nil })
	return s, func() {
		disk.Stall(false)
		<-flushed
	}
}

func TestTheBulkRateFallsAsWritesGatherBehindAFlush(t *testing.T) {
	s, finish := withSlowFlush(t)
	quarter := int(s.tableOptions.MemTableSize / 4)
	if s.Group(1).NoteApplied(quarter); s.BulkRate() != 0 {
		t.Fatalf("behind a quarter of a write buffer, the rate is %.0f", s.BulkRate())
	}
	last := float64(firstBulkRate)
	for range 4 {
		s.Group(1).NoteApplied(quarter)
		if rate := s.BulkRate(); rate == 0 || rate >= last {
			t.Fatalf("the rate went from %.0f to %.0f", last, rate)
		}
		last = s.BulkRate()
	}
	if s.Group(1).NoteApplied(quarter); s.BulkRate() != leastBulkRate {
		t.Errorf("the rate ended at %.0f", s.BulkRate())
	}
	finish()
	eventually(t, "the limit is lifted", func() bool { return s.BulkRate() == 0 })
}

func TestTheBulkRateFallsAsCompactionsFallBehind(t *testing.T) {
	s, _ := open(t, initialized(t))
	s.compactions.released.Store(false)
	for index := range uint64(easySublevels + 4) {
		if index == easySublevels/2 && s.BulkRate() != 0 {
			t.Fatalf("after %d flushes the rate is %.0f", index, s.BulkRate())
		}
		check(t, applyUpTo(s.Group(0), at(1, index+2)))
		check(t, s.flush())
	}
	eventually(t, "there is a limit", func() bool { return s.BulkRate() > 0 })
	s.compactions.release()
	eventually(t, "the limit is lifted", func() bool { return s.BulkRate() == 0 })
}

// S100: each of those flushes took a write buffer, and Pebble stopped all writes with the buffers nearly empty.
func TestFlushesThatWaitForASlowOneStopNoWrites(t *testing.T) {
	s, finish := withSlowFlush(t)
	var flushing errgroup.Group
	written := make(chan error, 1)
	go func() {
		var err error
		for index := uint64(3); index < 40 && err == nil; index++ {
			flushing.Go(func() error { return s.use(s.flush) })
			time.Sleep(time.Millisecond)
			s.Group(0).Set(fmt.Append(nil, index), nil)
			err = s.Group(0).WriteBatch(at(1, index), founders)
		}
		written <- err
	}()
	select {
	case err := <-written:
		check(t, err)
	case <-time.After(20 * time.Second):
		t.Fatal("small writes waited for the flush")
	}
	finish()
	check(t, flushing.Wait())
}
