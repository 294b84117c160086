package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Changes may wait for their WriteBatch while the log goes through many segments and
// Pebble through many flushes.
func TestPowerLossKeepsTheEntriesOfBufferedChanges(t *testing.T) {
	const written, atLeast = 5, 400
	o, memory := newOptions(t), vfs.NewCrashableMem()
	o.FS = memory
	check(t, initEmpty(o, twoGroups))
	s, _ := open(t, o)
	g := s.Group(0)
	check(t, extend(s, 0, 2, written))
	check(t, applyUpTo(g, at(1, written)))
	// Only an append moves the log to a new segment, and only once that has been made ready
	// in the background. So the appends go on for as long as that takes.
	last := uint64(written)
	eventually(t, "the first segments are gone", func() bool {
		last++
		check(t, extend(s, 0, last, last))
		g.Set([]byte("key5"), entryData(1, last))
		g.Delete([]byte("key4"))
		if last%100 == 50 {
			must(contents(g)) // copies them to the overlay
			check(t, s.flush())
		}
		return last >= atLeast && must(s.log.Segments())[0] > 2
	})
	o.FS = memory.CrashClone(vfs.CrashCloneCfg{})
	check(t, s.Close())

	s, found := open(t, o)
	expectSuspect(t, found, false)
	expectData(t, s.Group(0), dataAt(written))
	if saved := found.Replicas[0]; saved.Applied != at(1, written) || saved.Prev.Index > written || lastIndex(saved) != last {
		t.Fatalf("the data is at %v, and the log runs from %v to %d", saved.Applied, saved.Prev, lastIndex(saved))
	}
}

func TestABatchIsDueAfterMuchWritingOrWhileASnapshotIsSent(t *testing.T) {
	o := initialized(t)
	o.Rows.Bytes = 8 * batchBytes
	s, _ := open(t, o)
	g := s.Group(0)
	expectDue := func(want bool, when string) {
		t.Helper()
		if g.BatchDue() != want {
			t.Fatalf("%s: due is %v", when, !want)
		}
	}
	value := make([]byte, batchBytes)
	for range 10 {
		g.Set([]byte("key"), value)
	}
	expectDue(false, "after overwriting one key")
	for i := range byte(3) {
		g.Set([]byte{'k', i}, value)
	}
	expectDue(true, "with half of the memory dirty")
	check(t, g.WriteBatch(at(1, 2), founders))
	expectDue(false, "after a WriteBatch")

	check(t, g.Scan([]byte("e"), []byte("f"), collect(new([]byte))))
	g.Set([]byte("key"), value)
	expectDue(false, "after writing where nothing scans")
	g.Set([]byte("expiry"), value)
	expectDue(true, "after writing where something scans")
	check(t, g.WriteBatch(at(1, 2), founders))

	g.NoteApplied(batchBytes)
	expectDue(false, "early in a segment")
	for index := uint64(2); s.log.Filled() < o.segmentBytes*7/8; index++ {
		check(t, extend(s, 0, index, index))
	}
	expectDue(true, "near the end of a segment")
	check(t, g.WriteBatch(at(1, 2), founders))
	expectDue(false, "after a WriteBatch")
	defer must(g.SnapshotStream()).Close()
	expectDue(true, "while a snapshot is sent")
}

// A short entry can make a large value, so the log does not bound the changes, and a large machine's memory hardly does.
func TestChangesAreBoundedHoweverMuchMemoryThereIs(t *testing.T) {
	o, value := initialized(t), make([]byte, 1<<20)
	o.Rows.Bytes = 1 << 40
	s, _ := open(t, o)
	if budget := s.dirtyBudget(); budget > s.disk.space.reserve/2 {
		t.Errorf("%d bytes may be dirty, which the disk's reserve does not cover", budget)
	}
	for i := 0; !s.Group(0).BatchDue(); i++ {
		if s.Group(0).Set(field(i), value); i*len(value) > maxBatchBytes {
			t.Fatal("no batch is due")
		}
	}
}
