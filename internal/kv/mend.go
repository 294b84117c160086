package kv

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/wire"
)

// A group that an operator has let go on from an old log may have forgotten its part in a move. A slot
// can then have no owner, or two. Mending takes two rounds over all the groups, at an epoch above any so far:
// the first ends every move, so that the records stand still, and the second gives them all one table.

const errMendOvertaken replyError = "ERR a move or another mend has begun meanwhile"

// HaltMoves returns the write of the first round. Its reply is a MoveReport, as for AssignSlots.
func HaltMoves(g cluster.GroupID, groups int, epoch uint64) Request {
	return moveStep{verb: stepHalt, group: g, groups: groups, epoch: epoch}.request()
}

// AssignSlots returns the write of the second. The group keeps whatever it has of its slots in the table, and deletes all other keys.
func AssignSlots(g cluster.GroupID, epoch uint64, table []cluster.SlotRange) Request {
	return moveStep{verb: stepAssign, group: g, epoch: epoch, data: wire.AppendSlotRanges(nil, table)}.request()
}

// HighestEpoch returns the highest that the record mentions.
func (o *Ownership) HighestEpoch() uint64 {
	highest := max(o.Epoch, o.Mended)
	for _, claim := range o.Claims {
		highest = max(highest, claim.Epoch)
	}
	for _, in := range o.Imports {
		highest = max(highest, in.Epoch)
	}
	return highest
}

func (m *Machine) runMend(o *Ownership, s moveStep) (answer []byte, err error) {
	switch {
	case o.HighestEpoch() > s.epoch, o.Mended != s.epoch && (s.verb == stepAssign || o.HighestEpoch() == s.epoch):
		err = errMendOvertaken
	case s.verb == stepHalt:
		m.halt(*o, s.epoch)
	default:
		err = m.assign(o, wire.NewReader(s.data).SlotRanges())
	}
	if err != nil {
		return nil, err
	}
	return m.runAtSource(o, moveStep{verb: stepAsk})
}

// halt leaves released slots as they are, since theirs may be the only copy. From the fifth level on it leaves
// unfinished imports too, for the same reason. No step of their moves is taken after it.
func (m *Machine) halt(next Ownership, epoch uint64) {
	if next.Move != nil && next.Move.Stage == Copying {
		next.Failure, m.store = "an operator mended the slots", &m.hashed
		m.eraseJournal()
	}
	if next.Move != nil && next.Move.Stage != Released {
		next.Move = nil
	}
	next.Imports, next.Undropped, next.Mended = next.OpenImports(), nil, epoch
	if m.level < level.Fifth {
		for _, in := range next.Imports {
			keyspace.DropSlots(m.store, in.Slots, m.level >= level.Sixth)
		}
		next.Imports = nil
	}
	m.setOwnership(next)
}

func (m *Machine) assign(o *Ownership, table []cluster.SlotRange) error {
	others, end := new(cluster.SlotSet), 0
	for _, claim := range table {
		if claim.First != end {
			return errMalformed
		}
		if end = claim.Last + 1; claim.Group != o.Group {
			others.Add(claim.First, claim.Last)
		}
	}
	if end != cluster.Slots {
		return errMalformed
	}
	if slices.ContainsFunc(o.Claims, func(c cluster.SlotRange) bool { return c.Epoch == o.Mended }) {
		return nil // it is a second copy
	}
	for _, in := range o.OpenImports() {
		if err := m.dropPieces(in.From); err != nil {
			return err
		}
		if in.Slots.Shared(others) < in.Slots.Len() && m.level >= level.Fifth {
			if err := m.keepImport(in); err != nil {
				return err
			}
		}
	}
	if m.level >= level.Seventh { // a slot may come back from a group that has given out later versions
		m.Leap(m.Hash())
	}
	next := Ownership{Group: o.Group, Epoch: o.Epoch, Failure: o.Failure, Mended: o.Mended, Retired: o.Retired}
	for _, claim := range table {
		claim.Epoch = o.Mended
		next.addClaim(claim, m.state.keys.Version)
	}
	if m.journal != nil {
		m.eraseJournal()
	}
	keyspace.DropSlots(m.store, others, m.level >= level.Sixth)
	if m.setOwnership(next); o.Move != nil {
		if err := keyspace.TakeBack(m.store, &m.state.keys, o.Move.Slots, m.state.clock); err != nil {
			return err
		}
	}
	m.state.keys.Keys = 0
	return m.store.Scan([]byte{keyspace.SpaceRecord}, []byte{keyspace.SpaceRecord + 1}, func(_, _ []byte) bool {
		m.state.keys.Keys++
		return true
	})
}

// keepImport does for an unfinished copy what adopt does for a whole one. The last migration batch is missing, so it
// rules out every version and every request ID that the source may have used.
func (m *Machine) keepImport(in Import) error {
	progress, err := m.progressFrom(in.From)
	if err != nil {
		return err
	}
	if err := keyspace.DropInboxes(m.store, in.Slots); err != nil { // the copy may have only part of one
		return err
	}
	copied := keyspace.Import{Store: m.store, State: &m.state.keys, Slots: in.Slots}
	version, err := copied.KeepWhole(progress.clock != 0)
	m.state.keys.Version = max(m.state.keys.Version, version) + leapOverLost(xxhash.Sum64(m.state.append(nil))) // the clock sets two mends apart
	m.state.clientIDs.raiseFloor(m.state.clock)
	return err
}
