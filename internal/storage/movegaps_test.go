package storage

import (
	"bytes"
	"testing"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
)

// Every replica packs a parcel on its state machine, so its horizon must bound the work.
func TestASmallParcelPassesFewDeletedKeys(t *testing.T) {
	const keys = 100_000
	g, measure := countingGroup(t)
	recordOfSlotZero := func(i int) []byte { return append([]byte{keyspace.SpaceRecord, 0, 0}, field(i)...) }
	for i := range keys {
		g.Set(recordOfSlotZero(i), []byte("x"))
	}
	check(t, g.WriteBatch(at(1, 2), founders))
	for i := range keys {
		g.Delete(recordOfSlotZero(i))
	}
	g.Set(recordOfSlotZero(keys/2), []byte("survivor"))
	check(t, g.WriteBatch(at(1, 3), founders))
	slots := new(cluster.SlotSet)
	slots.Add(0, 0)
	journal, export := must(keyspace.OpenJournal(g, slots)), keyspace.Export{}
	for parcels := 0; !export.Cursor.InJournal(); parcels++ {
		export.Budget, export.Until = 4<<10, must(keyspace.Horizon(g.Fetcher().ScanSome, slots, 0, export.Cursor))
		if comparisons := measure(func() { check(t, export.Read(journal)) }); comparisons > keys/4 || parcels > keys/500 {
			t.Fatalf("parcel %d, of 4 KiB, took %d comparisons", parcels, comparisons)
		}
	}
	if !bytes.Contains(export.Edits, []byte("survivor")) {
		t.Errorf("the parcels hold %q", export.Edits)
	}
}
