package kv

import (
	"encoding/binary"
	"fmt"

	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/level"
)

// levelKey holds the group's level and its running hash. It is read before anything else, so
// that a program stops at data that is too new for it, and its layout can never change.
var levelKey = []byte{keyspace.SpaceLevel}

func saveLevel(store Store, l level.Level, sum uint64) {
	store.Set(levelKey, binary.BigEndian.AppendUint64([]byte{byte(l)}, sum))
}

func readLevel(store Store) (l level.Level, sum uint64, err error) {
	switch saved, found, err := store.Get(levelKey); {
	case err != nil:
		return 0, 0, err
	case !found:
		l = level.First
	case len(saved) != 1+8:
		return 0, 0, fmt.Errorf("its level is malformed, and %w", level.ErrNotUnderstood)
	default:
		l, sum = level.Level(saved[0]), binary.BigEndian.Uint64(saved[1:])
	}
	return l, sum, l.Check()
}

// CheckLevel returns an error unless this program can run the group whose data is in the store.
func CheckLevel(store Store) error {
	_, _, err := readLevel(store)
	return err
}

// LevelOf returns the level of the group whose data is in the store.
func LevelOf(store Store) (level.Level, error) {
	l, _, err := readLevel(store)
	return l, err
}

// Found starts a new group's empty store at a level.
func Found(store Store, l level.Level) {
	if l > level.First {
		saveLevel(store, l, 0)
	}
}

// NewStoreAt returns the data of a new group of a level, in memory.
func NewStoreAt(l level.Level) *MemoryStore {
	store := NewMemoryStore()
	Found(store, l)
	return store
}

// Level returns the group's level.
func (m *Machine) Level() level.Level { return m.level }

// Raise applies an entry that raises the group's level. A level never falls.
func (m *Machine) Raise(to level.Level) error {
	if m.level < level.Seventh && to >= level.Seventh {
		m.restartSlotClocks()
	}
	m.level = max(m.level, to)
	return m.level.Check()
}

// command returns a command of the group's level, or nil. A later level's commands
// do not exist yet, exactly as for a program that has never heard of them.
func (x *execution) command(name []byte) *Spec {
	if spec := specsByName[string(name)]; spec != nil && spec.Since <= x.machine.level {
		return spec
	}
	return nil
}
