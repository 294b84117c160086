package mover

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/kv"
)

// smallestInPieces keeps the migration batches of small values whole, whatever the window.
const smallestInPieces = 32 << 10

// staging is the state of a migration batch that goes in pieces. Only the oldest transfer has any under way.
type staging struct {
	sent     int // how many of the migration batch's bytes are in pieces that have begun
	underWay []*piece
}

type piece struct {
	from, to int
	sentAt   time.Duration
	call     *Call // nil until it is sent, and after a failure
}

// isRefused reports whether the target has answered with an error that sending the piece again would not end.
func (p *piece) isRefused() bool {
	return p.call != nil && (bytes.HasPrefix(p.call.Reply, []byte("-ERR")) || bytes.HasPrefix(p.call.Reply, []byte("-OOM")))
}

// isTooLarge reports whether a migration batch is far larger than anything that the way has been seen to carry in good time.
func (m *Mover) isTooLarge(p *kv.MigrationBatch) bool {
	return p.MayGoInPieces() && p.Size() > max(2*m.pace.window, 2*m.piecePace.window, smallestInPieces)
}

// stage sends the pieces of a transfer's migration batch, and reports whether the target has them all.
func (m *Mover) stage(t *transfer) bool {
	s, pace := t.staging, &m.piecePace
	m.stagedAt = m.now
	if i := slices.IndexFunc(s.underWay, (*piece).isRefused); i >= 0 {
		return m.takeReceipt(s.underWay[i].call.Reply)
	}
	s.underWay = slices.DeleteFunc(s.underWay, m.hasArrived)
	for s.sent < t.batch.Size() && pace.admit(m.now, len(s.underWay), false) {
		next := &piece{from: s.sent, to: min(s.sent+pace.batchSize(), t.batch.Size())}
		s.sent, s.underWay = next.to, append(s.underWay, next)
	}
	for _, p := range s.underWay {
		if p.call == nil && m.now >= p.sentAt {
			p.sentAt, p.call = m.now, m.host.Send(m.move.To, m.move.StagePiece(t.batch, p.from, p.to))
		}
	}
	return len(s.underWay) == 0
}

// hasArrived has a piece that failed sent again by itself, since among so many some are bound to fail on a bad line.
func (m *Mover) hasArrived(p *piece) bool {
	if p.call == nil || p.call.Reply == nil {
		return false
	}
	if _, err := kv.ReadReceipt(p.call.Reply); err != nil {
		m.obstacle = fmt.Sprintf(answered, m.move.To, err)
		p.call, p.sentAt = nil, m.now+restAfterFailure
		m.piecePace.slowDown()
		return false
	}
	m.piecePace.noteArrival(m.now-p.sentAt, false)
	m.progress.notePiece(p.to, m.now)
	return true
}
