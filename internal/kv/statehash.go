package kv

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
)

// hashedStore folds every change to a store into a running hash. Replicas make the same
// changes in the same order, so one that has ever done otherwise differs from then on.
// A write's reply is stored under its ID, so the hash covers that too.
type hashedStore struct {
	idStore
	sum    uint64
	digest xxhash.Digest
}

const (
	changeSet = iota
	changeDelete
	changeDeleteRange
)

func (s *hashedStore) fold(change uint32, first, second []byte) {
	var header [16]byte
	binary.BigEndian.PutUint64(header[:], s.sum)
	binary.BigEndian.PutUint32(header[8:], change)
	binary.BigEndian.PutUint32(header[12:], uint32(len(first)))
	s.digest.Reset()
	s.digest.Write(header[:])
	s.digest.Write(first)
	s.digest.Write(second)
	s.sum = s.digest.Sum64()
}

func (s *hashedStore) Set(key, value []byte) {
	s.fold(changeSet, key, value)
	s.idStore.Set(key, value)
}

func (s *hashedStore) Delete(key []byte) {
	s.fold(changeDelete, key, nil)
	s.Store.Delete(key)
}

func (s *hashedStore) DeleteRange(start, end []byte) {
	s.fold(changeDeleteRange, start, end)
	s.idStore.DeleteRange(start, end)
}

// Hash returns a hash of the machine's state and of every change that it has made. It is the
// same on all replicas after the same entry.
func (m *Machine) Hash() uint64 {
	return xxhash.Sum64(m.state.append(binary.BigEndian.AppendUint64([]byte{byte(m.level)}, m.hashed.sum)))
}
