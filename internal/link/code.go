package link

import (
	"slices"

	"github.com/klauspost/reedsolomon"
)

// erasureCode is a Reed-Solomon code over the bytes of a block. They are written out in rows as wide as a
// repair, and each column is coded by itself. No packet is wider than a row, so a lost one takes at most
// one byte from each column, and packets of mixed sizes need no padding.
//
// The matrix is Cauchy's, in which a repair does not depend on how many others are made.
type erasureCode map[[2]int]reedsolomon.Encoder

// The work of decoding grows with the cube of the rows.
const (
	maxRows    = 16
	maxRepairs = 40
)

func rowsOf(size, width int) int { return (size + width - 1) / width }

func (c erasureCode) encoder(rows, repairs int) reedsolomon.Encoder {
	shape := [2]int{rows, repairs}
	if c[shape] == nil {
		c[shape] = must(reedsolomon.New(rows, repairs,
			reedsolomon.WithCauchyMatrix(), reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false)))
	}
	return c[shape]
}

// repairs returns the first count repairs of a block. They are made in its spare capacity, if that is enough.
func (c erasureCode) repairs(block []byte, width, count int) [][]byte {
	rows := rowsOf(len(block), width)
	shards := slices.Collect(slices.Chunk(pad(block, (rows+count)*width), width))
	return must(shards[rows:], c.encoder(rows, count).Encode(shards))
}

// restore fills the gaps in a table of whole rows, and reports whether the repairs were enough for that.
// There are maxRepairs of them, of which those that have not arrived are nil.
func (c erasureCode) restore(table []byte, width int, gaps []stretch, repairs [][]byte) bool {
	held := 0
	for _, repair := range repairs {
		held += min(1, len(repair))
	}
	bands := bandsOf(gaps, width)
	if slices.ContainsFunc(bands, func(b band) bool { return len(b.lostRows) > held }) {
		return false
	}
	rows := len(table) / width
	whole := slices.Concat(slices.Collect(slices.Chunk(table, width)), repairs)
	shards := make([][]byte, len(whole))
	for _, b := range bands {
		for i, shard := range whole {
			if shard != nil {
				shards[i] = shard[b.from:b.to:b.to]
			}
		}
		for _, row := range b.lostRows {
			shards[row] = shards[row][:0] // the library fills an empty shard in place
		}
		if c.encoder(rows, maxRepairs).ReconstructData(shards) != nil {
			return false
		}
	}
	return true
}

// band is a run of columns that have lost the same rows.
type band struct {
	from, to int
	lostRows []int
}

func bandsOf(gaps []stretch, width int) (bands []band) {
	edges := []int{0, width}
	for _, gap := range gaps {
		edges = append(edges, int(gap.from)%width, int(gap.to)%width)
	}
	slices.Sort(edges)
	edges = slices.Compact(edges)
	for i, column := range edges[:len(edges)-1] {
		b := band{from: column, to: edges[i+1]}
		for _, gap := range gaps {
			for row := rowsOf(int(gap.from)-column, width); row*width+column < int(gap.to); row++ {
				b.lostRows = append(b.lostRows, row)
			}
		}
		bands = append(bands, b)
	}
	return bands
}
