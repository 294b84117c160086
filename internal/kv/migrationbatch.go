package kv

import (
	"bytes"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/wire"
)

// MigrationBatch is a piece of the slots that are moving. It continues the migration batch with a given checksum, so its
// own checksum stands for the whole copy so far.
type MigrationBatch struct {
	after, sum uint64
	To         keyspace.Cursor
	// Left is how many bytes of the journal lay after it.
	Left int64
	// Backlog is about how many bytes it would take to send those, or zero if that is not known.
	Backlog int64
	// Released says that the source had stopped serving the slots.
	Released bool
	// Clock is that of the source's log, as of the release if that has come.
	Clock            int64
	version, idFloor int64
	shutIDs          []dateRun // from the fifth level on
	// newestQueued is in the last migration batch, from the sixth level on: see queueBehind.
	newestQueued []MessageID
	slotReadings []slotReading // from the sixth

	level          level.Level
	edits, encoded []byte
}

const errSpoiltMigrationBatch replyError = "ERR a parcel of slots does not match its checksum"

// IsWhole reports whether the migration batch completes a copy of the slots as they were when it was packed.
func (p *MigrationBatch) IsWhole() bool { return p.To.InJournal() && p.Left == 0 }

// IsLast reports whether the target adopts the slots with this migration batch.
func (p *MigrationBatch) IsLast() bool { return p.Released && p.IsWhole() }

func (p *MigrationBatch) hasShutIDs() bool { return p.level >= level.Fifth && p.IsLast() }

func (p *MigrationBatch) hasNewestQueued() bool { return p.level >= level.Sixth && p.IsLast() }

// Size is in bytes.
func (p *MigrationBatch) Size() int { return len(p.encoded) }

func (p *MigrationBatch) encode() (encoded []byte, sum uint64) {
	b := make([]byte, 0, len(p.edits)+len(p.To)+9*binary.MaxVarintLen64)
	b = wire.Append(b, uint64(p.level), uint64(p.Left), wire.Flags(p.Released, p.Backlog > 0), uint64(p.Clock), uint64(p.version), uint64(p.idFloor))
	if b = wire.AppendBytes(wire.Append(b, p.after), p.To); p.hasShutIDs() {
		b = appendRuns(b, p.shutIDs)
	}
	if p.hasNewestQueued() {
		b = wire.AppendBytes(b, appendMessageIDs(nil, p.newestQueued))
	}
	if p.level >= level.Sixth {
		b = appendSlotReadings(b, p.slotReadings)
	}
	if p.Backlog > 0 {
		b = wire.Append(b, uint64(p.Backlog))
	}
	b = append(b, p.edits...)
	sum = xxhash.Sum64(b)
	return binary.BigEndian.AppendUint64(b, sum), sum
}

func decodeMigrationBatch(b []byte) (*MigrationBatch, error) {
	end := len(b) - 8
	if end < 0 || xxhash.Sum64(b[:end]) != binary.BigEndian.Uint64(b[end:]) {
		return nil, errSpoiltMigrationBatch
	}
	r := wire.NewReader(b[:end])
	p, hasBacklog := &MigrationBatch{level: level.Level(r.Uint()), Left: int64(r.Uint()), sum: binary.BigEndian.Uint64(b[end:]), encoded: b}, false
	r.Flags(&p.Released, &hasBacklog)
	p.Clock, p.version, p.idFloor, p.after, p.To = int64(r.Uint()), int64(r.Uint()), int64(r.Uint()), r.Uint(), r.Bytes()
	if p.hasShutIDs() {
		p.shutIDs = readRuns(r)
	}
	if p.hasNewestQueued() {
		p.newestQueued = readMessageIDs(r.Bytes())
	}
	if p.level >= level.Sixth {
		p.slotReadings = readSlotReadings(r)
	}
	if hasBacklog {
		p.Backlog = int64(r.Uint())
	}
	if p.edits = r.Rest(); r.Failed() {
		return nil, errSpoiltMigrationBatch
	}
	return p, nil
}

// ReadMigrationBatch reads the reply to Pack or Release, and keeps it.
func ReadMigrationBatch(reply []byte) (*MigrationBatch, error) {
	answer, err := readAnswer(reply)
	if err != nil {
		return nil, err
	}
	return decodeMigrationBatch(answer)
}

// MoveProgress is how far one end of a move has come.
type MoveProgress struct {
	// Cursor is where the last migration batch ended.
	Cursor keyspace.Cursor
	// Bytes is how much the source has packed, and Keys how many the target holds.
	Bytes, Keys int64

	sum   uint64 // of the last migration batch; zero before the first
	clock int64  // the source's, at the release; at a target, that of the last migration batch if it left no change behind
}

// EndsWith reports whether a migration batch was the last.
func (p *MoveProgress) EndsWith(batch *MigrationBatch) bool { return p.sum == batch.sum }

func progressKey(source cluster.GroupID) []byte {
	return binary.BigEndian.AppendUint16([]byte{keyspace.SpaceProgress}, uint16(source))
}

func (p *MoveProgress) append(b []byte) []byte {
	return wire.AppendBytes(wire.Append(b, uint64(p.Bytes), uint64(p.Keys), p.sum, uint64(p.clock)), p.Cursor)
}

func readProgress(r *wire.Reader) MoveProgress {
	return MoveProgress{Bytes: int64(r.Uint()), Keys: int64(r.Uint()), sum: r.Uint(), clock: int64(r.Uint()), Cursor: bytes.Clone(r.Bytes())}
}

// progressFrom returns the progress of the last move from a group, which may be this one. It is zero before the first migration batch.
func (m *Machine) progressFrom(source cluster.GroupID) (MoveProgress, error) {
	saved, _, err := m.store.Get(progressKey(source))
	return readProgress(wire.NewReader(saved)), err
}

// MoveReport is what a group says of its slots, and of its outgoing move.
type MoveReport struct {
	Ownership *Ownership
	MoveProgress
}

// ReadMoveReport reads a reply.
func ReadMoveReport(reply []byte) (report MoveReport, err error) {
	answer, err := readAnswer(reply)
	if err == nil {
		r := wire.NewReader(answer)
		report.MoveProgress = readProgress(r)
		report.Ownership, err = DecodeOwnership(r.Rest())
	}
	return report, err
}

// Receipt is what a target says of a move.
type Receipt struct {
	Adopted bool
	// Clock is that of the target's log.
	Clock int64
	MoveProgress
}

// ReadReceipt reads a reply.
func ReadReceipt(reply []byte) (Receipt, error) {
	answer, err := readAnswer(reply)
	if err != nil {
		return Receipt{}, err
	}
	r := wire.NewReader(answer)
	receipt := Receipt{Adopted: r.Uint() == 1, Clock: int64(r.Uint()), MoveProgress: readProgress(r)}
	return receipt, r.Close()
}
