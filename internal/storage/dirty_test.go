package storage

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

func TestManyGroupsKeepToTheBudgetOfDirtyRows(t *testing.T) {
	const valueBytes = 1 << 20
	s, _ := storePayee(t)
	s.rows.SetLimit(4 * valueBytes)
	for range maxWriters { // as if Pebble were slow to take the batches that are written behind
		s.writers <- struct{}{}
		time.AfterFunc(time.Second, func() { <-s.writers })
	}
	for id := range cluster.GroupID(12) {
		g := s.Group(id)
		g.Set([]byte("large"), make([]byte, valueBytes))
		check(t, g.WriteBehind(at(1, 2), founders))
		defer g.awaitWrite()
		if dirty := s.rows.Dirty(); dirty > s.dirtyBudget() {
			t.Fatalf("%d bytes are dirty after a batch of group %d, and the budget is %d", dirty, id, s.dirtyBudget())
		}
	}
}
