package main

import (
	"bytes"
	"cmp"
	"io"
	"slices"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/lab/trips"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/storage"
)

// writeBackup writes the backup of a group that holds its share of the trips below total.
func writeBackup(w io.Writer, config *cluster.Config, group cluster.GroupID, total int64) error {
	var slots []int64
	var count int64
	for slot := range int64(cluster.Slots) {
		if cluster.FirstGroupOf(int(slot), config.Groups) == group {
			slots, count = append(slots, slot), count+(total-slot+cluster.Slots-1)/cluster.Slots
		}
	}
	return storage.WriteBackup(w, group, func(yield func(key, value []byte) bool) {
		more := true
		_ = kv.NewStoreOfStrings(level.Newest, count).Scan(nil, nil, func(key, value []byte) bool { // memory cannot fail
			more = yield(key, value)
			return more
		})
		var key, value, storedKey, record []byte
		for _, slot := range slots {
			for _, t := range inStoredOrder(slot, total) {
				key, value = trips.AppendKey(key[:0], t.number), trips.AppendValue(value[:0], t.number)
				storedKey, record = keyspace.AppendString(storedKey[:0], record[:0], key, value)
				if !more || !yield(storedKey, record) {
					return
				}
			}
		}
	})
}

type trip struct {
	number int64
	hash   uint32 // of its key
}

// inStoredOrder returns a slot's trips as a group stores them: by the hash of the key, and then by the key.
func inStoredOrder(slot, total int64) (order []trip) {
	var key []byte
	for number := slot; number < total; number += cluster.Slots {
		key = trips.AppendKey(key[:0], number)
		order = append(order, trip{number, keyspace.Hash(key)})
	}
	slices.SortFunc(order, func(a, b trip) int {
		if a.hash != b.hash {
			return cmp.Compare(a.hash, b.hash)
		}
		return bytes.Compare(trips.AppendKey(nil, a.number), trips.AppendKey(nil, b.number))
	})
	return order
}
