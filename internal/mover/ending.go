package mover

import (
	"fmt"
	"time"

	"github.com/tarrow/holdfast/internal/kv"
)

const (
	// Nobody serves the slots while the last parcel travels, which takes about as long as the one
	// before. So the release waits for one to be quick, but on slow links not for ever.
	quickParcel, awaitQuickParcel = 30 * time.Millisecond, 3 * time.Second
	// maxSkew is how far the two logs' clocks may differ. The later one holds after the move, so
	// keys that are under the other may expire early by as much.
	maxSkew = time.Second
	// restInEnding is the time between parcels while the release waits.
	restInEnding = 20 * time.Millisecond
)

// ending is the last part of a move, when the copy keeps up with the journal.
type ending struct {
	isNear  bool // the last parcel to be packed had every change
	isReady bool // the next may release the slots

	// These are as of the first parcel with every change.
	since time.Duration
	index uint64
}

func (m *Mover) nextOfEnding() kv.Request {
	if m.ending.isReady || m.move.Stage == kv.Released {
		m.ending.isReady = false
		return m.move.Release(m.receipt.MoveProgress, max(m.pace.window, largestParcel))
	}
	return m.move.Pack(m.receipt.MoveProgress, m.pace.window)
}

// judgeEnding decides, after each transfer, whether to release the slots with the next.
func (m *Mover) judgeEnding(t *transfer) {
	e := &m.ending
	if e.isReady = false; !t.parcel.IsWhole() || t.parcel.Released || !m.receipt.EndsWith(t.parcel) {
		return
	}
	if e.index == 0 {
		e.since, e.index = m.now, m.host.Applied()
	}
	took, ahead := m.now-t.began, time.Duration(m.receipt.Clock-t.parcel.Clock)*time.Millisecond
	switch {
	case m.host.Agreed() < e.index: // the hash covers the checksum of every parcel
		m.obstacle = fmt.Sprintf("too few replicas of group %d have confirmed what was sent", m.move.From)
	case ahead < -maxSkew || ahead > maxSkew+took:
		m.obstacle = fmt.Sprintf("the clocks of groups %d and %d differ by %s; check the nodes' clocks", m.move.From, m.move.To, ahead.Abs())
	case took > quickParcel && m.now-e.since < awaitQuickParcel:
	default:
		e.isReady = true
		return
	}
	m.restUntil = m.now + restInEnding
}
