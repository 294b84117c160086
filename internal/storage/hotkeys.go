package storage

import (
	"bytes"
	"hash/maphash"
	"sync/atomic"
)

const (
	// maxHotBytes bounds the key and value of a hot key. With a slot for every
	// cacheBytesPerSlot, hot keys take at most a quarter as much as the cache.
	maxHotBytes       = 512
	cacheBytesPerSlot = 4 * maxHotBytes
)

// hotKeys remembers the answers to recent Gets, which is several times cheaper
// than asking Pebble again. Each key has one slot that it may occupy. All groups
// share the slots, so memory goes to whichever is busy, and they need no lock:
// a group can evict another's key, but only its owner reads or changes it.
type hotKeys struct {
	seed  maphash.Seed
	slots []atomic.Pointer[hotKey]
}

type hotKey struct {
	owner *Group
	// wanted spares the key one eviction, so that a stream of keys that are each
	// read once does not push out those that are read all the time.
	wanted atomic.Bool

	generation uint64
	found      bool
	keyBytes   int
	pair       []byte
}

func newHotKeys(cacheBytes int64) hotKeys {
	return hotKeys{seed: maphash.MakeSeed(), slots: make([]atomic.Pointer[hotKey], max(1, cacheBytes/cacheBytesPerSlot))}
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
	return k.pair[k.keyBytes:], k.found, true
}

// admit offers Pebble's answer about a key that get did not know.
func (h *hotKeys) admit(g *Group, key, value []byte, found bool) {
	slot, _ := h.find(g, key)
	if occupant := slot.Load(); len(key)+len(value) > maxHotBytes || occupant != nil && occupant.wanted.Swap(false) {
		return
	}
	pair := append(append(make([]byte, 0, len(key)+len(value)), key...), value...)
	slot.Store(&hotKey{owner: g, generation: g.generation, found: found, keyBytes: len(key), pair: pair})
}

// update follows a write. It admits nothing, since most of what is written,
// request IDs above all, is never read.
func (h *hotKeys) update(g *Group, key, value []byte, found bool) {
	switch slot, k := h.find(g, key); {
	case k == nil:
	case len(key)+len(value) > maxHotBytes:
		slot.Store(nil)
	default:
		k.pair, k.found = append(k.pair[:k.keyBytes], value...), found
	}
}
