package mover

import (
	"errors"
	"fmt"
	"time"

	"github.com/tarrow/holdfast/internal/kv"
)

const (
	// Nobody serves the slots while the last migration batch travels, which takes about as long as the one
	// before. So the release waits for one to be quick, but on slow links not for ever.
	quickMigrationBatch, awaitQuickMigrationBatch = 30 * time.Millisecond, 3 * time.Second
	// maxSkew is how far the two logs' clocks may differ. If the source's is the later, the
	// released slots wait for the target's to reach it.
	maxSkew = time.Second
	// restInEnding is the time between migration batches while the release waits.
	restInEnding = 20 * time.Millisecond
	// After awaitConfirmation the last migration batch is packed again, so that the replicas send new hashes.
	awaitConfirmation = 3 * time.Second
	// Large values may change so often that no migration batch has every change. If none has for awaitWholeMigrationBatch, though
	// the journal's end was in sight, the slots may be released with a backlog that takes up to longestPause to send.
	awaitWholeMigrationBatch, longestPause = 3 * time.Second, time.Second
	// mostChurn is explained at ending.churn.
	mostChurn = 2

	unconfirmed = "too few replicas of group %d have confirmed what was sent"
)

// ending is the last part of a move, when the copy keeps up with the journal.
type ending struct {
	isNear  bool // the last migration batch to be packed had every change, or as many as can be hoped for
	isReady bool // the next may release the slots

	// churn rises with each large migration batch that gains nothing on the journal, and falls with one that does. At mostChurn, large values
	// keep changing. The release's migration batch will carry them whole, so the next ones go whole too, and show how long that takes.
	churn    int
	wasLarge bool  // the last migration batch was, and had the journal's end in sight
	backlog  int64 // which it left

	behindSince time.Duration // when migration batches began to leave a known backlog, or zero

	// These are as of the first migration batch that left little enough.
	since time.Duration
	index uint64
	clock int64

	repeatAt time.Duration // see awaitsClock
}

func (e *ending) notePacked(p *kv.MigrationBatch, isLarge bool, now time.Duration) {
	if p.Backlog == 0 {
		e.behindSince = 0
	} else if e.behindSince == 0 {
		e.behindSince = now
	}
	e.isNear = p.IsWhole() || p.Backlog > 0 && now-e.behindSince > awaitWholeMigrationBatch
	switch isLarge = isLarge && (p.IsWhole() || p.Backlog > 0); {
	case !isLarge || !e.wasLarge:
		e.churn = 0
	case p.Backlog+int64(p.Size())/2 > e.backlog:
		e.churn = min(e.churn+1, mostChurn)
	default:
		e.churn = max(e.churn-1, 0)
	}
	e.wasLarge, e.backlog = isLarge, p.Backlog
}

// leavesLittle reports whether the pause would be short after a transfer that has just ended. Near the
// end migration batches go one at a time, as they do after the release, so this one's time stands for theirs.
func (m *Mover) leavesLittle(t *transfer) bool {
	batches := 2 + t.batch.Backlog/int64(t.batch.Size())
	return t.batch.IsWhole() || m.ending.isNear && t.batch.Backlog > 0 && time.Duration(batches)*(m.now-t.began) <= longestPause
}

func (m *Mover) nextOfEnding() kv.Request {
	if m.ending.isReady || m.move.Stage == kv.Released {
		m.ending.isReady = false
		return m.move.Release(m.receipt.MoveProgress, max(m.pace.window, largestMigrationBatch))
	}
	return m.move.Pack(m.receipt.MoveProgress, m.pace.window)
}

// judgeEnding decides, after each transfer, whether to release the slots with the next.
func (m *Mover) judgeEnding(t *transfer) {
	e := &m.ending
	if e.isReady = false; t.staging != nil || !m.leavesLittle(t) || t.batch.Released || !m.receipt.EndsWith(t.batch) {
		return
	}
	if e.index == 0 {
		e.since, e.index, e.clock = m.now, m.host.Applied(), t.batch.Clock
	}
	took, ahead := m.now-t.began, time.Duration(m.receipt.Clock-t.batch.Clock)*time.Millisecond
	switch {
	case m.host.Agreed() < e.index: // the hash covers the checksum of every migration batch
		m.obstacle = fmt.Sprintf(unconfirmed, m.move.From)
	case ahead < -maxSkew || ahead > maxSkew+took || m.receipt.Clock < e.clock: // a clock that has run ahead may stand still
		m.obstacle = fmt.Sprintf("the clocks of groups %d and %d differ by %s; check the nodes' clocks", m.move.From, m.move.To, ahead.Abs())
	case took > quickMigrationBatch && m.now-e.since < awaitQuickMigrationBatch:
	default:
		e.isReady = true
		return
	}
	m.restUntil = m.now + restInEnding
}

// awaitsClock reports whether the target has put off the last migration batch for the sake of its clock. It
// sends that again at once the first time, since the clocks usually differ by less than a commit takes.
func (m *Mover) awaitsClock(t *transfer) bool {
	if _, err := kv.ReadReceipt(t.deliver.Reply); !errors.Is(err, kv.ErrClockBehind) {
		return false
	}
	if e := &m.ending; m.now >= e.repeatAt {
		e.repeatAt = m.now + min(maxSkew, (m.now-t.began)/4)
		m.deliver(t)
	}
	return true
}
