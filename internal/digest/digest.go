// Package digest sums up a replica's stored records, so that copies can be compared, and
// their differences found, without moving them.
//
// A digest depends only on the keys and the values. It is cut into parts of about a
// megabyte, and each record decides by its own hash whether a part starts with it. So two
// copies are cut at the same keys wherever they agree, with no need to coordinate.
//
// The sum is sent between nodes, so changing it needs a new level. The package has no I/O,
// clock or goroutine, and imports nothing of Holdfast's.
package digest

import (
	"bytes"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
)

const (
	// partWeight is the mean weight of a part.
	partWeight = 1 << 20
	// recordWeight stands for the work of visiting a record, however small it is.
	recordWeight = 64
	// maxStartBytes keeps long keys out of the list of parts.
	maxStartBytes = 512
)

// Record is one stored key and its value.
type Record struct {
	Key   []byte `json:"key"`
	Value []byte `json:"value"`
}

// Weight is what it costs to read a record, in bytes.
func Weight(key, value []byte) int { return len(key) + len(value) + recordWeight }

// Part covers the records from its start up to the start of the next part.
type Part struct {
	Start []byte `json:"start"`
	Sum   uint64 `json:"sum"`
}

// Digest sums up records. The zero value is that of no records.
type Digest struct {
	// Sum adds up the hashes of all the records. A part's sum adds up those of its own.
	Sum     uint64 `json:"sum"`
	Records int64  `json:"records"`
	Bytes   int64  `json:"bytes"`
	// The first part has an empty start.
	Parts []Part `json:"parts,omitempty"`
}

// Add takes the next record in order of key, and keeps neither argument.
func (d *Digest) Add(key, value []byte) {
	hash := hashOf(key, value)
	switch {
	case len(d.Parts) == 0:
		d.Parts = append(d.Parts, Part{})
	case len(key) <= maxStartBytes && hash%partWeight < uint64(Weight(key, value)):
		d.Parts = append(d.Parts, Part{Start: bytes.Clone(key)})
	}
	d.Parts[len(d.Parts)-1].Sum += hash
	d.Sum, d.Records, d.Bytes = d.Sum+hash, d.Records+1, d.Bytes+int64(len(key)+len(value))
}

// Store is an ordered set of records.
type Store interface {
	Scan(start, end []byte, visit func(key, value []byte) bool) error
}

// Of sums up a whole store at once.
func Of(store Store) (d Digest, err error) {
	err = store.Scan(nil, nil, func(key, value []byte) bool {
		d.Add(key, value)
		return true
	})
	return d, err
}

func hashOf(key, value []byte) uint64 {
	var hashes [16]byte
	binary.BigEndian.PutUint64(hashes[:], xxhash.Sum64(key))
	binary.BigEndian.PutUint64(hashes[8:], xxhash.Sum64(value))
	return xxhash.Sum64(hashes[:])
}

// Range is the keys from Start, and before End. An empty End means no end.
type Range struct {
	Start []byte `json:"start,omitempty"`
	End   []byte `json:"end,omitempty"`
}

// Within returns the keys that are in both ranges, and reports whether there can be any.
func (r Range) Within(other Range) (both Range, any bool) {
	if bytes.Compare(other.Start, r.Start) > 0 {
		r.Start = other.Start
	}
	if len(r.End) == 0 || len(other.End) > 0 && bytes.Compare(other.End, r.End) < 0 {
		r.End = other.End
	}
	return r, len(r.End) == 0 || bytes.Compare(r.Start, r.End) < 0
}

// Differing returns, in order, ranges that hold every record in which the digests differ.
func Differing(digests []Digest) (ranges []Range) {
	starts := sharedStarts(digests)
	sums := make([][]uint64, len(digests))
	for i, d := range digests {
		sums[i] = d.sumsFrom(starts)
	}
	for place, start := range starts {
		for _, other := range sums {
			if other[place] != sums[0][place] {
				ranges = append(ranges, Range{Start: start})
				if place+1 < len(starts) {
					ranges[len(ranges)-1].End = starts[place+1]
				}
				break
			}
		}
	}
	return ranges
}

// sharedStarts lists the keys at which every digest starts a part.
func sharedStarts(digests []Digest) [][]byte {
	starts, counts := [][]byte{nil}, map[string]int{}
	for _, d := range digests {
		for _, part := range d.Parts {
			if counts[string(part.Start)]++; len(part.Start) > 0 && counts[string(part.Start)] == len(digests) {
				starts = append(starts, part.Start)
			}
		}
	}
	return starts
}

// sumsFrom returns the sum of the records from each start up to the next.
func (d Digest) sumsFrom(starts [][]byte) []uint64 {
	sums, place := make([]uint64, len(starts)), 0
	for _, part := range d.Parts {
		if place+1 < len(starts) && bytes.Equal(part.Start, starts[place+1]) {
			place++
		}
		sums[place] += part.Sum
	}
	return sums
}
