package storage

import (
	"bytes"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"sync/atomic"
)

const (
	// maxHotBytes bounds the key and value of a hot key.
	maxHotBytes = 4 << 10
	// hotBytesPerSlot is the size of key and value at which slots and memory run
	// out together.
	hotBytesPerSlot = 256
	// hotWays is how many slots a key may choose from.
	hotWays = 4
)

// hotKeys remembers the answers to recent Gets, which is several times cheaper
// than asking Pebble again. Each key has a few slots that it may occupy. All
// groups share the slots, so memory goes to whichever is busy, and they need no lock:
// a group can evict another's key, but only its owner reads or changes it.
type hotKeys struct {
	seed maphash.Seed
	sets []hotSet
	room atomic.Int64
}

// hotSet is the slots for the keys that hash alike.
type hotSet [hotWays]atomic.Pointer[hotKey]

type hotKey struct {
	hash     uint64
	owner    *Group
	pair     []byte
	keyBytes int
	// wanted spares the key one eviction, so that a stream of keys that are each
	// read once does not push out those that are read all the time.
	wanted atomic.Bool

	generation uint64
	found      bool
	valueBytes int
}

func newHotKeys(maxBytes int64) *hotKeys {
	h := &hotKeys{seed: maphash.MakeSeed(), sets: make([]hotSet, max(1, maxBytes/hotBytesPerSlot/hotWays))}
	h.room.Store(maxBytes)
	return h
}

func (h *hotKeys) hash(g *Group, key []byte) uint64 { return maphash.Bytes(h.seed, key) + uint64(g.id) }

func (h *hotKeys) set(hash uint64) *hotSet { return &h.sets[hash%uint64(len(h.sets))] }

// find returns a key and its slot, if it is there.
func (h *hotKeys) find(g *Group, key []byte) (*atomic.Pointer[hotKey], *hotKey) {
	hash := h.hash(g, key)
	for i, set := 0, h.set(hash); i < hotWays; i++ {
		if k := set[i].Load(); k != nil && k.hash == hash && k.owner == g && k.generation == g.generation && bytes.Equal(k.pair[:k.keyBytes], key) {
			return &set[i], k
		}
	}
	return nil, nil
}

func (h *hotKeys) get(g *Group, key []byte) (value []byte, found, known bool) {
	_, k := h.find(g, key)
	if k == nil {
		return nil, false, false
	}
	if !k.wanted.Load() {
		k.wanted.Store(true)
	}
	return k.pair[k.keyBytes:][:k.valueBytes:k.valueBytes], k.found, true
}

// admit offers Pebble's answer about a key that get did not know.
func (h *hotKeys) admit(g *Group, key, value []byte, found bool) {
	set := h.set(h.hash(g, key))
	slot := &set[rand.N(hotWays)]
	for i := range set {
		if set[i].Load() == nil && h.room.Load() >= maxHotBytes {
			slot = &set[i]
			break
		}
	}
	if occupant := slot.Load(); occupant == nil || !occupant.wanted.Swap(false) {
		h.replace(slot, g, key, value, found)
	}
}

// update follows a write. It admits nothing, since most of what is written,
// request IDs above all, is never read.
func (h *hotKeys) update(g *Group, key, value []byte, found bool) {
	switch slot, k := h.find(g, key); {
	case k == nil:
	case len(key)+len(value) > len(k.pair):
		h.replace(slot, g, key, value, found)
	default:
		k.valueBytes, k.found = copy(k.pair[k.keyBytes:], value), found
	}
}

// replace empties a slot, and fills it again if there is room.
func (h *hotKeys) replace(slot *atomic.Pointer[hotKey], g *Group, key, value []byte, found bool) {
	var k *hotKey
	if size := int64(len(key) + len(value)); size <= min(maxHotBytes, h.room.Load()) {
		k = &hotKey{
			hash: h.hash(g, key), owner: g, pair: slices.Concat(key, value), keyBytes: len(key),
			generation: g.generation, found: found, valueBytes: len(value),
		}
		h.room.Add(-size)
	}
	if evicted := slot.Swap(k); evicted != nil {
		h.room.Add(int64(len(evicted.pair)))
	}
}
