package kv

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/level"
)

const errNoSuchMove replyError = "ERR that move of slots is not open"

// ErrForeignCopy means that a move must be aborted: a replica with other data has sent some of its migration batches.
const ErrForeignCopy replyError = "ERR the group's copies differed during the move; run holdfast compare"

// ErrClaimedElsewhere is a leader's refusal of a step that would give away slots which its group had lost already.
const ErrClaimedElsewhere replyError = "ERR another group has a later claim to some of those slots; see holdfast doctor"

func (m *Machine) openOwnership() (err error) {
	if m.ownership, err = OwnershipOf(&m.hashed); err != nil || m.ownership == nil {
		return err
	}
	if move := m.ownership.Move; move != nil && move.Stage != Aborted {
		if m.journal, err = keyspace.OpenJournal(&m.hashed, move.Slots); move.Stage == Copying {
			m.store = m.journal
		}
	}
	return err
}

func (m *Machine) setOwnership(next Ownership) {
	m.ownership = &next
	m.store.Set(ownershipKey, next.append(nil))
}

// keepUpMoves follows each request and each sweep, in a group that has been in a move.
func (m *Machine) keepUpMoves(flushed bool) {
	if m.journal != nil {
		m.journal.Commit()
	}
	if flushed {
		m.restartImports()
	}
}

func (m *Machine) runAtSource(o *Ownership, s moveStep) (answer []byte, err error) {
	isOpen := o.Move != nil && o.Move.Epoch == s.epoch
	switch {
	case s.verb == stepPack || s.verb == stepPackNext || s.verb == stepRelease:
		if !isOpen || o.Move.Stage == Aborted {
			return nil, errNoSuchMove
		}
		return m.pack(s)
	case s.verb == stepBegin && o.MayBegin(s.peer, m.level) && o.Epoch == s.epoch:
		err = m.beginMove(*o, s)
	case s.verb == stepAbort && isOpen && o.Move.Stage == Copying:
		next := *o
		next.Failure = string(s.data)
		m.endCopying(next, Aborted)
		m.eraseJournal()
	case s.verb == stepForget && isOpen && o.Move.Stage != Copying:
		m.forgetMove(*o, s.number)
	case s.verb == stepForget && !isOpen:
		m.forgetUndropped(*o, s.epoch)
	case s.verb == stepRetire && o.IsIdle() && o.served.Len() == 0:
		err = m.retire(*o)
	}
	if err != nil {
		return nil, err
	}
	if m.ownership != nil {
		o = m.ownership
	}
	progress, err := m.progressFrom(o.Group)
	return o.append(progress.append(nil)), err
}

// retire waits for the outbox to empty, since its messages and notices would go with the group.
func (m *Machine) retire(next Ownership) error {
	for _, hasAny := range [...]func() (bool, error){m.hasNotices, m.hasQueued} {
		if left, err := hasAny(); err != nil {
			return err
		} else if left {
			return errNoticesLeft
		}
	}
	next.Retired = true
	m.setOwnership(next)
	return nil
}

func (m *Machine) beginMove(next Ownership, s moveStep) error {
	runs := 0
	for range s.slots.Runs() {
		runs++
	}
	if s.peer == next.Group || runs > MaxMoveRuns || next.served.Shared(s.slots) != s.slots.Len() {
		return nil
	}
	for _, claim := range next.Claims {
		next.Epoch = max(next.Epoch, claim.Epoch)
	}
	if aborted := next.Move; aborted != nil {
		next.Undropped = append(slices.Clip(next.Undropped), Move{To: aborted.To, Epoch: aborted.Epoch, Stage: Aborted})
	}
	next.Epoch = max(next.Epoch, next.Mended) + 1
	next.Move, next.Failure = &Move{To: s.peer, Epoch: next.Epoch, Slots: s.slots, Rate: s.number}, ""
	next.Move.idsBefore = max(m.clientIDs.keysEnd(m.state.clientIDs.end), m.internalIDs.keysEnd(m.state.internalIDs.end))
	m.setOwnership(next)
	m.store.Delete(progressKey(next.Group))
	return m.openOwnership()
}

// pack runs on every replica, although only one sends the migration batch on. Otherwise that one's data,
// right or wrong, would become the target's, in copies that all agree.
func (m *Machine) pack(s moveStep) (encoded []byte, err error) {
	progress, err := m.progressFrom(s.group)
	if err != nil {
		return nil, err
	}
	from, after, size := keyspace.Cursor(s.data), s.after, int(min(s.number, MaxMigrationBatch))
	if s.verb == stepPackNext {
		from, after = progress.Cursor, progress.sum
	}
	_, isOwn, err := m.store.Get(packedKey(s.group, after))
	if isOwn = isOwn || after == 0; err != nil || !isOwn && s.verb != stepRelease {
		return nil, cmp.Or[error](err, ErrForeignCopy)
	}
	if !isOwn && from.InJournal() { // that is a place in the journal of a leader whose data differs
		from = keyspace.JournalStart()
	}
	export := keyspace.Export{Cursor: from, Until: s.until, IDsBefore: m.ownership.Move.idsBefore, Budget: size, SendsOnce: m.level >= level.Fifth}
	export.BeforeLoans = m.level < level.Sixth
	if !from.InJournal() {
		export.Edits = make([]byte, 0, size+size/8)
	}
	if !isOwn && m.level >= level.Fifth { // that leader may have sent keys which are not in this journal
		export.Restart()
	}
	if m.ownership.Move.Stage == Copying {
		if progress.clock = m.state.clock; s.verb == stepRelease {
			err = m.release()
		}
	}
	if err = cmp.Or(err, export.Read(m.journal)); err != nil {
		return nil, err
	}
	batch := MigrationBatch{
		after: after, To: export.Cursor, Left: export.Left(m.journal), Released: m.ownership.Move.Stage == Released,
		Clock: progress.clock, version: m.state.keys.Version, idFloor: m.state.clientIDs.floor, shutIDs: m.state.clientIDs.shut,
		Backlog: int64(export.Backlog), level: m.level, edits: export.Edits,
	}
	if batch.hasNewestQueued() {
		if batch.newestQueued, err = m.newestQueued(); err != nil {
			return nil, err
		}
	}
	if m.level >= level.Sixth { // in every migration batch, since a mend may keep an unfinished copy
		batch.slotReadings = m.readSlotClocks(m.ownership.Move.Slots, false)
	}
	encoded, progress.sum = batch.encode()
	m.store.Set(packedKey(s.group, progress.sum), nil)
	progress.Cursor, progress.Bytes = export.Cursor, progress.Bytes+int64(len(export.Edits))
	m.store.Set(progressKey(s.group), progress.append(nil))
	return encoded, nil
}

// packedKey notes that the group has packed a migration batch. Its replicas' running hashes thus differ if their migration batches do.
func packedKey(source cluster.GroupID, sum uint64) []byte {
	return binary.BigEndian.AppendUint64(progressKey(source), sum)
}

// prefetchPack reads what the next few migration batches will, so that the state machine need not wait for the disk.
// Prefetches share nothing, so each must begin at the cursor. Only some do, or all would be read many times.
func prefetchPack(req *Request, store Store) {
	const batchesAhead, oneIn = 16, 4
	s, _ := req.moveStep()
	if s.verb != stepPack && s.verb != stepPackNext || keyspace.Cursor(s.data).InJournal() || keyspace.Hash(req.ID[:])%oneIn != 0 {
		return
	}
	if o, _ := OwnershipOf(store); o != nil && o.Move != nil { // the step itself will meet any error
		journal, _ := keyspace.OpenJournal(store, o.Move.Slots)
		export := keyspace.Export{Cursor: s.data, Until: s.until, IDsBefore: o.Move.idsBefore, OnlyReads: true, Budget: batchesAhead * int(min(s.number, MaxMigrationBatch))}
		_ = export.Read(journal)
	}
}

// release gives the slots away. Nothing but the cleanup of deleted collections changes their pairs from now on.
func (m *Machine) release() error {
	move := m.ownership.Move
	m.endCopying(m.ownership.withOwner(move.Slots, move.To, move.Epoch, 0), Released)
	return m.journal.Close(m.state.keys.Cleanup)
}

func (m *Machine) endCopying(next Ownership, stage MoveStage) {
	move := *next.Move
	move.Stage, next.Move, m.store = stage, &move, &m.hashed
	m.setOwnership(next)
}

func (m *Machine) eraseJournal() {
	m.journal.Erase()
	m.journal = nil
	m.store.DeleteRange(packedKey(m.ownership.Group, 0), progressKey(m.ownership.Group+1))
}

// ErasesOtherCopy reports whether a request would delete this replica's copy of released slots, although the
// target has adopted other migration batches than it packed. That copy may be the only right one.
func (m *Machine) ErasesOtherCopy(req *Request) (bool, error) {
	if !req.IsMoveStep() || !m.ownership.HasReleased() {
		return false, nil
	}
	s, _ := req.moveStep()
	if s.verb != stepForget || s.epoch != m.ownership.Move.Epoch || s.after == 0 {
		return false, nil
	}
	_, isOwn, err := m.store.Get(packedKey(s.group, s.after))
	return !isOwn, err
}

// HasReleased reports whether the group still has its copy of slots that it has released.
func (o *Ownership) HasReleased() bool { return o != nil && o.Move != nil && o.Move.Stage == Released }

func (m *Machine) forgetMove(next Ownership, keys int64) {
	if next.Move.Stage == Released {
		m.eraseJournal()
		keyspace.DropSlots(m.store, next.Move.Slots, m.level >= level.Sixth)
		m.state.keys.Keys -= keys
	}
	next.Move = nil
	m.setOwnership(next)
}

func (m *Machine) forgetUndropped(next Ownership, epoch uint64) {
	if _, isOpen := next.StageOf(epoch); isOpen {
		next.Undropped = slices.DeleteFunc(slices.Clone(next.Undropped), func(move Move) bool { return move.Epoch == epoch })
		m.setOwnership(next)
	}
}
