package storage

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
)

const deletedKeys = 100_000

// withDeletedSlot returns a group in which all the keys of a slot have just been deleted, but for one.
func withDeletedSlot(t *testing.T) (g *Group, slots *cluster.SlotSet, measure func(func()) int64) {
	g, measure = countingGroup(t)
	recordOfSlotZero := func(i int) []byte { return append([]byte{keyspace.SpaceRecord, 0, 0}, field(i)...) }
	for i := range deletedKeys {
		g.Set(recordOfSlotZero(i), []byte("x"))
	}
	check(t, g.WriteBatch(at(1, 2), founders))
	for i := range deletedKeys {
		g.Delete(recordOfSlotZero(i))
	}
	g.Set(recordOfSlotZero(deletedKeys/2), []byte("survivor"))
	check(t, g.WriteBatch(at(1, 3), founders))
	slots = new(cluster.SlotSet)
	slots.Add(0, 0)
	return g, slots, measure
}

// Every replica packs a migration batch on its state machine, so its horizon must bound the work.
func TestASmallMigrationBatchPassesFewDeletedKeys(t *testing.T) {
	g, slots, measure := withDeletedSlot(t)
	journal, export := must(keyspace.OpenJournal(g, slots)), keyspace.Export{}
	for batches := 0; !export.Cursor.InJournal(); batches++ {
		export.Budget, export.Until = 4<<10, must(keyspace.Horizon(g.Fetcher().ScanSome, slots, 0, export.Cursor))
		if comparisons := measure(func() { check(t, export.Read(journal)) }); comparisons > deletedKeys/4 || batches > deletedKeys/500 {
			t.Fatalf("migration batch %d, of 4 KiB, took %d comparisons", batches, comparisons)
		}
	}
	if !bytes.Contains(export.Edits, []byte("survivor")) {
		t.Errorf("the migration batches hold %q", export.Edits)
	}
}

// That is every migration batch below the fifth level.
func TestAMigrationBatchWithNoHorizonPassesFewDeletedKeys(t *testing.T) {
	g, slots, measure := withDeletedSlot(t)
	journal, export := must(keyspace.OpenJournal(g, slots)), keyspace.Export{Budget: 4 << 10}
	var symptom error
	if comparisons := measure(func() { check(t, export.Read(journal)) }); comparisons > 20*deletedKeys {
		t.Errorf("the migration batch took %d comparisons", comparisons)
	} else if comparisons > deletedKeys {
		symptom = fmt.Errorf("a migration batch of 4 KiB took %d comparisons, and no budget counts them", comparisons)
	}
	knownbug.Expect(t, "S405", symptom)
}
