package rows

// place says where a row is: the number of its chunk, and then its offset in units of rowAlignment.
type place uint64

const (
	offsetBits = 12
	placeBits  = 38

	// An index grows one shard at a time, so that no insertion takes long.
	shards   = 256
	minSlots = 4
)

func placeOf(chunk uint32, offset int) place {
	return place(chunk)<<offsetBits | place(offset/rowAlignment)
}

func (p place) chunk() uint32 { return uint32(p >> offsetBits) }
func (p place) offset() int   { return int(p&(1<<offsetBits-1)) * rowAlignment }

// slot is the top bits of a key's hash, and then one more than its row's place. Zero is an empty slot.
type slot uint64

func slotOf(hash uint64, at place) slot { return slot(hash>>placeBits<<placeBits) | slot(at+1) }

func (s slot) tag() int     { return int(s >> placeBits) }
func (s slot) place() place { return place(s&(1<<placeBits-1)) - 1 }

// index leads from a key's hash to its row, by linear probing. A lookup misses the processor's cache
// about once, where one in a large Go map does so three times. See journal/rows.md.
type index [shards]shard

type shard struct {
	slots []slot // a power of two of them, with some empty
	count int
}

func (x *index) shardOf(hash uint64) *shard { return &x[hash%shards] }

func (s *shard) wrap(i int) int { return i & (len(s.slots) - 1) }

// search returns the position of the first slot that may be of a hash, and whose row matches; or else -1.
func (s *shard) search(hash uint64, matches func(place) bool) int {
	tag := slot(hash).tag()
	for i := s.wrap(tag); s.count > 0 && s.slots[i] != 0; i = s.wrap(i + 1) {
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
	for i := s.wrap(hole + 1); s.slots[i] != 0; i = s.wrap(i + 1) {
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
		if kept != 0 {
			s.put(kept)
		}
	}
}
