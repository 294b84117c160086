package rows

import (
	"bytes"
	"slices"
)

// A table has no order, so a range delete cannot find its rows. It is noted instead, and each row is
// held against the ranges that are newer than itself when it is next used.

// keptRanges is how many range deletes are remembered after they are written. A row that has not
// been used since an older one of its space is no longer believed.
const keptRanges = 256

// keyRange has no upper bound if end is nil.
type keyRange struct{ start, end []byte }

type keyRanges []keyRange

func (all keyRanges) cover(key []byte) bool {
	return slices.ContainsFunc(all, func(r keyRange) bool {
		return bytes.Compare(r.start, key) <= 0 && (r.end == nil || bytes.Compare(key, r.end) < 0)
	})
}

// within returns the part of a range that lies in some spaces.
func (r keyRange) within(spaces SpaceRange) (_ keyRange, any bool) {
	if SpaceOf(r.start) < spaces.First {
		r.start = []byte{spaces.First}
	}
	if end := []byte{spaces.Last + 1}; spaces.Last < Spaces-1 && (r.end == nil || bytes.Compare(end, r.end) < 0) {
		r.end = end
	}
	return r, r.end == nil || bytes.Compare(r.start, r.end) < 0
}

// deletedRanges are a table's latest range deletes. A copy stays valid while the original changes.
type deletedRanges struct {
	latest keyRanges
	// forgotten counts those before latest, and written those that the store has.
	forgotten, written uint64
	// forgottenIn counts up to the last forgotten one that touched each space.
	forgottenIn [Spaces]uint64
}

func (d *deletedRanges) count() uint64 { return d.forgotten + uint64(len(d.latest)) }

func (d *deletedRanges) since(count uint64) keyRanges { return d.latest[count-d.forgotten:] }

func (d *deletedRanges) add(start, end []byte) {
	d.latest = append(d.latest, keyRange{bytes.Clone(start), bytes.Clone(end)})
}

// spare reports whether a row is sure to have outlasted them all.
func (d *deletedRanges) spare(r row) bool {
	seen := r.count(rangesAt)
	return seen == d.count() || seen >= d.forgottenIn[SpaceOf(r.key())] && !d.since(max(seen, d.forgotten)).cover(r.key())
}

func (d *deletedRanges) noteWritten(count uint64) {
	for d.written = count; d.forgotten+keptRanges < count; d.latest = d.latest[1:] {
		d.forgotten++
		for space := range SpacesOf(d.latest[0].start, d.latest[0].end).All {
			d.forgottenIn[space] = d.forgotten
		}
	}
}

// Spaces is the number of spaces. A key's space is its first byte.
const Spaces = 256

// SpaceOf returns a key's space.
func SpaceOf(key []byte) byte {
	if len(key) == 0 {
		return 0
	}
	return key[0]
}

// SpaceRange includes both its ends.
type SpaceRange struct{ First, Last byte }

// All visits each space.
func (r SpaceRange) All(yield func(space byte) bool) {
	for space := int(r.First); space <= int(r.Last) && yield(byte(space)); {
		space++
	}
}

// SpacesOf returns the spaces that a range of keys touches. A nil end is no bound.
func SpacesOf(start, end []byte) SpaceRange {
	last := SpaceOf(end)
	if end == nil || len(end) == 1 && last > 0 {
		last--
	}
	return SpaceRange{SpaceOf(start), last}
}
