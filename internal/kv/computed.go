package kv

import (
	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/level"
)

// NewStoreOfStrings returns all but the records of a new group that holds so many strings, which keyspace.AppendString makes.
func NewStoreOfStrings(l level.Level, count int64) *MemoryStore {
	store, s := NewMemoryStore(), state{keys: keyspace.NewState()}
	s.keys.Keys, s.keys.Version = count, 1
	store.Set(stateKey, s.append(nil))
	Found(store, l)
	return store
}
