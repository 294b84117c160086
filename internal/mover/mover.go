package mover

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
)

const (
	// GiveUpAfter is how long a move may make no progress before it is aborted, since its journal
	// grows meanwhile. Once the slots are released there is no way back, and no limit.
	GiveUpAfter = time.Minute
	// restAfterFailure keeps a refusal from being asked for again at once.
	restAfterFailure = 20 * time.Millisecond
	// restAfterLargeMigrationBatch is longer, since released slots must send those megabytes until the target takes them.
	restAfterLargeMigrationBatch = time.Second

	answered = "group %d answered %v"
)

// Host is the node on which a Mover runs, and its replica of the source.
type Host interface {
	// Send has a group run a request.
	Send(g cluster.GroupID, req kv.Request) *Call
	// Applied is the index of the last entry that the replica has applied, and Agreed that of
	// the last after which a majority are known to have had the same running hash.
	Applied() uint64
	Agreed() uint64
	// Hashed is the index of the replica's latest running hash, which covers every release that it has answered.
	Hashed() uint64
	// Lookahead runs one beside the state machine. The reply is its horizon, or is empty if it could not
	// be run. The call is nil if the migration batches need no horizon, or can have none.
	Lookahead(*kv.Lookahead) *Call
	InDispute() bool
	WasRemoved(g cluster.GroupID) bool
}

// Call is a request on its way.
type Call struct {
	// Reply is nil until the call has ended, as each does within a few seconds.
	Reply []byte
}

// Mover drives one move.
type Mover struct {
	host Host
	move kv.Handover
	now  time.Duration

	// asked is the one call under way that is not about a migration batch, and then takes its reply.
	asked     *Call
	then      func(reply []byte)
	restUntil time.Duration

	// receipt is the target's latest. It is good to go on from only while isOpen.
	receipt   kv.Receipt
	isOpen    bool
	isDropped bool

	pipeline []*transfer
	horizon  horizon
	pace     pace
	// piecePace is apart, since a piece passes through one log, and a migration batch through two. StagedAt is when any was last under way.
	piecePace pace
	stagedAt  time.Duration
	ending    ending

	progress   progress
	obstacle   string // what last stood in the way
	isHopeless bool
}

// New returns a mover for a move that has begun.
func New(host Host, move kv.Handover, now time.Duration) *Mover {
	return &Mover{host: host, move: move, progress: newProgress(now), pace: newPace(move.Rate), piecePace: newPace(0)}
}

// Epoch is that of the move.
func (m *Mover) Epoch() uint64 { return m.move.Epoch }

// Advance does whatever can be done, given the move's stage in the replica's data. It should be
// called whenever a Call has ended, and every few milliseconds.
func (m *Mover) Advance(now time.Duration, stage kv.MoveStage) {
	m.now, m.move.Stage = now, stage
	if m.asked != nil {
		reply := m.asked.Reply
		if reply == nil {
			return
		}
		m.asked = nil
		m.then(reply)
	}
	m.collect()
	switch {
	case now < m.restUntil:
	case m.receipt.Adopted:
		m.ask(m.move.From, m.move.ForgetAdopted(m.receipt), m.rest)
	case stage == kv.Aborted && (m.isDropped || m.host.WasRemoved(m.move.To)):
		m.ask(m.move.From, m.move.Forget(m.receipt.Keys), m.rest)
	case stage == kv.Aborted:
		m.pipeline = nil
		m.ask(m.move.To, m.move.Drop(), func(reply []byte) { m.isDropped = m.takeReceipt(reply) })
	case stage == kv.Copying && m.host.WasRemoved(m.move.To):
		m.ask(m.move.From, m.move.Abort(fmt.Sprintf("group %d has been removed", m.move.To)), m.rest)
	case stage == kv.Copying && m.isHopeless:
		m.ask(m.move.From, m.move.Abort(m.obstacle), m.rest)
	case stage == kv.Copying && now-m.progress.at > GiveUpAfter:
		m.ask(m.move.From, m.move.Abort(fmt.Sprintf("it made no progress for %s: %s", GiveUpAfter, m.obstacle)), m.rest)
	case stage == kv.Copying && m.host.InDispute():
		m.fail("the copies of group %d differ; see holdfast doctor", m.move.From)
	case !m.isOpen:
		m.ask(m.move.To, m.move.Open(), func(reply []byte) { m.isOpen = m.takeReceipt(reply) })
	default:
		m.fill()
	}
}

func (m *Mover) ask(g cluster.GroupID, req kv.Request, then func(reply []byte)) {
	m.asked, m.then = m.host.Send(g, req), then
}

// rest follows a step whose success shows in the move's stage.
func (m *Mover) rest([]byte) { m.restUntil = m.now + restAfterFailure }

// fail gives up the migration batches under way. The target will be asked which it has.
func (m *Mover) fail(format string, values ...any) {
	m.obstacle, m.pipeline, m.isOpen = fmt.Sprintf(format, values...), nil, false
	m.ending.isReady = false  // the journal may be long again by the next try
	m.ending.wasLarge = false // or a migration batch that has failed whole would go whole again
	m.pace.slowDown()
	m.piecePace.slowDown()
	m.rest(nil)
}

func (m *Mover) takeReceipt(reply []byte) (ok bool) {
	receipt, err := kv.ReadReceipt(reply)
	if err != nil {
		m.fail(answered, m.move.To, err)
		m.isHopeless = bytes.HasPrefix(reply, []byte("-OOM")) // and its copy takes room that the target needs
		if errors.Is(err, kv.ErrLargeMigrationBatch) {
			m.isHopeless, m.restUntil = true, m.now+restAfterLargeMigrationBatch
		}
		return false
	}
	if len(receipt.Cursor) == 0 && len(m.receipt.Cursor) > 0 { // the target has been flushed
		m.progress = newProgress(m.now)
	}
	m.receipt = receipt
	return true
}
