package rows

import "math/bits"

// place says where a row is: the number of its chunk, and then its offset in units of rowAlignment.
type place uint64

const (
	offsetBits = 12
	placeBits  = 37
	tagShift   = placeBits + 1

	// An index grows one shard at a time, so that no insertion takes long.
	shards   = 256
	minSlots = 4
)

func placeOf(chunk uint32, offset int) place {
	return place(chunk)<<offsetBits | place(offset/rowAlignment)
}

func (p place) chunk() uint32 { return uint32(p >> offsetBits) }
func (p place) offset() int   { return int(p&(1<<offsetBits-1)) * rowAlignment }

// slot is the top bits of a key's hash, a bit that makes its parity even, and then one more than its
// row's place. Zero is an empty slot.
type slot uint64

func slotOf(hash uint64, at place) slot {
	s := slot(hash>>tagShift<<tagShift) | slot(at+1)
	return s | s.parity()<<placeBits
}

func (s slot) parity() slot { return slot(bits.OnesCount64(uint64(s)) % 2) }
func (s slot) tag() int     { return int(s >> tagShift) }
func (s slot) place() place { return place(s&(1<<placeBits-1)) - 1 }

// index leads from a key's hash to its row, by linear probing. A lookup misses the processor's cache
// about once, where one in a large Go map does so three times. See journal/rows.md.
type index [shards]shard

type shard struct {
	slots []slot // a power of two of them, with some empty
	count int
	// damaged says that a slot has changed in memory, so that a search may miss a row.
	damaged bool
}

// holdsRow reports whether a slot is in use and sound. It must precede any use of its tag or its place.
func (s *shard) holdsRow(used slot) bool {
	if used.parity() != 0 {
		s.damaged = true
		return false
	}
	return used != 0
}

func (x *index) shardOf(hash uint64) *shard { return &x[hash%shards] }

func (s *shard) wrap(i int) int { return i & (len(s.slots) - 1) }

// search returns the position of the first slot that may be of a hash, and whose row matches; or else -1.
func (s *shard) search(hash uint64, matches func(place) bool) int {
	tag := slot(hash).tag()
	for i := s.wrap(tag); len(s.slots) > 0 && s.holdsRow(s.slots[i]); i = s.wrap(i + 1) {
		if s.slots[i].tag() == tag && matches(s.slots[i].place()) {
			return i
		}
	}
	return -1
}

func (s *shard) add(added slot) {
	if s.count++; s.count > len(s.slots)*3/4 {
		s.resize(max(minSlots, 2*len(s.slots)))
	}
	s.put(added)
}

func (s *shard) put(added slot) {
	i := s.wrap(added.tag())
	for s.slots[i] != 0 {
		i = s.wrap(i + 1)
	}
	s.slots[i] = added
}

// remove empties a slot, and moves back any later ones whose search would now stop short of them.
func (s *shard) remove(hole int) {
	for i := s.wrap(hole + 1); s.holdsRow(s.slots[i]); i = s.wrap(i + 1) {
		if s.wrap(i-s.slots[i].tag()) >= s.wrap(i-hole) {
			s.slots[hole], hole = s.slots[i], i
		}
	}
	s.slots[hole] = 0
	if s.count--; s.count < len(s.slots)/32 {
		s.resize(len(s.slots) / 4)
	}
}

func (s *shard) resize(slots int) {
	old := s.slots
	s.slots = make([]slot, slots)
	for _, kept := range old {
		if s.holdsRow(kept) {
			s.put(kept)
		}
	}
}
