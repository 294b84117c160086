package storage

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/storage/datadir"
)

const archivedEntryBytes = 100 << 10

func archivedData(group cluster.GroupID, index uint64) []byte {
	return bytes.Repeat([]byte{byte(group), byte(index)}, archivedEntryBytes/2)
}

// addToArchive adds the entries from first to last, three at a time.
func addToArchive(s *Store, group cluster.GroupID, first, last uint64) {
	for first <= last {
		prev := at(1, first-1)
		var entries []*raftpb.Entry
		for ; first <= last && len(entries) < 3; first++ {
			entries = append(entries, &raftpb.Entry{Term: new(uint64(1)), Index: new(first), Data: archivedData(group, first)})
		}
		s.Archive().Add(group, prev, entries)
	}
}

// expectArchived reads on from an index as a leader would, and checks every entry and where they end.
func expectArchived(t *testing.T, s *Store, group cluster.GroupID, after, last uint64) {
	t.Helper()
	for {
		prev, entries := s.Archive().Read(group, after)
		if len(entries) == 0 {
			break
		}
		if prev != at(1, after) {
			t.Fatalf("the entries after %d follow %v", after, prev)
		}
		for _, e := range entries {
			if after++; e.GetIndex() != after || !bytes.Equal(e.Data, archivedData(group, after)) {
				t.Fatalf("entry %d of group %d came back as a different one, of index %d", after, group, e.GetIndex())
			}
		}
	}
	if after != last {
		t.Fatalf("the entries of group %d end at %d, want %d", group, after, last)
	}
}

func TestTheArchiveOutlastsARestart(t *testing.T) {
	o := initialized(t)
	s, _ := open(t, o)
	addToArchive(s, 0, 11, 50)
	addToArchive(s, 1, 11, 15)
	check(t, s.Close())

	s, _ = open(t, o)
	addToArchive(s, 0, 30, 60) // a restarted replica may archive entries a second time
	for after := uint64(10); after <= 60; after++ {
		expectArchived(t, s, 0, after, 60)
	}
	expectArchived(t, s, 0, 9, 9)
	expectArchived(t, s, 1, 10, 15)

	s.Archive().Forget(0)
	s.Archive().Forget(1)
	if left := must(os.ReadDir(filepath.Join(o.Dir, datadir.ArchiveDir))); len(left) > 0 || s.Stats().ArchiveBytes != 0 {
		t.Fatalf("%d files and %d bytes are left", len(left), s.Stats().ArchiveBytes)
	}
}

func TestTheArchiveNeverReadsAcrossAGapOrDamage(t *testing.T) {
	s, _ := open(t, initialized(t))
	addToArchive(s, 0, 11, 16)
	addToArchive(s, 0, 20, 25)
	expectArchived(t, s, 0, 10, 16)
	expectArchived(t, s, 0, 17, 17)
	expectArchived(t, s, 0, 19, 25)

	editFile(t, s.Archive().Path(0, 19), func(content []byte) []byte {
		content[len(content)-1] ^= 1
		return content
	})
	expectArchived(t, s, 0, 19, 22)

	// Another group's file is not this one's, whatever it is called.
	addToArchive(s, 1, 11, 13)
	check(t, os.Rename(s.Archive().Path(1, 10), s.Archive().Path(0, 10)))
	expectArchived(t, s, 0, 10, 10)
}

func TestABusyGroupGetsTheArchiveThatAnIdleOneLeaves(t *testing.T) {
	o := initialized(t)
	o.ArchiveBytes = 50 * archivedEntryBytes
	s, _ := open(t, o)
	addToArchive(s, 1, 2, 4)
	addToArchive(s, 0, 2, 200)
	if held := s.Stats().ArchiveBytes; int64(held) > o.ArchiveBytes {
		t.Fatalf("the archive holds %d bytes, and its budget is %d", held, o.ArchiveBytes)
	}
	expectArchived(t, s, 1, 1, 4)
	expectArchived(t, s, 0, 165, 200)
	expectArchived(t, s, 0, 1, 1)
}
