package storage

import (
	"fmt"
	"testing"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
)

// Every replica packs a parcel on its state machine, so the parcel's size must bound the work.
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
	check(t, g.WriteBatch(at(1, 3), founders))
	slots := new(cluster.SlotSet)
	slots.Add(0, 0)
	journal, export := must(keyspace.OpenJournal(g, slots)), keyspace.Export{Budget: 4 << 10}
	var symptom error
	if comparisons := measure(func() { check(t, export.Read(journal)) }); comparisons > 20*keys {
		t.Errorf("the parcel took %d comparisons", comparisons)
	} else if comparisons > keys {
		symptom = fmt.Errorf("a parcel of 4 KiB took %d comparisons, and no budget counts them", comparisons)
	}
	knownbug.Expect(t, "S405", symptom)
}
