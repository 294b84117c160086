package kv

import (
	"bytes"
	"cmp"
	"errors"
	"strings"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/resp"
	"github.com/tarrow/holdfast/internal/wire"
)

// Slots move from a source group to a target by requests that clients cannot make:
//
//	source   Begin         Pack ...      Release                Forget
//	target          Open        Deliver ...      Deliver, adopt
//
// Until it releases the slots the source may Abort instead, and the target then Drops its copy.
// Each step names its move's epoch, and each migration batch the cursor that it continues. So a step that
// is late or repeated does no harm, and none is recorded under an ID.

type moveVerb uint8

const (
	stepAsk moveVerb = iota
	stepRetire
	stepBegin
	stepPack
	stepPackNext
	stepRelease
	stepAbort
	stepForget
	stepOpen
	stepDeliver
	stepDrop
	stepHalt
	stepAssign
	stepStage // from the fifth level on
)

const (
	// moveStepPrefix is the first item of a step's body.
	moveStepPrefix = "\x08slotmove"
	// MaxMoveRuns bounds the runs of slots in one move, since each takes range deletes.
	MaxMoveRuns = 128
	// MaxMigrationBatch bounds the size that a migration batch may be asked to have.
	MaxMigrationBatch = 1 << 20
	// MaxMoveStep bounds an encoded step. A full migration batch may end with the largest pair, which is the stored reply
	// of a batch, and that is well within MaxMigrationBatch of MaxReply.
	MaxMoveStep = MaxReply + 2*MaxMigrationBatch
	// moveStepWork is what the meter is charged for a step, so that a replay does not do many in one go.
	moveStepWork = 1 << 20
)

type moveStep struct {
	verb moveVerb
	// A group that has no record learns from these what it is, and what it was born with.
	group  cluster.GroupID
	groups int

	peer   cluster.GroupID
	epoch  uint64
	slots  *cluster.SlotSet
	number int64  // Begin's rate, a migration batch's size, a piece's offset, or Forget's count of keys; for Deliver, 1 after the release
	after  uint64 // the checksum of the migration batch to continue; for Deliver, that of a staged one
	data   []byte // a cursor, a migration batch, a piece, or Abort's reason
	until  []byte // from the fifth level on, where a migration batch of the first pass must end at the latest
}

func (s moveStep) request() Request {
	head := appendSlots(wire.Append(nil, uint64(s.verb), uint64(s.group), uint64(s.groups), uint64(s.peer), s.epoch, s.after, uint64(s.number)), s.slots)
	req := Request{Write: s.verb != stepAsk, Body: appendItem(appendItem([]byte(moveStepPrefix), head), s.data)}
	if len(s.until) > 0 {
		req.Body = appendItem(req.Body, s.until)
	}
	// A follower may act on a step before its leader knows it to be committed. So those which stop
	// the group serving a slot must hold every read, as must an adoption, which may move its clock on.
	// The others name a key, so as to hold none.
	if s.verb == stepPack || s.addsToCopy() || s.verb == stepPackNext || s.verb == stepForget {
		req.Scope, req.Keys = NamedKeys, []uint32{keyspace.Hash([]byte(moveStepPrefix))}
	}
	return req
}

// addsToCopy reports whether the step brings the target data of slots that the source still serves.
func (s moveStep) addsToCopy() bool {
	return s.verb == stepStage || s.verb == stepDeliver && s.number == 0
}

// IsMoveStep reports whether the request is about a move of slots, and so is no client's.
func (r *Request) IsMoveStep() bool {
	return len(r.Body) > len(moveStepPrefix) && string(r.Body[:len(moveStepPrefix)]) == moveStepPrefix
}

func (r *Request) moveStep() (_ moveStep, ok bool) {
	body := wire.NewReader(r.Body[len(moveStepPrefix):])
	head := wire.NewReader(body.Bytes())
	s := moveStep{
		verb: moveVerb(head.UpTo(uint64(stepStage))), group: readGroup(head), groups: int(head.UpTo(cluster.Slots)),
		peer: readGroup(head), epoch: head.Uint(), after: head.Uint(), number: int64(head.UpTo(1 << 62)), slots: readSlots(head), data: body.Bytes(),
	}
	if body.More() {
		if s.until = body.Bytes(); len(s.until) == 0 {
			return s, false
		}
	}
	needsSlots := s.verb == stepBegin || s.verb == stepOpen
	return s, head.Close() == nil && body.Close() == nil && (s.slots != nil) == needsSlots
}

// EndsPause reports whether the request delivers slots that have been released. Their clients wait
// for it, so it must not wait for them.
func (r *Request) EndsPause() bool {
	if !r.IsMoveStep() {
		return false
	}
	s, _ := r.moveStep()
	return s.verb == stepDeliver && s.number == 1
}

// IsRelease reports whether the request is a step that may pack the last migration batch of a move.
func (r *Request) IsRelease() bool {
	if !r.IsMoveStep() {
		return false
	}
	s, _ := r.moveStep()
	return s.verb == stepRelease
}

// SlotsToGive returns the slots that a request would begin to move or would release, by a source's record. It is nil for any other request.
func (r *Request) SlotsToGive(o *Ownership) *cluster.SlotSet {
	if !r.IsMoveStep() {
		return nil
	}
	switch s, _ := r.moveStep(); {
	case s.verb == stepBegin:
		return s.slots
	case s.verb == stepRelease && o != nil && o.Move != nil:
		return o.Move.Slots
	}
	return nil
}

// growthOfMoveStep lets a full disk give slots away, and take those that nobody else may serve any more.
func (r *Request) growthOfMoveStep() Growth {
	if s, _ := r.moveStep(); s.addsToCopy() {
		return Adds
	}
	return Removes
}

func (m *Machine) runMoveStep(meter *Meter, req *Request, writable bool) (Result, error) {
	if m.memory.tiers != nil { // a step could not be undone after a miss
		return Result{Missed: MissedRange}, nil
	}
	if !meter.HasRoom() {
		return Result{Postponed: NoRoom}, nil
	}
	meter.Allow(0)
	meter.ChargeCall(moveStepWork, 0)
	s, ok := req.moveStep()
	o := m.ownership
	if ok && o == nil {
		o = FirstOwnership(s.group, s.groups)
	}
	if !ok || s.group != o.Group || s.verb != stepAsk && !writable || (s.verb == stepStage || s.until != nil) && m.level < level.Fifth {
		return Result{Reply: errorReply(errMalformed)}, nil
	}
	run := m.runAtSource
	if s.verb == stepHalt || s.verb == stepAssign {
		run = m.runMend
	} else if s.verb >= stepOpen {
		run = m.runAtTarget
	}
	before := m.ownership
	answer, err := run(o, s)
	if m.ownership != before {
		if err := cmp.Or(m.indexLoans(), m.recheckParked()); err != nil {
			return Result{}, err
		}
	}
	if refusal, refused := err.(replyError); refused {
		return Result{Reply: errorReply(refusal)}, nil
	}
	return Result{Reply: resp.AppendBulk(nil, answer)}, err
}

// recheckParked must follow any change of the slots that the group serves or awaits.
func (m *Machine) recheckParked() error {
	if m.level < level.Seventh {
		return nil
	}
	found, err := keyspace.HasParked(m.store)
	if found {
		m.state.keys.RecheckParked()
	}
	return err
}

// ErrNoMoves is what the reply to a step reads as, if its group is below the fourth level.
var ErrNoMoves = errors.New("slots cannot move below level 4; finish the upgrade, and run holdfast finalize")

// ErrLargeMigrationBatch refuses a step that only a group of the fifth level can take.
const ErrLargeMigrationBatch replyError = "ERR a write in these slots lately had a reply of nearly 8 MiB, which cannot move below level 5; " +
	"run holdfast finalize, or wait until its request ID has expired"

// readAnswer returns what a step answered. It aliases the reply.
func readAnswer(reply []byte) ([]byte, error) {
	header, answer, _ := bytes.Cut(reply, []byte("\r\n"))
	if bytes.Equal(reply, errorReply(errMalformed)) {
		return nil, ErrNoMoves
	}
	if len(header) == 0 || header[0] != '$' {
		return nil, replyError(strings.TrimPrefix(string(header), "-"))
	}
	return bytes.TrimSuffix(answer, []byte("\r\n")), nil
}

// AskOwnership returns a read whose reply is a MoveReport. Groups is how many the cluster was founded with.
func AskOwnership(g cluster.GroupID, groups int) Request {
	return moveStep{verb: stepAsk, group: g, groups: groups}.request()
}

// RetireGroup returns the write that retires a group, if that serves no slot and is idle. Its reply is a MoveReport.
func RetireGroup(g cluster.GroupID, groups int) Request {
	return moveStep{verb: stepRetire, group: g, groups: groups}.request()
}

// Handover makes the steps of one move.
type Handover struct {
	From cluster.GroupID
	// Groups is how many the cluster was founded with.
	Groups int
	Move
	// Until, if set, is a horizon at which Pack and PackNext stop. The source must be of the fifth level.
	Until keyspace.Cursor
}

func (h Handover) step(s moveStep) Request {
	if s.group, s.peer = h.From, h.To; s.verb >= stepOpen {
		s.group, s.peer = h.To, h.From
	}
	s.groups, s.epoch = h.Groups, h.Epoch
	return s.request()
}

// Begin opens a move, if the source serves the slots and MayBegin. The move has no epoch yet:
// the Handover's must be that of the source's record, so that a late copy does nothing. The
// reply is a MoveReport, as for Abort and Forget.
func (h Handover) Begin() Request {
	return h.step(moveStep{verb: stepBegin, slots: h.Slots, number: h.Rate})
}

// Abort ends the move, unless the slots have been released.
func (h Handover) Abort(reason string) Request {
	return h.step(moveStep{verb: stepAbort, data: []byte(reason)})
}

// Forget closes the move, once the target has adopted the slots with so many keys, or has dropped them.
func (h Handover) Forget(keys int64) Request { return h.step(moveStep{verb: stepForget, number: keys}) }

// ForgetAdopted is Forget, and also names the migration batches that the target adopted. That changes nothing
// in what the step does, at any level: see Machine.ErasesOtherCopy.
func (h Handover) ForgetAdopted(r Receipt) Request {
	return h.step(moveStep{verb: stepForget, number: r.Keys, after: r.sum})
}

// Pack asks the source for a Migration batch of about some size, which continues the target's copy. The source
// refuses with ErrForeignCopy unless its own data made every migration batch of that.
func (h Handover) Pack(from MoveProgress, size int) Request {
	return h.step(moveStep{verb: stepPack, after: from.sum, data: from.Cursor, until: h.Until, number: int64(size)})
}

// PackNext is Pack from wherever the source's last migration batch ended. That is a few migration batches after a cursor, which only guides reading ahead.
func (h Handover) PackNext(after keyspace.Cursor, size int) Request {
	return h.step(moveStep{verb: stepPackNext, data: after, until: h.Until, number: int64(size)})
}

// Release releases the slots, and is then as Pack. It refuses no copy, and does not depend on how much is left to send,
// since a replica that alone released the slots would give them two owners.
func (h Handover) Release(from MoveProgress, size int) Request {
	return h.step(moveStep{verb: stepRelease, after: from.sum, data: from.Cursor, number: int64(size)})
}

// Open readies the target, or asks how far it has come. The reply is a Receipt, as for Deliver and Drop.
func (h Handover) Open() Request { return h.step(moveStep{verb: stepOpen, slots: h.Slots}) }

// Deliver gives the target a migration batch. With the last, it adopts the slots.
func (h Handover) Deliver(p *MigrationBatch) Request {
	req := h.step(moveStep{verb: stepDeliver, data: p.encoded, number: int64(wire.Flags(p.Released))})
	req.Bulk = !p.To.InJournal() && !p.Released
	return req
}

// Drop has the target delete its copy. It may be sent only once the move is Aborted.
func (h Handover) Drop() Request { return h.step(moveStep{verb: stepDrop}) }
