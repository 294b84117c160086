package kv

import (
	"encoding/binary"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/level"
)

// A migration batch takes whole values, so it may be too large for a narrow line to carry within a request's deadline. From the
// fifth level on it can travel in pieces, which the target only stores. A last step joins them, and delivers the result
// as any migration batch. The migration batch's checksum covers the whole, so a piece that is missing, late or repeated does no harm.

// MayGoInPieces reports whether StagePiece can take the migration batch. Released slots wait for theirs, so those go whole.
func (p *MigrationBatch) MayGoInPieces() bool { return p.level >= level.Fifth && !p.Released }

// StagePiece gives the target some bytes of the migration batch that is to come next. The reply is a Receipt.
func (h Handover) StagePiece(p *MigrationBatch, from, to int) Request {
	data := append(binary.BigEndian.AppendUint64(nil, p.sum), p.encoded[from:to]...)
	req := h.step(moveStep{verb: stepStage, after: p.after, number: int64(from), data: data})
	req.Bulk = !p.To.InJournal()
	return req
}

// DeliverStaged is Deliver for a migration batch whose pieces have all been staged. It does nothing if they have not.
func (h Handover) DeliverStaged(p *MigrationBatch) Request {
	return h.step(moveStep{verb: stepDeliver, after: p.sum})
}

// pieceKey is in the range that a source uses for its packed migration batches. A group never imports from itself.
func pieceKey(source cluster.GroupID, sum, offset uint64) []byte {
	return binary.BigEndian.AppendUint64(packedKey(source, sum), offset)
}

func (m *Machine) stagePiece(s moveStep) error {
	if len(s.data) < 8 || s.number+int64(len(s.data)) > MaxMoveStep {
		return errSpoiltMigrationBatch
	}
	progress, err := m.progressFrom(s.peer)
	if err == nil && s.after == progress.sum {
		m.store.Set(pieceKey(s.peer, binary.BigEndian.Uint64(s.data), uint64(s.number)), s.data[8:])
	}
	return err
}

// takeStaged allows for pieces that overlap, since two movers may have cut one migration batch differently.
func (m *Machine) takeStaged(in Import, sum uint64) error {
	var joined []byte
	err := m.store.Scan(pieceKey(in.From, sum, 0), pieceKey(in.From, sum, MaxMoveStep), func(key, piece []byte) bool {
		known := len(joined) - int(binary.BigEndian.Uint64(key[len(key)-8:]))
		if known >= 0 && known < len(piece) {
			joined = append(joined, piece[known:]...)
		}
		return known >= 0
	})
	if _, errMissing := decodeMigrationBatch(joined); err != nil || errMissing != nil {
		return err
	}
	if err := m.dropPieces(in.From); err != nil {
		return err
	}
	return m.takeMigrationBatch(in, joined)
}

// dropPieces writes nothing if there are none, as is always so below the fifth level.
func (m *Machine) dropPieces(source cluster.GroupID) error {
	start, end, found := pieceKey(source, 0, 0), progressKey(source+1), false
	err := m.store.Scan(start, end, func(_, _ []byte) bool {
		found = true
		return false
	})
	if found {
		m.store.DeleteRange(start, end)
	}
	return err
}
