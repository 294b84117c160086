package kv

import (
	"cmp"
	"errors"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/level"
)

// restoredEditBytes is about how much of a backup is passed on at once.
const restoredEditBytes = MaxMigrationBatch / 2

var errNotServed = errors.New("it does not hold the slots that the manifest gives it")

// Pairs visits all the pairs of one group's backup.
type Pairs func(visit func(key, value []byte) error) error

// gathering takes some slots from each of several groups' backups. It passes their data on as
// edits, and works out the state of a group that has them all. See journal/regrouping-backups.md.
type gathering struct {
	passOn    func(slots *cluster.SlotSet, edits []byte) error
	retention time.Duration
	// smallSteps leaves out the stored replies that a group below the fifth level could not be sent.
	smallSteps bool

	level   level.Level
	state   state
	sources int
	// earliest is of the sources' clocks, each less its lag. Otherwise one group that has
	// followed wrong wall clocks would expire the keys of all those that it is merged with.
	earliest int64
	// slotReadings are those of the sources that had a TTL clock.
	slotReadings []slotReading
}

// Take adds some slots of a backup, which must be none that were taken before. Old says that the backup has format 2.
func (g *gathering) Take(slots *cluster.SlotSet, old bool, pairs Pairs) error {
	source := &gatheredSource{Store: NewMemoryStore(), slots: slots, passOn: g.passOn}
	err := pairs(func(key, value []byte) error {
		if g.smallSteps {
			value = withinSmallStep(key, value)
		}
		if !old {
			source.Set(key, value)
		} else if err := Convert(source, key, value); err != nil {
			return err
		}
		return source.err
	})
	if source.flush(); cmp.Or(err, source.err) != nil {
		return cmp.Or(err, source.err)
	}
	m, err := Open(source.Store, g.retention)
	if err != nil {
		return err
	} else if m.ownership != nil && m.ownership.served.Shared(slots) != slots.Len() {
		return errNotServed
	}
	if err := source.passOnHeld(m); err != nil {
		return err
	}
	if m.countsTTLs() {
		g.slotReadings = append(g.slotReadings, m.readSlotClocks(slots, true)...)
	}
	g.merge(m)
	return nil
}

// gatheredSource sorts a backup's pairs. Its Store keeps those that describe the whole group, and those that are held back.
type gatheredSource struct {
	Store
	slots  *cluster.SlotSet
	passOn func(slots *cluster.SlotSet, edits []byte) error
	edits  []byte
	err    error
	held   heldBack
}

func (s *gatheredSource) Set(key, value []byte) {
	if len(key) <= 1 {
		s.Store.Set(key, value)
	} else if !s.holdBack(key, value) {
		s.add(key, value)
	}
}

func (s *gatheredSource) add(key, value []byte) {
	if len(s.edits)+len(value) > restoredEditBytes {
		s.flush()
	}
	if s.err == nil {
		s.edits, s.err = keyspace.AppendRestored(s.edits, s.slots, key, value)
	}
}

func (s *gatheredSource) flush() {
	if s.err == nil && len(s.edits) > 0 {
		s.err, s.edits = s.passOn(s.slots, s.edits), s.edits[:0]
	}
}

// merge keeps past whatever a source had declared to be: its versions, and the IDs that it forgot or refused.
func (g *gathering) merge(source *Machine) {
	// Only the third level has a floor for request IDs. A leader would raise any group to it at once.
	g.level = max(g.level, source.level, level.Third)
	source.level = g.level
	source.beginFloor()
	ours, theirs := &g.state, &source.state
	ours.keys.Version = max(ours.keys.Version, theirs.keys.Version)
	ours.clientIDs.floor = max(ours.clientIDs.floor, theirs.clientIDs.floor)
	ours.clientIDs.shutOut(theirs.clientIDs.shut...)
	if g.sources++; g.sources == 1 || theirs.clientIDs.lag < ours.clientIDs.lag {
		ours.clientIDs.lag = theirs.clientIDs.lag
	}
	clock := theirs.clock - theirs.clientIDs.lag
	if g.sources == 1 || clock < g.earliest {
		g.earliest = clock
	}
}

// Regrouping makes a new group's data out of what it is given to Take. The result depends on
// nothing else, so it is the same on every replica. It has no trace of any move.
type Regrouping struct {
	gathering
	store hashedStore // so replicas that were given anything different find that out
}

// NewRegrouping begins to fill an empty store. idRetention is as in Open.
func NewRegrouping(store Store, idRetention time.Duration) *Regrouping {
	r := &Regrouping{store: hashedStore{idStore: newIDStore(store, 0, 0)}}
	r.gathering = gathering{passOn: r.write, retention: idRetention, state: state{keys: keyspace.NewState()}}
	r.state.keys.NoFieldTTLs = 1
	return r
}

func (r *Regrouping) write(slots *cluster.SlotSet, edits []byte) error {
	in := keyspace.Import{Store: &r.store, State: &r.state.keys, Slots: slots, TakeID: r.takeID}
	err := in.Apply(edits, true)
	r.state.keys.Keys += in.Keys
	return err
}

func (r *Regrouping) takeID(key, value []byte) {
	var id ID
	copy(id[:], key[1:])
	r.store.Set(key, value)
	r.state.clientIDs.end = max(r.state.clientIDs.end, id.date()+1)
}

// Finish writes the group's state.
func (r *Regrouping) Finish() {
	s := &r.state
	s.clock = r.earliest + s.clientIDs.lag
	s.keys.Version++
	s.keys.Flushed = s.keys.Version // since the notes of removed keys are not kept
	if r.level < level.Seventh {
		s.keys.NoFieldTTLs = 0
	} else if s.keys.Expiry.Next != keyspace.Never { // a source may have just adopted some slots
		s.keys.RecheckParked()
	}
	var clocks keyspace.SlotClocks
	for _, c := range r.slotReadings { // the new TTL clock will begin at the first date
		clocks = withSlotClock(clocks, keyspace.SlotClock{First: c.first, Last: c.last, Lead: c.reading - c.latest, Floor: c.reading})
	}
	if len(clocks) > 0 {
		s.ttl = ttlClock{term: restoredTerm, margin: 1}
		saveSlotClocks(&r.store, clocks)
	}
	r.store.Store.Set(stateKey, s.append(nil))
	saveLevel(r.store.Store, r.level, r.store.sum)
}
