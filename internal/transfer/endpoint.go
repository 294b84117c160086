package transfer

import (
	"cmp"
	"errors"
	"math"
	"math/rand/v2"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

const (
	// A stream travels in numbered pieces, of which a window may be unread.
	maxPieceBytes = 60 << 10
	windowPieces  = 64
	// WindowBytes is about the most that a sender takes which its receiver has not read.
	WindowBytes = windowPieces * maxPieceBytes
	// DefaultPatience is long enough for a network to be repaired by hand.
	DefaultPatience = 2 * time.Minute
	// Never is what Flush returns when time alone will call for nothing.
	Never = time.Duration(math.MaxInt64)
)

// ErrCancelled ends a transfer that this node no longer wants.
var ErrCancelled = errors.New("the transfer was cancelled")

// Config describes an Endpoint.
type Config struct {
	// Seed must differ each time a node starts.
	Seed [32]byte
	// BytesPerSecond limits all outgoing transfers together. Zero means no limit.
	BytesPerSecond int64
	// Accept is told of each new incoming transfer, and must see it read and finished.
	// The function that it returns is called when it is worth calling Read again.
	// Neither may call the Endpoint or its transfers.
	Accept func(*Incoming) (wake func())

	// Patience is how long both ends keep a silent transfer, to resume it. PieceBytes is
	// the size of a piece. The simulator lowers both from their defaults.
	Patience   time.Duration
	PieceBytes int
}

// Endpoint is one node's side of all its transfers. After any call to it or to one of its
// transfers, the caller must call Flush. None of them is safe for concurrent use.
type Endpoint struct {
	sender   sender
	receiver receiver
	outbox   outbox
	nextTick time.Duration
}

// New returns an endpoint with no transfers.
func New(c Config) *Endpoint {
	c.Patience, c.PieceBytes = cmp.Or(c.Patience, DefaultPatience), cmp.Or(c.PieceBytes, maxPieceBytes)
	e, random := &Endpoint{}, rand.New(rand.NewChaCha8(c.Seed))
	e.sender = sender{config: &c, random: random, outbox: &e.outbox}
	e.receiver = receiver{config: &c, random: random, outbox: &e.outbox, outcomes: map[cluster.NodeID][]message{}}
	return e
}

// Send begins a transfer, and cancels any earlier one of the same group to the same node.
// Wake is called when it is worth calling Write or Outcome again. It may not call the
// Endpoint or its transfers.
func (e *Endpoint) Send(group cluster.GroupID, to cluster.NodeID, offer Offer, wake func()) *Outgoing {
	e.Cancel(group, to)
	return e.sender.add(group, to, offer, wake)
}

// Cancel ends the transfer of a group to a node, if there is one.
func (e *Endpoint) Cancel(group cluster.GroupID, to cluster.NodeID) {
	for _, o := range e.sender.open {
		if o.group == group && o.to == to {
			o.abandon(ErrCancelled)
		}
	}
}

// CancelAll ends every transfer, in both directions.
func (e *Endpoint) CancelAll() {
	for _, o := range e.sender.open {
		o.abandon(ErrCancelled)
	}
	for _, in := range e.receiver.open {
		in.Finish(ErrCancelled)
	}
}

// Receive takes a message from another node's endpoint, and keeps it.
func (e *Endpoint) Receive(now time.Duration, from cluster.NodeID, encoded []byte) {
	switch m, valid := decode(encoded); {
	case !valid:
	case m.kind == kindPiece || m.kind == kindAbandoned:
		e.receiver.receive(now, from, m)
	default:
		e.sender.receive(now, from, m)
	}
}

// Flush emits the messages that are due, and returns when it must next be called if nothing
// else happens. Emit owns each message, and may lose, repeat or reorder them.
func (e *Endpoint) Flush(now time.Duration, emit func(to cluster.NodeID, message []byte)) (next time.Duration) {
	if now >= e.nextTick {
		e.nextTick = now + tickInterval
		e.sender.tick(now)
		e.receiver.tick(now)
	}
	next = e.sender.transmit(now)
	e.receiver.forgetEnded()
	for _, m := range e.outbox {
		emit(m.to, m.encode())
	}
	clear(e.outbox)
	e.outbox = e.outbox[:0]
	if len(e.sender.open)+len(e.receiver.open) > 0 {
		next = min(next, e.nextTick)
	}
	return next
}

// SetRate changes Config.BytesPerSecond.
func (e *Endpoint) SetRate(bytesPerSecond int64) { e.sender.config.BytesPerSecond = bytesPerSecond }
