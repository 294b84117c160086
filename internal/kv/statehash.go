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
	sum uint64
}

const (
	changeSet = iota
	changeDelete
	changeDeleteRange
)

func (s *hashedStore) fold(change uint32, first, second []byte) {
	var buffer [128]byte
	header := binary.BigEndian.AppendUint64(buffer[:0], s.sum)
	header = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(header, change), uint32(len(first)))
	if len(header)+len(first)+len(second) <= len(buffer) { // the same sum, in less than half the time
		s.sum = xxhash.Sum64(append(append(header, first...), second...))
		return
	}
	var digest xxhash.Digest
	digest.Reset()
	digest.Write(header)
	digest.Write(first)
	digest.Write(second)
	s.sum = digest.Sum64()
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
func (m *Machine) Hash() uint64 { return m.hashIn(m.state) }

func (m *Machine) hashIn(s state) uint64 {
	return xxhash.Sum64(s.append(binary.BigEndian.AppendUint64([]byte{byte(m.level)}, m.hashed.sum)))
}
