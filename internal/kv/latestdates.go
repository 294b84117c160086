package kv

import (
	"slices"

	"github.com/cespare/xxhash/v2"
)

// latestDates proves that an ID has no row without asking the store. IDs are hashed
// into cells, and each cell is kept above the date of every stored ID in it. An
// ID dated at or after its cell therefore is not stored. Any other may be, and
// the store decides; so the cells affect speed, and never a reply.
type latestDates struct {
	cells         []int64 // a power of two of them
	added, misses int     // in this round
}

// The cells double whenever a round of new IDs sent too many to the store.
const (
	roundLength = 256
	roundMisses = 8
	maxCells    = 1 << 14
)

// newLatestDates needs a date after that of every stored ID.
func newLatestDates(end int64) latestDates { return latestDates{cells: []int64{end}} }

func (d *latestDates) cell(id ID) *int64 {
	return &d.cells[xxhash.Sum64(id[:])&uint64(len(d.cells)-1)]
}

func (d *latestDates) mayHold(id ID) bool { return id.date() < *d.cell(id) }

func (d *latestDates) noteMiss() { d.misses++ }

func (d *latestDates) add(id ID) {
	cell := d.cell(id)
	*cell = max(*cell, id.date()+1)
	if d.added++; d.added < roundLength {
		return
	}
	if d.misses > roundMisses && len(d.cells) < maxCells {
		// An ID of cell i moves to i or to i+len, and both inherit i's date.
		d.cells = slices.Repeat(d.cells, 2)
	}
	d.added, d.misses = 0, 0
}
