package kv

import (
	"github.com/cespare/xxhash/v2"

	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/kv/tree"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/wire"
)

// These bound the work of one correction. A later audit finds what is left.
const maxCorrectedHashes, maxCorrectedKeyBytes = 256, 256 << 10

// Correction says by how much an Audit found some counts to be too high.
//
// Each write changes a count by just what it adds or removes. So an excess stays what it was, whatever is written between
// the audit and the entry that subtracts it. Only a flush, a move, a mend or a correction can change it: see premise.
type Correction struct {
	premise uint64
	// Keys is the excess of the group's count of keys.
	Keys     int64
	hashes   []miscountedHash
	keyBytes int
}

type miscountedHash struct {
	key                       []byte
	generation, fields, bytes int64
}

func (c *Correction) add(h miscountedHash) {
	c.hashes, c.keyBytes = append(c.hashes, h), c.keyBytes+len(h.key)
}

// Hashes counts those that it corrects.
func (c *Correction) Hashes() int { return len(c.hashes) }

// IsFull reports whether there may be more to correct.
func (c *Correction) IsFull() bool {
	return len(c.hashes) >= maxCorrectedHashes || c.keyBytes >= maxCorrectedKeyBytes
}

// Append appends the wire form.
func (c *Correction) Append(b []byte) []byte {
	b = wire.Append(b, c.premise, uint64(c.Keys), uint64(len(c.hashes)))
	for _, h := range c.hashes {
		b = wire.Append(wire.AppendBytes(b, h.key), uint64(h.generation), uint64(h.fields), uint64(h.bytes))
	}
	return b
}

// ReadCorrection reads what Append wrote. The result aliases the reader's bytes.
func ReadCorrection(r *wire.Reader) *Correction {
	c := &Correction{premise: r.Uint(), Keys: int64(r.Uint())}
	for range r.UpTo(maxCorrectedHashes) {
		c.add(miscountedHash{r.Bytes(), int64(r.Uint()), int64(r.Uint()), int64(r.Uint())})
	}
	return c
}

// premise changes with each flush, with each move or mend that the group begins to take part in, and with
// each correction. None of its parts ever returns to an earlier value.
func (m *Machine) premise() uint64 {
	b := wire.Append(nil, uint64(m.comparedAt), uint64(m.state.keys.Flushed))
	if m.ownership != nil {
		b = m.ownership.append(b)
	}
	return xxhash.Sum64(b)
}

// Correct applies an entry that holds a correction. It does nothing if that is out of date, or below the fifth level.
func (m *Machine) Correct(c *Correction) error {
	if m.level < level.Fifth || c.premise != m.premise() {
		return nil
	}
	m.NoteComparison(m.comparedAt + 1)
	m.state.keys.Keys -= c.Keys
	for _, h := range c.hashes {
		if err := m.correctHash(h); err != nil {
			return err
		}
	}
	return nil
}

func (m *Machine) correctHash(wrong miscountedHash) error {
	m.alone = Meter{Permitted: true}
	x := m.begin(m.state.clock, &m.alone)
	defer x.end()
	before := x.savepoint()
	if tree.Guard(func() error { x.subtractFields(wrong); return nil }) != nil || m.alone.Stopped() {
		before.undo()
	}
	return x.storeError()
}

// subtractFields leaves a key alone that has since been removed, renamed or rewritten.
func (x *execution) subtractFields(wrong miscountedHash) {
	switch r := x.Load(wrong.key); {
	case !r.HasMembers() || r.Generation() != wrong.generation:
	case r.Kind == keyspace.KindHash:
		h := &largeHash{x, x.Collection(r)}
		h.members.Uncount(wrong.fields, wrong.bytes)
		tree.Expect(h.length() >= 0)
		h.save()
	case r.Kind == keyspace.KindExpiringHash:
		h := x.openExpiringHash(r)
		h.tree.Members().Uncount(wrong.fields, wrong.bytes)
		h.remainder -= wrong.fields
		tree.Expect(h.remainder >= 0)
		h.save()
	}
}
