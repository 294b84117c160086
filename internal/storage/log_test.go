package storage

import (
	"bytes"
	"errors"
	"os"
	"runtime"
	"slices"
	"syscall"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/storage/faultfs"
)

func TestStuckGroupDoesNotPinTheLog(t *testing.T) {
	o := initialized(t)
	s, _ := open(t, o)
	stuck := writeOf(1, at(1, 1), 7, 3)
	check(t, s.Append([]replica.Write{stuck}))
	index := uint64(2)
	for ; !s.Has("log/0000000008.log"); index++ {
		check(t, errors.Join(extend(s, 0, index, index), applyUpTo(s.Group(0), at(1, index))))
	}
	check(t, s.Close())
	if segments := files(o, "log/*"); len(segments) > 2 {
		t.Fatalf("the log is %v", segments)
	}
	found := inspect(t, o)
	if busy := found.Replicas[0]; busy.Prev.Index < 2 || busy.Prev.Index > busy.Applied.Index || lastIndex(busy) != index-1 {
		t.Errorf("the busy group has entries %d to %d, and data at %d", busy.Prev.Index+1, lastIndex(busy), busy.Applied.Index)
	}
	if idle := found.Replicas[1]; idle.VoteState != stuck.VoteState || len(idle.Entries) != 3 {
		t.Errorf("the stuck group has %+v", idle)
	}
}

func TestACheckpointMakesNoCopyOfALongBacklog(t *testing.T) {
	const backlogBytes = 16 << 20 // eight times what the log buffers
	o := initialized(t)
	s, _ := open(t, o)
	backlog := writeOf(1, at(1, 1), 1, 500)
	for i, entry := range backlog.Entries {
		entry.Data = bytes.Repeat([]byte{byte(i)}, backlogBytes/len(backlog.Entries))
	}
	check(t, s.Append([]replica.Write{backlog}))
	eventually(t, "the next segment is open", func() bool {
		_, open := s.log.NextSegment()
		return open
	})
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	check(t, extend(s, 0, 2, 2))
	runtime.ReadMemStats(&after)
	if allocated := after.TotalAlloc - before.TotalAlloc; allocated > backlogBytes/2 {
		t.Errorf("a checkpoint of %d bytes allocated %d", backlogBytes, allocated)
	}
	check(t, s.Close())
	check(t, os.Remove(files(o, "log/*")[0])) // which leaves only the checkpoint
	found := inspect(t, o)
	sameData := func(a, b *raftpb.Entry) bool { return bytes.Equal(a.Data, b.Data) }
	if got := found.Replicas[1].Entries; found.Doubt != "" || !slices.EqualFunc(got, backlog.Entries, sameData) {
		t.Errorf("%d entries came back, not all as written, or with the doubt %q", len(got), found.Doubt)
	}
}

func TestFullDiskWaitsAndLosesNothing(t *testing.T) {
	o, disk := initialized(t), faultfs.New()
	o.FS = disk
	s, _ := open(t, o)
	check(t, errors.Join(extend(s, 0, 2, 5), applyUpTo(s.Group(0), at(1, 5))))
	disk.SetFull(true)
	done := make(chan error)
	go func() { done <- extend(s, 0, 6, 9) }()
	go func() { done <- s.flush() }()
	eventually(t, "both writers wait", func() bool { return s.log.Busy() && s.disk.waiters.Load() >= 2 && s.Full() })
	disk.SetFull(false)
	check(t, errors.Join(<-done, <-done))
	eventually(t, "the disk is not full", func() bool { return !s.Full() })

	disk.SetFull(true)
	eventually(t, "the lack of space is seen before any write", s.Full)
	go func() { done <- extend(s, 0, 10, 10) }()
	eventually(t, "the log waits", func() bool { return s.log.Busy() && s.disk.waiters.Load() >= 1 })
	check(t, s.Close())
	if err := <-done; !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("an Append ended by Close gave %v", err)
	}
	disk.SetFull(false)
	if found := inspect(t, o); found.Doubt != "" || found.Replicas[0].Applied != at(1, 5) || lastIndex(found.Replicas[0]) != 9 {
		t.Fatalf("found %+v", found)
	}
}

func TestFailedSyncIsFinal(t *testing.T) {
	for name, provoke := range map[string]func(*Store) error{
		"in the log": func(s *Store) error { return extend(s, 0, 6, 6) },
		"in a flush": (*Store).flush,
	} {
		t.Run(name, func(t *testing.T) {
			o, disk := initialized(t), faultfs.New()
			o.FS = disk
			s, _ := open(t, o)
			check(t, errors.Join(extend(s, 0, 2, 5), applyUpTo(s.Group(0), at(1, 5))))
			disk.FailNextSync()
			for _, err := range []error{provoke(s), <-s.Failed(), extend(s, 0, 6, 6), applyUpTo(s.Group(0), at(1, 6))} {
				if !errors.Is(err, syscall.EIO) {
					t.Fatalf("got %v", err)
				}
			}
			check(t, s.Close())
			if found := inspect(t, o); found.Doubt != "" || lastIndex(found.Replicas[0]) != 5 {
				t.Fatalf("found %+v", found)
			}
		})
	}
}
