package storage

import (
	"cmp"
	"hash/maphash"
	"sync/atomic"

	"github.com/tarrow/holdfast/internal/cluster"
)

const (
	// defaultSetKeys is about the most that one segment of the log sets, so renewing the filters adds few flushes.
	defaultSetKeys = 256 << 10
	// With so many keys to a word, and bits of it to a key, a full set is wrong about one absent key in 200.
	keysPerWord, bitsPerKey = 4, 5
)

var keySeed = maphash.MakeSeed()

func hashOfKey(group cluster.GroupID, key []byte) uint64 {
	return maphash.Bytes(keySeed, key) + uint64(group)*0x9e3779b97f4a7c15
}

// keySet is a Bloom filter of hashes, which any number of goroutines may use.
type keySet struct {
	words []atomic.Uint64
	keys  atomic.Int64
}

func newKeySet(keys int) *keySet {
	return &keySet{words: make([]atomic.Uint64, cmp.Or(keys, defaultSetKeys)/keysPerWord)}
}

func (s *keySet) place(hash uint64) (word *atomic.Uint64, bits uint64) {
	for i := range bitsPerKey {
		bits |= 1 << (hash >> (6 * i) % 64)
	}
	return &s.words[hash>>32%uint64(len(s.words))], bits
}

func (s *keySet) add(hash uint64) {
	if word, bits := s.place(hash); word.Load()&bits != bits {
		word.Or(bits)
		s.keys.Add(1)
	}
}

func (s *keySet) mayHold(hash uint64) bool {
	word, bits := s.place(hash)
	return word.Load()&bits == bits
}

// full says that more keys would make it wrong more often than it should be.
func (s *keySet) full() bool { return s.keys.Load() >= int64(len(s.words)*keysPerWord) }
