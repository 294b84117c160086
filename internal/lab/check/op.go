package check

import (
	"encoding/binary"
	"fmt"
	"time"
)

// Space is a family of keys that have one sort of write.
type Space uint8

// The spaces. A key of Pair or Twin is stored under two names, which every
// write sets together, so half a write shows as a value that comes back.
const (
	Register Space = iota // SET
	Pair                  // a driver and a trip, assigned by MCAS
	Counter               // INCR
	Hash                  // HSET of one field
	Twin                  // two SETs in MULTI and EXEC
	Spaces                // how many there are
)

// TwoNames reports whether the space's keys are stored under two names.
func (s Space) TwoNames() bool { return s == Pair || s == Twin }

// Family returns the word in the first or second name of the space's keys.
func (s Space) Family(second bool) string {
	if second && s.TwoNames() {
		return [...]string{Pair: "trip", Twin: "receipt"}[s]
	}
	return [...]string{"position", "driver", "count", "profile", "fare"}[s]
}

// Key is one object that is judged by itself.
type Key struct {
	Space Space
	City  uint16
	Index uint32
}

func (k Key) number() uint64 { return uint64(k.Space)<<48 | uint64(k.City)<<32 | uint64(k.Index) }

// Outcome is what a client knows when it stops trying.
type Outcome uint8

// The outcomes.
const (
	Refused  Outcome = iota // no attempt was applied, or ever will be
	Unknown                 // some attempt may have been, or may yet be
	Answered                // it was applied, and Result is its reply
)

// A value is recorded as the ID of the op that wrote it, or as one of these.
const (
	Absent  int64 = 0
	Garbage int64 = -1 // bytes that no op wrote
)

// Op is one request, with all its attempts.
type Op struct {
	Key     Key
	Outcome Outcome
	Write   bool
	Second  bool // the name that a read uses, or that a decoy gets wrong
	Decoy   bool // an assignment that expects a wrong value in one name, and must miss
	Final   bool // a read made after the run

	ID     int64 // above zero, and unique among writes
	Expect int64 // the value that an assignment expects, which its client has seen before
	Result int64 // the value or count read, the count reached, or 1 for an assignment that matched

	// Call is when the first attempt that could have taken effect was sent. Both
	// times count from the Unix epoch.
	Call, Return time.Duration
}

// missed reports whether op is an assignment that answered 0.
func (op *Op) missed() bool {
	return op.Write && op.Key.Space == Pair && op.Outcome == Answered && op.Result == 0
}

func (op *Op) String() string {
	verb := "read"
	if op.Write {
		verb = fmt.Sprint("write #", op.ID)
	}
	if op.Write && op.Key.Space == Pair {
		verb += fmt.Sprint(" expecting #", op.Expect)
	}
	const layout = "15:04:05.000000"
	return fmt.Sprintf("%s to %s  city %d %s %d: %s -> %s",
		time.Unix(0, int64(op.Call)).Format(layout), time.Unix(0, int64(op.Return)).Format(layout),
		op.Key.City, op.Key.Space.Family(op.Second), op.Key.Index, verb,
		[...]string{"refused", "unknown", fmt.Sprint(op.Result)}[op.Outcome])
}

const recordBytes = 48

func (op *Op) flags() [4]*bool { return [...]*bool{&op.Write, &op.Second, &op.Decoy, &op.Final} }

func (op *Op) appendRecord(b []byte) []byte {
	head := uint64(op.Outcome)<<60 | op.Key.number()
	for i, flag := range op.flags() {
		if *flag {
			head |= 1 << (56 + i)
		}
	}
	for _, word := range [...]int64{int64(head), op.ID, op.Expect, op.Result, int64(op.Call), int64(op.Return)} {
		b = binary.LittleEndian.AppendUint64(b, uint64(word))
	}
	return b
}

func decodeRecord(b []byte) (op Op, valid bool) {
	word := func(i int) int64 { return int64(binary.LittleEndian.Uint64(b[8*i:])) }
	head := uint64(word(0))
	op = Op{
		Key: Key{Space(head >> 48), uint16(head >> 32), uint32(head)}, Outcome: Outcome(head >> 60),
		ID: word(1), Expect: word(2), Result: word(3), Call: time.Duration(word(4)), Return: time.Duration(word(5)),
	}
	for i, flag := range op.flags() {
		*flag = head>>(56+i)&1 == 1
	}
	return op, op.Key.Space < Spaces && op.Outcome <= Answered
}
