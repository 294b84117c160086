package admission

import (
	"time"

	"github.com/tarrow/holdfast/internal/apply"
	"github.com/tarrow/holdfast/internal/fifo"
	"github.com/tarrow/holdfast/internal/guard"
)

// A leader sheds a request that would wait too long. Every wait is measured up to the moment when
// its queue last moved. So an outage, an election or a stalled disk sheds nothing: those are the
// guard's business, and the lead will pass, and the requests with it.

// Load is what a leader can tell of the queues around its log.
type Load interface {
	// MachineQueue is how long new work would wait for the state machine, and how
	// many requests the leader has taken since that was given its oldest work.
	MachineQueue() (wait time.Duration, requests uint64)
	// NodeBacklog adds up Backlog.Bytes over the groups that the node leads, which share its disk and its links.
	NodeBacklog(large bool) int
	// UnloggedBytes is the size of the writes that the leader keeps until it can date them.
	UnloggedBytes() int
	// HeldBackBytes and NeedsLongerThan are as in replica.Leader, and SlowestRoundTrip as in guard.Group.
	HeldBackBytes() int
	NeedsLongerThan(time.Duration) bool
	SlowestRoundTrip() time.Duration
}

// Backlog is the entries that a leader has proposed in its term, and not yet seen committed.
type Backlog struct {
	node *guard.Node
	load Load

	entries []proposal
	bytes   int
	// largeBytes is the part of that which is in large writes. Small ones share entries, so an entry's size does not tell.
	largeBytes  int
	committedAt time.Duration // when the last entry left
	pace        commitPace
}

type proposal struct {
	at      time.Duration
	index   uint64
	bytes   int
	large   int // of those bytes
	backlog int // the uncommitted bytes once it had joined them
}

// commitPace is how fast a backlog commits, while that is known to be the limit. The oldest entry shows a
// wait only after it has happened, and requests that were shed together may come back together.
type commitPace struct {
	perByte float64 // nanoseconds
	until   time.Duration
}

// NewBacklog returns an empty one.
func NewBacklog(node *guard.Node, load Load) Backlog { return Backlog{node: node, load: load} }

// Proposed takes an entry of some bytes, part of which are in large writes.
func (b *Backlog) Proposed(index uint64, bytes, large int) {
	b.bytes, b.largeBytes = b.bytes+bytes, b.largeBytes+large
	b.entries = append(b.entries, proposal{at: b.node.Awake(), index: index, bytes: bytes, large: large, backlog: b.bytes})
}

// Committed takes out the entries up to an index.
func (b *Backlog) Committed(index uint64) {
	for ; len(b.entries) > 0 && b.entries[0].index <= index; b.entries = fifo.Pop(b.entries) {
		p := &b.entries[0]
		b.notePace(p)
		b.bytes, b.largeBytes, b.committedAt = b.bytes-p.bytes, b.largeBytes-p.large, b.node.Awake()
	}
}

func (b *Backlog) notePace(p *proposal) {
	if p.backlog <= backlogBytes {
		return
	}
	wait := b.node.Awake() - p.at - b.load.SlowestRoundTrip()
	if b.pace.perByte = float64(wait) / float64(p.backlog); wait > MaxWait {
		b.pace.until = b.node.Awake() + Deadline
	}
}

// Bytes is the uncommitted bytes that count against a write. Large ones do not count against
// a small one, since shedding them will end that part of the wait.
func (b *Backlog) Bytes(large bool) int {
	if large {
		return b.bytes
	}
	return b.bytes - b.largeBytes
}

// ShedsRead reports whether to refuse a read. Own says that it is from one of this node's clients.
func (b *Backlog) ShedsRead(own bool) bool { return b.machineIsLate(own, false) }

// ShedsWrite reports whether to refuse a write of the given size.
func (b *Backlog) ShedsWrite(own bool, size int) bool {
	large := size >= apply.LargeBytes
	return b.machineIsLate(own, !large) || b.commitWait(large) > MaxWait || b.linksAreFull(large) || b.holdsTooMuch(large) || b.awaitsCatchUp()
}

// machineIsLate ranks requests, so that those are shed first whose refusal helps most.
func (b *Backlog) machineIsLate(own, smallWrite bool) bool {
	wait, requests := b.load.MachineQueue()
	switch crowded := requests > Crowd; {
	case crowded && !own:
		// Refusing it costs next to nothing, whereas the leader's own clients cost as much to refuse as to serve.
		return wait > MaxWait/4
	case !crowded && smallWrite:
		// So few requests make so long a wait only if some are heavy, and this one is not.
		return wait > 2*MaxWait
	}
	return wait > MaxWait
}

// commitWait is how long a backlog keeps commits waiting, beyond a round trip.
func (b *Backlog) commitWait(large bool) time.Duration {
	backlog := b.Bytes(large)
	if b.node.DiskStall() > MaxWait/2 {
		backlog = b.load.NodeBacklog(large)
	}
	if backlog <= backlogBytes || len(b.entries) == 0 {
		return 0
	}
	wait := b.committedAt - b.entries[0].at - b.load.SlowestRoundTrip()
	if b.node.Awake() < b.pace.until {
		return max(wait, time.Duration(b.pace.perByte*float64(backlog)))
	}
	return wait
}

// linksAreFull reports whether a follower that the group needs is behind a link with no room.
// One that the group has only now come to need must first take all that it missed.
func (b *Backlog) linksAreFull(large bool) bool {
	heldBack, spared := b.load.HeldBackBytes(), b.bytes-b.Bytes(large)
	return heldBack > 0 && max(heldBack-spared, b.load.NodeBacklog(large)) > fewBytes
}

func (b *Backlog) holdsTooMuch(large bool) bool {
	return max(b.bytes, b.load.UnloggedBytes()) > MaxHeldBytes || large && b.load.NodeBacklog(true) > MaxHeldBytes
}

// awaitsCatchUp reports whether commits have long waited for a follower that will not be level in time for a new write either.
func (b *Backlog) awaitsCatchUp() bool {
	return len(b.entries) > 0 && b.node.Awake()-b.entries[0].at > Deadline && b.load.NeedsLongerThan(Deadline)
}
