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

// Range is the keys from Start up to, but not including, End. A nil End is no bound.
type Range struct{ Start, End []byte }

func (r Range) covers(key []byte) bool {
	return bytes.Compare(r.Start, key) <= 0 && (r.End == nil || bytes.Compare(key, r.End) < 0)
}

func (r Range) empty() bool { return !r.covers(r.Start) }

// Within returns the part of a range that lies in another.
func (r Range) Within(other Range) Range {
	if bytes.Compare(r.Start, other.Start) < 0 {
		r.Start = other.Start
	}
	if r.End == nil || other.End != nil && bytes.Compare(other.End, r.End) < 0 {
		r.End = other.End
	}
	return r
}

type keyRanges []Range

func (all keyRanges) cover(key []byte) bool {
	return slices.ContainsFunc(all, func(r Range) bool { return r.covers(key) })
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
	d.latest = append(d.latest, Range{bytes.Clone(start), bytes.Clone(end)})
}

// spare reports whether a row is sure to have outlasted them all.
func (d *deletedRanges) spare(r row) bool {
	seen := r.count(rangesAt)
	return seen == d.count() || seen >= d.forgottenIn[SpaceOf(r.key())] && !d.since(max(seen, d.forgotten)).cover(r.key())
}

func (d *deletedRanges) noteWritten(count uint64) {
	for d.written = count; d.forgotten+keptRanges < count; d.latest = d.latest[1:] {
		d.forgotten++
		for space := range d.latest[0].Spaces {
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

// KeysOf returns all of a space.
func KeysOf(space byte) (keys Range) {
	if space > 0 {
		keys.Start = []byte{space}
	}
	if space < Spaces-1 {
		keys.End = []byte{space + 1}
	}
	return keys
}

func (r Range) spaceBounds() (first, last byte) {
	if last = SpaceOf(r.End); r.End == nil || len(r.End) == 1 && last > 0 {
		last--
	}
	return SpaceOf(r.Start), last
}

// Spaces visits those that the range touches.
func (r Range) Spaces(yield func(space byte) bool) {
	first, last := r.spaceBounds()
	for space := int(first); space <= int(last) && yield(byte(space)); {
		space++
	}
}
