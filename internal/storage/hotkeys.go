package storage

import (
	"bytes"
	"hash/maphash"
	"slices"
	"sync/atomic"
)

const (
	// maxHotBytes bounds the key and value of a hot key.
	maxHotBytes = 4 << 10
	// hotBytesPerSlot is the size of key and value at which slots and memory run
	// out together.
	hotBytesPerSlot = 256
)

// hotKeys remembers the answers to recent Gets, which is several times cheaper
// than asking Pebble again. Each key has one slot that it may occupy. All groups
// share the slots, so memory goes to whichever is busy, and they need no lock:
// a group can evict another's key, but only its owner reads or changes it.
type hotKeys struct {
	seed  maphash.Seed
	slots []atomic.Pointer[hotKey]
	room  atomic.Int64
}

type hotKey struct {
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
	h := &hotKeys{seed: maphash.MakeSeed(), slots: make([]atomic.Pointer[hotKey], max(1, maxBytes/hotBytesPerSlot))}
	h.room.Store(maxBytes)
	return h
}

// find returns a key's slot, and the key if it is there.
func (h *hotKeys) find(g *Group, key []byte) (*atomic.Pointer[hotKey], *hotKey) {
	slot := &h.slots[(maphash.Bytes(h.seed, key)+uint64(g.id))%uint64(len(h.slots))]
	if k := slot.Load(); k != nil && k.owner == g && k.generation == g.generation && bytes.Equal(k.pair[:k.keyBytes], key) {
		return slot, k
	}
	return slot, nil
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
	slot, _ := h.find(g, key)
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
			owner: g, pair: slices.Concat(key, value), keyBytes: len(key),
			generation: g.generation, found: found, valueBytes: len(value),
		}
		h.room.Add(-size)
	}
	if evicted := slot.Swap(k); evicted != nil {
		h.room.Add(int64(len(evicted.pair)))
	}
}
