// Package wire packs the integers and byte strings that packets, peer messages
// and log entries are made of. A Reader never panics, and never allocates by a
// length that its input merely claims. After the first fault it returns zeros, so
// a caller checks once, at the end.
//
// It imports only package cluster.
package wire

import (
	"encoding/binary"
	"errors"
	"math"

	"github.com/tarrow/holdfast/internal/cluster"
)

// ErrMalformed reports bytes that are not what their reader expected.
var ErrMalformed = errors.New("malformed message")

// Append appends each number as a varint.
func Append(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

// AppendBytes appends v with its length.
func AppendBytes(b, v []byte) []byte {
	return append(Append(b, uint64(len(v))), v...)
}

// birthMark is added to a birth, which then stands before the count of voters. No count is so
// high, so a program below the third level fails there, and misreads nothing.
const birthMark = 1 << 32

// standInMark is added to the count of stand-ins, which follows the birth if there are any, and is likewise too high for a count of voters.
const standInMark = 1 << 16

// AppendMembers appends a group's members, without their holders.
func AppendMembers(b []byte, m cluster.Members) []byte {
	if b = Append(b, m.Index, m.Term); m.Birth != 0 {
		b = Append(b, birthMark+uint64(m.Birth))
	}
	if len(m.StandIns) > 0 {
		b = Append(b, standInMark+uint64(len(m.StandIns)))
	}
	for _, s := range m.StandIns {
		b = Append(b, uint64(s.Node), uint64(s.For), uint64(s.Place))
	}
	return AppendNodes(AppendNodes(b, m.Voters), m.Learners)
}

// AppendHolders appends a list of holders with its length.
func AppendHolders(b []byte, holders cluster.Holders) []byte {
	b = Append(b, uint64(len(holders)))
	for _, h := range holders {
		b = Append(b, uint64(h.Node), h.Epoch, h.Start, h.Outlived)
	}
	return b
}

// AppendNodes appends a list of nodes with its length.
func AppendNodes(b []byte, ids []cluster.NodeID) []byte {
	b = Append(b, uint64(len(ids)))
	for _, id := range ids {
		b = Append(b, uint64(id))
	}
	return b
}

// Flags packs booleans into one number, the first into the lowest bit.
func Flags(flags ...bool) (packed uint64) {
	for i, set := range flags {
		if set {
			packed |= 1 << i
		}
	}
	return packed
}

// Reader unpacks what the Append functions packed.
type Reader struct {
	rest   []byte
	broken bool
}

// NewReader returns a Reader whose byte strings alias b.
func NewReader(b []byte) *Reader { return &Reader{rest: b} }

// Uint reads a number.
func (r *Reader) Uint() uint64 { return r.UpTo(math.MaxUint64) }

// UpTo reads a number that must not exceed limit.
func (r *Reader) UpTo(limit uint64) uint64 {
	n, size := binary.Uvarint(r.rest)
	if size <= 0 || n > limit {
		r.Fail()
		return 0
	}
	r.rest = r.rest[size:]
	return n
}

// Count reads the length of a list. It cannot exceed the bytes that are left,
// so it is safe to allocate by.
func (r *Reader) Count() int {
	n := r.Uint()
	if n > uint64(len(r.rest)) {
		r.Fail()
		return 0
	}
	return int(n)
}

// Bytes reads a byte string.
func (r *Reader) Bytes() []byte { return r.Fixed(r.Count()) }

// Fixed reads n bytes. Appending to them cannot reach those that follow.
func (r *Reader) Fixed(n int) []byte {
	if n > len(r.rest) {
		r.Fail()
		return nil
	}
	v := r.rest[:n:n]
	r.rest = r.rest[n:]
	return v
}

// Node reads a node's ID.
func (r *Reader) Node() cluster.NodeID { return cluster.NodeID(r.UpTo(cluster.MaxNodes)) }

// Nodes reads a list of nodes.
func (r *Reader) Nodes() (ids []cluster.NodeID) {
	for range r.Count() {
		ids = append(ids, r.Node())
	}
	return ids
}

// Members reads what AppendMembers wrote.
func (r *Reader) Members() cluster.Members {
	return cluster.Members{Index: r.Uint(), Term: r.Uint(), Birth: r.birth(), StandIns: r.standIns(), Voters: r.Nodes(), Learners: r.Nodes()}
}

func (r *Reader) birth() cluster.Birth {
	if next, _ := binary.Uvarint(r.rest); next <= birthMark {
		return 0
	}
	return cluster.Birth(r.UpTo(birthMark + math.MaxUint32))
}

func (r *Reader) standIns() (standIns []cluster.StandIn) {
	if next, _ := binary.Uvarint(r.rest); next <= standInMark || next > standInMark+2*cluster.MaxReplicas {
		return nil
	}
	for range r.Uint() - standInMark {
		standIns = append(standIns, cluster.StandIn{Node: r.Node(), For: r.Node(), Place: r.Node()})
	}
	return standIns
}

// Holders reads what AppendHolders wrote.
func (r *Reader) Holders() (holders cluster.Holders) {
	for range r.UpTo(2 * cluster.MaxReplicas) {
		holders = append(holders, cluster.Holder{Node: r.Node(), Process: cluster.Process{Epoch: r.Uint(), Start: r.Uint()}, Outlived: r.Uint()})
	}
	return holders
}

// Flags unpacks what the function Flags packed.
func (r *Reader) Flags(flags ...*bool) {
	packed := r.Uint()
	for i, flag := range flags {
		*flag = packed>>i&1 == 1
	}
}

// Rest reads all that is left.
func (r *Reader) Rest() []byte {
	rest := r.rest
	r.rest = nil
	return rest
}

// Peek returns all that is left, and leaves it to be read.
func (r *Reader) Peek() []byte { return r.rest }

// More reports whether anything is left.
func (r *Reader) More() bool { return len(r.rest) > 0 }

// Fail records a fault, such as a value that the caller finds impossible.
func (r *Reader) Fail() { r.rest, r.broken = nil, true }

// Failed reports whether there has been a fault so far.
func (r *Reader) Failed() bool { return r.broken }

// Close reports whether the input was read whole and without a fault.
func (r *Reader) Close() error {
	if r.broken || r.More() {
		return ErrMalformed
	}
	return nil
}
