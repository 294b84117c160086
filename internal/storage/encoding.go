package storage

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math"

	"github.com/tarrow/holdfast/internal/cluster"
)

var (
	castagnoli   = crc32.MakeTable(crc32.Castagnoli)
	errMalformed = errors.New("malformed record")
)

func appendNumbers(b []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		b = binary.AppendUvarint(b, number)
	}
	return b
}

func appendBytes(b, value []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(len(value))), value...)
}

// decoder reads what the append functions wrote. After its first error it
// returns zeros, so a caller checks err once, at the end.
type decoder struct {
	rest []byte
	err  error
}

func (d *decoder) more() bool { return len(d.rest) > 0 }

func (d *decoder) reject() { d.rest, d.err = nil, errMalformed }

func (d *decoder) number() uint64 { return d.upTo(math.MaxUint64) }

func (d *decoder) upTo(limit uint64) uint64 {
	number, size := binary.Uvarint(d.rest)
	if size <= 0 || number > limit {
		d.reject()
		return 0
	}
	d.rest = d.rest[size:]
	return number
}

// count reads a number of items that each take at least a byte of the input.
func (d *decoder) count() int {
	count := d.number()
	if count > uint64(len(d.rest)) {
		d.reject()
		return 0
	}
	return int(count)
}

// bytes aliases the input.
func (d *decoder) bytes() []byte {
	size := d.count()
	value := d.rest[:size:size]
	d.rest = d.rest[size:]
	return value
}

func (d *decoder) group() cluster.GroupID { return cluster.GroupID(d.upTo(cluster.Slots - 1)) }

func (d *decoder) node() cluster.NodeID { return cluster.NodeID(d.upTo(math.MaxUint16)) }
