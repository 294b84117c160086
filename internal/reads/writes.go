package reads

import (
	"slices"

	"github.com/tarrow/holdfast/internal/fifo"
	"github.com/tarrow/holdfast/internal/kv"
)

// uncommitted is what may be changed by the entries that a replica holds and has not yet seen committed.
type uncommitted struct {
	entries []proposal
	// byKey maps the hash of a key to the last entry that may change it.
	// bySlot has the last that may change any key of a slot, and anyKey any key of the group.
	byKey  map[uint32]uint64
	bySlot map[uint16]uint64
	anyKey uint64
	// indexed is how many of the entries those cover. The rest wait for a read, which may never come to a hot group's leader.
	indexed int
}

type proposal struct {
	index uint64
	Reach
}

// Reach is what the writes of one entry may change.
type Reach struct {
	keys       []uint32 // their hashes
	slots      []uint16 // that those keys are in
	wholeSlots []uint16
	wholeGroup bool
}

// A write with more than maxTrackedKeys holds up all reads until it commits, as if it
// changed every key. Noting a million keys would hold up the node's loop.
const maxTrackedKeys = 8192

// Add takes one of the writes.
func (r *Reach) Add(write *kv.Request) {
	switch {
	case write.Scope == kv.WholeGroup || len(write.Keys) > maxTrackedKeys:
		r.wholeGroup = true
	case write.Scope == kv.WholeSlot:
		r.wholeSlots = append(r.wholeSlots, write.Slot)
	default:
		r.keys, r.slots = append(r.keys, write.Keys...), append(r.slots, write.Slot)
	}
}

func (u *uncommitted) add(p proposal) {
	u.entries = append(u.entries, p)
}

func (u *uncommitted) index(p *proposal) {
	if u.byKey == nil {
		u.byKey, u.bySlot = map[uint32]uint64{}, map[uint16]uint64{}
	}
	for _, key := range p.keys {
		u.byKey[key] = p.index
	}
	for _, slot := range p.wholeSlots {
		u.bySlot[slot] = p.index
	}
	if p.wholeGroup {
		u.anyKey = p.index
	}
}

// lastWrite is the index of the last entry that may change what a read of keys, or of a slot, sees.
func (u *uncommitted) lastWrite(read *kv.Request) uint64 {
	for ; u.indexed < len(u.entries); u.indexed++ {
		u.index(&u.entries[u.indexed])
	}
	index := u.anyKey
	if len(u.entries) == 0 {
		return index
	}
	index = max(index, u.bySlot[read.Slot])
	for _, key := range read.Keys {
		index = max(index, u.byKey[key])
	}
	// A new subscription must follow the posts to all its channels, and names only one.
	after, forMessages := read.LooksAfter()
	if read.Scope == kv.WholeSlot || forMessages && after == "" { // such reads are too few to be worth an index that every write must keep up
		for _, p := range slices.Backward(u.entries) {
			if slices.Contains(p.slots, read.Slot) {
				return max(index, p.index)
			}
		}
	}
	return index
}

func (u *uncommitted) forgetUpTo(index uint64) {
	for len(u.entries) > 0 && u.entries[0].index <= index {
		u.forgetOldest()
	}
}

func (u *uncommitted) forgetOldest() {
	oldest := u.entries[0]
	if u.entries = fifo.Pop(u.entries); u.indexed == 0 {
		return
	}
	u.indexed--
	for _, key := range oldest.keys {
		if u.byKey[key] == oldest.index {
			delete(u.byKey, key)
		}
	}
	for _, slot := range oldest.wholeSlots {
		if u.bySlot[slot] == oldest.index {
			delete(u.bySlot, slot)
		}
	}
}
