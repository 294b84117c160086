package kv

import (
	"cmp"
	"slices"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/wire"
)

const (
	errRetired    replyError = "ERR the group has been retired, and takes no slots"
	errSlotsInUse replyError = "ERR the group has yet to finish an earlier move of those slots"
	errLowerLevel replyError = "ERR the group is at a lower level than the one that the slots come from; run holdfast finalize"

	errForeignMigrationBatch replyError = "ERR a parcel holds something other than the data of its move's slots; see holdfast doctor"
)

// ErrClockBehind refuses the last migration batch until the target's clock has reached the source's. To adopt the slots by an
// earlier clock would bring their expired keys back, and to move the clock on would expire the target's own keys early.
const ErrClockBehind replyError = "TRYAGAIN the group's clock has yet to reach that of the group which the slots come from"

func (m *Machine) runAtTarget(o *Ownership, s moveStep) (answer []byte, err error) {
	switch in := o.importFrom(s.peer); {
	case s.epoch <= o.Mended || s.epoch < in.Epoch:
		err = errNoSuchMove
	case o.wouldOverwriteCopy(s) && m.level >= level.Fifth:
		err = errSlotsInUse
	case s.verb == stepDrop:
		err = m.dropImport(*o, in, s.epoch)
	case s.verb == stepOpen && s.epoch > in.Epoch:
		err = m.openImport(*o, s)
	case s.epoch > in.Epoch || in.Slots == nil && !in.Adopted:
		err = errNoSuchMove
	case in.Adopted:
	case s.verb == stepStage:
		err = m.stagePiece(s)
	case s.verb == stepDeliver && s.after != 0 && m.level >= level.Fifth:
		err = m.takeStaged(in, s.after)
	case s.verb == stepDeliver:
		err = m.takeMigrationBatch(in, s.data)
	}
	if err != nil {
		return nil, err
	}
	progress, err := m.progressFrom(s.peer)
	return progress.append(wire.Append(nil, wire.Flags(m.ownership.importFrom(s.peer).Adopted), uint64(m.state.clock))), err
}

// wouldOverwriteCopy reports whether a target's step is of a later move than one from the same source that is still open.
// The target has then lost the end of the earlier move, and its copy may be the only one. Only a mend may decide about that.
func (o *Ownership) wouldOverwriteCopy(s moveStep) bool {
	in := o.importFrom(s.peer)
	return (s.verb == stepOpen || s.verb == stepDrop) && in.Slots != nil && s.epoch > in.Epoch
}

// CheckStep returns the reply that refuses such a step. Below the fifth level, that must come before the log.
func (o *Ownership) CheckStep(req *Request) (errReply []byte) {
	if o == nil || !req.IsMoveStep() {
		return nil
	}
	if s, _ := req.moveStep(); o.wouldOverwriteCopy(s) {
		return errorReply(errSlotsInUse)
	}
	return nil
}

func (o *Ownership) importFrom(source cluster.GroupID) Import {
	if i := slices.IndexFunc(o.Imports, func(in Import) bool { return in.From == source }); i >= 0 {
		return o.Imports[i]
	}
	return Import{From: source}
}

func (m *Machine) setImport(next Ownership, in Import) {
	next.Imports = append(slices.DeleteFunc(slices.Clone(next.Imports), func(old Import) bool { return old.From == in.From }), in)
	m.setOwnership(next)
}

func (m *Machine) openImport(o Ownership, s moveStep) error {
	overlaps := func(slots *cluster.SlotSet) bool { return slots != nil && slots.Shared(s.slots) > 0 }
	switch {
	case o.Retired:
		return errRetired
	case overlaps(&o.served), o.Move != nil && overlaps(o.Move.Slots),
		slices.ContainsFunc(o.Imports, func(in Import) bool { return overlaps(in.Slots) }):
		return errSlotsInUse
	}
	m.store.Delete(progressKey(s.peer))
	m.setImport(o, Import{From: s.peer, Epoch: s.epoch, Slots: s.slots})
	return nil
}

// dropImport also records a move that never opened here, so that a late Open does nothing.
func (m *Machine) dropImport(o Ownership, in Import, epoch uint64) error {
	if in.Slots != nil {
		keyspace.DropSlots(&m.hashed, in.Slots, m.level >= level.Sixth) // past the journal, which would take it for a flush
	}
	if in.Slots != nil || in.Epoch < epoch {
		m.store.Delete(progressKey(in.From))
		m.setImport(o, Import{From: in.From, Epoch: epoch})
	}
	return m.dropPieces(in.From)
}

// restartImports follows a flush, which has deleted the copies too. Their sources still have
// everything, even after the release, and send it again when they see the cursors.
func (m *Machine) restartImports() {
	for _, in := range m.ownership.Imports {
		if in.Slots != nil {
			m.store.Delete(progressKey(in.From))
		}
	}
}

func (m *Machine) takeMigrationBatch(in Import, encoded []byte) error {
	batch, err := decodeMigrationBatch(encoded)
	if err != nil {
		return err
	}
	if batch.level > m.level {
		return errLowerLevel
	}
	progress, err := m.progressFrom(in.From)
	if err != nil || batch.after != progress.sum {
		return err
	}
	if batch.IsLast() && batch.Clock > m.state.clock && m.level >= level.Fifth && m.ownership.served.Len() > 0 {
		return ErrClockBehind
	}
	if !coversOnly(batch.slotReadings, in.Slots) {
		return errForeignMigrationBatch
	}
	copied := keyspace.Import{Store: &m.hashed, State: &m.state.keys, Slots: in.Slots, Keys: progress.Keys, TakeID: m.takeID}
	if err := copied.Apply(batch.edits, !batch.To.InJournal()); err == keyspace.ErrForeignEdits {
		return errForeignMigrationBatch
	} else if err != nil {
		return err
	}
	m.takeSlotClocks(batch.slotReadings)
	progress.Cursor, progress.sum, progress.Keys = batch.To, batch.sum, copied.Keys
	if progress.clock = 0; batch.Left == 0 && m.level >= level.Fifth {
		progress.clock = batch.Clock
	}
	m.store.Set(progressKey(in.From), progress.append(nil))
	if batch.IsLast() {
		m.adopt(in, batch, copied.Keys)
		return cmp.Or(m.queueBehind(in.From, batch.newestQueued), m.dropPieces(in.From))
	}
	return nil
}

// takeID stores the reply that another group gave to a write.
func (m *Machine) takeID(key, value []byte) {
	ids := &m.internalIDs
	if key[0] == keyspace.SpaceClientID {
		ids = &m.clientIDs
	}
	var id ID
	if copy(id[:], key[1:]); id.date() < ids.oldest(m.state.clock) {
		ids.ruleOut(id.date(), id.date()+1, m.level)
		return
	}
	m.store.Set(key, value)
	ids.note(id, m.state.clock)
}

// adopt begins to serve slots. Whatever the source had declared to be past must stay so here: keys
// that have expired, IDs that it forgot or refused, and the versions that watches and generations hold.
func (m *Machine) adopt(in Import, last *MigrationBatch, keys int64) {
	m.additions.unlistedUntil = m.state.clock
	s := &m.state
	latest := s.clock + s.uncertainty
	s.clock, m.clockCopy = max(s.clock, last.Clock), max(m.clockCopy, last.Clock)
	s.uncertainty = max(0, latest-s.clock)
	s.clientIDs.raiseFloor(last.idFloor)
	s.clientIDs.shutOut(last.shutIDs...)
	s.keys.Version = max(s.keys.Version, last.version) + 1
	s.keys.Keys += keys
	next := m.ownership.withOwner(in.Slots, m.ownership.Group, in.Epoch, s.keys.Version)
	m.setImport(next, Import{From: in.From, Epoch: in.Epoch, Adopted: true})
}
