package mover

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/tarrow/holdfast/internal/kv"
)

// transfer is a migration batch from the moment that it is asked for until the target has it. It passes
// through two logs, so several must be under way to keep either busy.
type transfer struct {
	began    time.Duration
	charged  int    // the bytes that the pace was told of when it began, if any
	until    []byte // its horizon, if it has one
	pack     *Call
	batch    *kv.MigrationBatch // nil until it is packed
	hashed   uint64             // after the release, the index of the hash that must confirm it
	staging  *staging           // nil unless it goes in pieces
	deliver  *Call              // nil until it is sent on
	repeated bool
}

// fill asks for more migration batches.
func (m *Mover) fill() {
	if m.move.Stage != kv.Released && !m.lookAhead() {
		if len(m.pipeline) == 0 {
			m.obstacle = fmt.Sprintf("the leader of group %d is waiting for its disk", m.move.From)
		}
		return
	}
	if m.move.Stage == kv.Released || m.ending.isNear {
		if len(m.pipeline) == 0 {
			m.begin(m.nextOfEnding(), 0)
		}
		return
	}
	hasTurn := func() bool { return len(m.pipeline) == 0 || !m.horizon.wasMet }
	for size := m.pace.batchSize(); hasTurn() && m.pace.admit(m.now, len(m.pipeline), m.receipt.Cursor.InJournal()); {
		if len(m.pipeline) == 0 {
			m.begin(m.move.Pack(m.receipt.MoveProgress, size), size)
		} else {
			m.begin(m.move.PackNext(m.receipt.Cursor, size), size)
		}
	}
}

func (m *Mover) begin(pack kv.Request, charged int) {
	m.pipeline = append(m.pipeline, &transfer{began: m.now, charged: charged, until: m.move.Until, pack: m.host.Send(m.move.From, pack)})
}

// collect acts on the calls of transfers that have ended, in order.
func (m *Mover) collect() {
	for _, t := range m.pipeline {
		if t.deliver == nil && !m.sendOn(t) {
			break
		}
	}
	for len(m.pipeline) > 0 {
		if t := m.pipeline[0]; t.deliver == nil || t.deliver.Reply == nil || m.awaitsClock(t) || !m.takeReceipt(t.deliver.Reply) || !m.settle(t) {
			return
		}
		m.pipeline = m.pipeline[1:]
	}
}

// sendOn holds a migration batch of released slots back until a majority have packed the same, since such a move can no longer be aborted.
func (m *Mover) sendOn(t *transfer) (sent bool) {
	switch {
	case t.batch == nil && !m.takeMigrationBatch(t):
	case t.staging != nil:
		if t == m.pipeline[0] && m.stage(t) {
			m.deliver(t)
		}
	case m.host.Agreed() >= t.hashed:
		m.deliver(t)
	case m.now-t.began > awaitConfirmation:
		m.fail(unconfirmed, m.move.From)
	}
	return t.deliver != nil
}

func (m *Mover) deliver(t *transfer) {
	if t.staging != nil {
		t.deliver = m.host.Send(m.move.To, m.move.DeliverStaged(t.batch))
	} else {
		t.deliver = m.host.Send(m.move.To, m.move.Deliver(t.batch))
	}
}

func (m *Mover) takeMigrationBatch(t *transfer) (packed bool) {
	if t.pack.Reply == nil {
		return false
	}
	batch, err := kv.ReadMigrationBatch(t.pack.Reply)
	if err != nil {
		m.fail(answered, m.move.From, err)
		m.isHopeless = errors.Is(err, kv.ErrForeignCopy) || errors.Is(err, kv.ErrClaimedElsewhere)
		return false
	}
	m.horizon.wasMet = t.until != nil && bytes.Equal(batch.To, t.until)
	if t.charged > 0 && !m.receipt.Cursor.InJournal() { // a migration batch takes whole values, however large
		m.pace.charge(max(0, batch.Size()-t.charged))
	}
	if t.batch = batch; batch.Released {
		t.hashed = m.host.Hashed()
	}
	isLarge := m.isTooLarge(batch)
	if m.ending.notePacked(batch, isLarge, m.now); isLarge && m.ending.churn < mostChurn {
		t.staging = new(staging)
	}
	return true
}

// settle reports whether the target has taken the oldest transfer's migration batch.
func (m *Mover) settle(t *transfer) bool {
	switch {
	case m.receipt.Adopted || m.receipt.EndsWith(t.batch) || bytes.Compare(m.receipt.Cursor, t.batch.To) > 0:
		if t.began >= m.stagedAt { // or else it has waited for pieces, which says nothing of the way
			m.pace.noteArrival(m.now-t.began, t.batch.To.InJournal())
		}
		m.progress.note(t.batch, max(m.now, m.pace.nextAt)) // to wait for the rate is not to be stuck
		m.obstacle = "the slots change faster than they are sent"
		m.judgeEnding(t)
		return true
	case !t.repeated: // links keep no order, so it may have overtaken the one before
		t.repeated = true
		m.deliver(t)
	default:
		m.fail("group %d takes no batch of the move", m.move.To)
	}
	return false
}
