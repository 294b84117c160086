package kv

import (
	"errors"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/level"
)

var errNotServed = errors.New("it does not hold the slots that the manifest gives it")

// Regrouping makes a new group's data out of some slots from each of several groups' backups. The
// result depends on nothing but what it is given, in order, so it is the same on every replica.
// It has no trace of any move. See journal/regrouping-backups.md.
type Regrouping struct {
	store     hashedStore // so replicas that were given anything different find that out
	retention time.Duration
	level     level.Level
	state     state
	sources   int
	trueTime  int64 // the latest of the sources' clocks, each less its lag
}

// NewRegrouping begins to fill an empty store. idRetention is as in Open.
func NewRegrouping(store Store, idRetention time.Duration) *Regrouping {
	// Only the third level has a floor for request IDs. A leader would raise any group to it at once.
	return &Regrouping{store: hashedStore{Store: store}, retention: idRetention, level: level.Third, state: state{keys: keyspace.NewState()}}
}

// Pairs visits all the pairs of one group's backup.
type Pairs func(visit func(key, value []byte) error) error

// Take adds some slots of a backup, which must be none that it was given before. Old says that the backup is of 94cc91b.
func (r *Regrouping) Take(slots *cluster.SlotSet, old bool, pairs Pairs) error {
	source := &regroupedSource{Store: NewMemoryStore(), slots: keyspace.Import{Store: &r.store, State: &r.state.keys, Slots: slots, TakeID: r.takeID}}
	err := pairs(func(key, value []byte) error {
		if !old {
			source.Set(key, value)
		} else if err := Convert(source, key, value); err != nil {
			return err
		}
		return source.err
	})
	if err != nil {
		return err
	}
	m, err := Open(source.Store, r.retention)
	if err != nil {
		return err
	} else if m.ownership != nil && m.ownership.served.Shared(slots) != slots.Len() {
		return errNotServed
	}
	r.state.keys.Keys += source.slots.Keys
	r.merge(m)
	return nil
}

// regroupedSource sorts a backup's pairs. Its Store keeps those that describe the whole group.
type regroupedSource struct {
	Store
	slots keyspace.Import
	err   error
}

func (s *regroupedSource) Set(key, value []byte) {
	if len(key) <= 1 {
		s.Store.Set(key, value)
	} else if s.err == nil {
		s.err = s.slots.Restore(key, value)
	}
}

func (r *Regrouping) takeID(key, value []byte) {
	var id ID
	copy(id[:], key[1:])
	r.store.Set(key, value)
	r.state.clientIDs.end = max(r.state.clientIDs.end, id.date()+1)
}

// merge keeps past whatever a source had declared to be: its versions, and the IDs that it forgot or refused.
//
// Its clock counts without its lag, which is how far it is known to have run ahead. Otherwise one group that
// once followed wrong wall clocks would expire the keys of all those that it is merged with.
func (r *Regrouping) merge(source *Machine) {
	r.level, source.level = max(r.level, source.level), max(r.level, source.level)
	source.beginFloor()
	ours, theirs := &r.state, &source.state
	ours.keys.Version = max(ours.keys.Version, theirs.keys.Version)
	ours.clientIDs.floor = max(ours.clientIDs.floor, theirs.clientIDs.floor)
	if r.sources++; r.sources == 1 || theirs.clientIDs.lag < ours.clientIDs.lag {
		ours.clientIDs.lag = theirs.clientIDs.lag
	}
	r.trueTime = max(r.trueTime, theirs.clock-theirs.clientIDs.lag)
}

// Finish writes the group's state.
func (r *Regrouping) Finish() {
	s := &r.state
	s.clock = r.trueTime + s.clientIDs.lag
	s.keys.Version++
	s.keys.Flushed = s.keys.Version // since the notes of removed keys are not kept
	r.store.Store.Set(stateKey, s.append(nil))
	saveLevel(r.store.Store, r.level, r.store.sum)
}
