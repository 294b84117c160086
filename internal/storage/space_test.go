package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/storage/faultfs"
	"github.com/tarrow/holdfast/internal/transfer"
)

const (
	smallDiskBytes = 32 << 20
	blobBytes      = 10_000
)

func onSmallDisk(t *testing.T) (*Store, Options) {
	o, disk := newOptions(t), faultfs.New()
	disk.SetCapacity(o.Dir, smallDiskBytes)
	o.FS, o.ScrubBytesPerSecond = disk, 1<<30
	check(t, initEmpty(o, twoGroups))
	s, _ := open(t, o)
	return s, o
}

func blobKey(i int) []byte { return fmt.Appendf(nil, "%08x", uint32(i)*2654435761) }

// fillBlobs writes values that do not compress, in no order of key, until there are
// enough of them.
func fillBlobs(t *testing.T, g *Group, index uint64, enough func(count int) bool) (count int) {
	value, random := make([]byte, blobBytes), rand.NewChaCha8([32]byte{})
	for ; !enough(count); count++ {
		_, _ = random.Read(value)
		g.Set(blobKey(count), value)
		check(t, g.WriteBatch(at(1, index), founders))
	}
	check(t, g.store.flush())
	return count
}

func megabytes(wanted int) func(int) bool {
	return func(count int) bool { return count*blobBytes >= wanted<<20 }
}

func freeBytes(s *Store) int { return int(s.Stats().FreeBytes) }

func TestDeletingFreesAFullDisk(t *testing.T) {
	for name, remove := range map[string]func(g *Group, count int){
		"single keys": func(g *Group, count int) {
			for i := range count / 2 {
				g.Delete(blobKey(i))
			}
		},
		"a range": func(g *Group, _ int) { g.DeleteRange([]byte("0"), []byte("8")) },
		"values that shrink": func(g *Group, count int) {
			for i := range count / 2 {
				g.Set(blobKey(i), nil)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, _ := onSmallDisk(t)
			g := s.Group(0)
			// The disk may be full only until Pebble has worked off its backlog.
			count := fillBlobs(t, g, 2, func(count int) bool {
				nearlyFull := count*blobBytes > smallDiskBytes*2/3
				eventually(t, "the backlog is gone", func() bool { return nearlyFull || !s.Full() })
				return nearlyFull && s.Full()
			})
			remove(g, count)
			check(t, g.WriteBatch(at(1, 3), founders))
			eventually(t, "a third of the disk is free", func() bool { return freeBytes(s) > smallDiskBytes/3 && !s.Full() })
		})
	}
}

// offeredStream returns what a peer with so much data would offer and send.
func offeredStream(t *testing.T, group cluster.GroupID, index uint64, enough func(int) bool) (transfer.Offer, *bytes.Reader) {
	peer, _ := open(t, initialized(t))
	fillBlobs(t, peer.Group(group), index, enough)
	source := must(peer.Group(group).SnapshotStream())
	defer source.Close()
	var stream bytes.Buffer
	check(t, source.writeTo(&stream, func(uint64) bool { return true }))
	return transfer.Offer{Bytes: source.bytes, Founding: peer.Founding()}, bytes.NewReader(stream.Bytes())
}

func TestASnapshotThatCannotFitIsRefusedWhenOffered(t *testing.T) {
	s, _ := onSmallDisk(t)
	fillBlobs(t, s.Group(0), 2, megabytes(18))
	fillBlobs(t, s.Group(1), 2, megabytes(1))
	offered, stream := offeredStream(t, 1, 9, megabytes(14))
	_, err := s.receiveSnapshot(stream, offered)
	if read := stream.Size() - int64(stream.Len()); !errors.Is(err, errNoRoom) || read > 60<<10 {
		t.Fatalf("got %v, after %d bytes", err, read)
	}
	if !s.Group(1).Usable() {
		t.Fatal("data was given up for a snapshot that would still not fit")
	}
}

func TestSnapshotsThatArriveTogetherMustFitTogether(t *testing.T) {
	s, _ := onSmallDisk(t)
	first := must(s.Group(0).makeRoom(15<<20, 9))
	if _, err := s.Group(1).makeRoom(15<<20, 9); !errors.Is(err, errNoRoom) {
		t.Fatalf("got %v", err)
	}
	first.release(15 << 20)
	must(s.Group(1).makeRoom(15<<20, 9))
}

func TestADiskOverHalfFullCanRebuild(t *testing.T) {
	for name, spoil := range map[string]func(*testing.T, *Store, Options) *Store{
		"a damaged table": func(t *testing.T, s *Store, o Options) *Store {
			s.Group(0).condemn(ErrDamaged)
			return s
		},
		"a damaged manifest": func(t *testing.T, s *Store, o Options) *Store {
			check(t, s.Close())
			for _, path := range files(o, "data/MANIFEST*") {
				editFile(t, path, func(b []byte) []byte { b[10] ^= 1; return b })
			}
			s, _ = open(t, o)
			return s
		},
		// The first offer of newer data is refused, and the old data gives way to the next.
		"data that is out of date": func(t *testing.T, s *Store, _ Options) *Store {
			if _, err := s.Group(0).makeRoom(18<<20, 2); err == nil || !s.Group(0).Usable() {
				t.Fatal("data gave way to a snapshot that is no newer")
			}
			return s
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, o := onSmallDisk(t)
			count := fillBlobs(t, s.Group(0), 2, megabytes(18))
			s = spoil(t, s, o)
			offered, stream := offeredStream(t, 0, 9, megabytes(18))
			var staged *Staged
			eventually(t, "an offer is taken", func() bool { // Pebble deletes files in the background
				check(t, s.Group(0).SetAside())
				must(stream.Seek(0, io.SeekStart))
				staged, _ = s.receiveSnapshot(stream, offered)
				return staged != nil
			})
			check(t, s.Group(0).Install(staged))
			if found := len(must(contents(s.Group(0)))); found != count {
				t.Fatalf("found %d keys of %d", found, count)
			}
		})
	}
}

func TestAnEmptyDirectoryTakesOneFoundingForGood(t *testing.T) {
	o := newOptions(t)
	s, _ := open(t, o)
	offered, stream := offeredStream(t, 0, 9, megabytes(0))
	must(s.receiveSnapshot(stream, offered)).Discard()
	check(t, s.Close())
	s, _ = open(t, o)
	offered, stream = offeredStream(t, 1, 9, megabytes(0))
	offered.Founding = cluster.FoundingFrom([32]byte{7})
	if _, err := s.receiveSnapshot(stream, offered); err == nil || !strings.Contains(err.Error(), "backup 07000000") {
		t.Fatalf("got %v", err)
	}
}

func TestAStoreThatCannotWriteSaysSoInsteadOfWaitingToOpen(t *testing.T) {
	o, disk := initialized(t), faultfs.New()
	o.FS = disk
	s, _ := open(t, o)
	check(t, errors.Join(extend(s, 0, 2, 5), s.Close()))
	for name, fill := range map[string]func(){
		"no file can be made": func() { disk.SetFull(true) },
		"no file can grow":    func() { disk.SetCapacity(o.Dir, 1000) },
	} {
		fill()
		if _, _, err := Open(o); !errors.Is(err, ErrNoSpaceToOpen) {
			t.Fatalf("when %s, got %v", name, err)
		}
		disk.SetFull(false)
		disk.SetCapacity(o.Dir, 0)
		if found := inspect(t, o); found.Doubt != "" || found.Replicas[0].DataLost || lastIndex(found.Replicas[0]) != 5 {
			t.Fatalf("after %s, found %+v", name, found)
		}
	}
}

// overQuota reports free space that it will not give.
type overQuota struct{ *faultfs.FS }

func (overQuota) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 1 << 40, TotalBytes: 1 << 40}, nil
}

// Pebble's attempt is left behind, so this runs in a process of its own.
func TestAStoreThatRunsOutOfSpaceWhileItOpensSaysSo(t *testing.T) {
	const inChild = "HOLDFAST_TEST_CHILD"
	if os.Getenv(inChild) == "" {
		child := exec.Command(os.Args[0], "-test.timeout=1m", "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), inChild+"=1")
		if output, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, output)
		}
		return
	}
	o, disk := initialized(t), faultfs.New()
	disk.SetCapacity(o.Dir, 1)
	o.FS = overQuota{disk}
	if _, _, err := Open(o); !errors.Is(err, ErrNoSpaceToOpen) {
		t.Fatalf("got %v", err)
	}
}

func TestGroupsThatHaveShrunkGiveWayIfTogetherTheyMakeRoom(t *testing.T) {
	s, _ := onSmallDisk(t)
	fillBlobs(t, s.Group(0), 2, megabytes(3))
	fillBlobs(t, s.Group(1), 2, megabytes(3))
	check(t, s.db.Compact(t.Context(), keysOf(0).Start, keysOf(1).End, false))
	eventually(t, "the old tables are gone", func() bool { return s.disk.space.backlog.Load() < 1<<19 && s.Stats().DataBytes < 7<<20 })
	s.disk.space.measure()
	// Another program leaves the disk 4 MiB short.
	taken := make([]byte, s.disk.space.above(stopSnapshots)+4<<20)
	check(t, os.WriteFile(s.Path("taken"), taken, 0o600))
	if _, err := s.Group(0).makeRoom(1000, 9); err == nil || !s.Group(0).Usable() {
		t.Fatal("data gave way although that would not make room")
	}
	if _, err := s.Group(1).makeRoom(1000, 9); err == nil || s.Group(1).Usable() {
		t.Fatal("data did not give way")
	}
}

func TestALogThatHasSwollenShrinksWhenSpaceIsShort(t *testing.T) {
	s, _ := onSmallDisk(t)
	burst := &raftpb.Entry{Term: new(uint64(1)), Index: new(uint64(2)), Data: make([]byte, smallDiskBytes*7/8)}
	check(t, s.Append([]replica.Write{{Prev: at(1, 1), Entries: []*raftpb.Entry{burst}}}))
	eventually(t, "the disk is full", s.Full)
	check(t, s.Group(0).WriteBatch(at(1, 2), founders))
	eventually(t, "the space is back", func() bool { return freeBytes(s) > smallDiskBytes*3/4 })
}
