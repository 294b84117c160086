package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// A leader resigns if the followers that it needs take no entries, since another may have better
// paths to them. It must not if they take entries as fast as a line or a disk allows, even if those are
// another group's: any other leader would wait in the same queue.

// progressBytes is the least that a follower that lags must take to show progress.
const progressBytes = 64 << 10

// progress is how a follower is getting on.
type progress struct {
	progressAt time.Duration // when it last took entries, or had none to take
	advancedAt time.Duration // the same, however few it took
	goal       uint64        // the last index sent, as of its last progress
	taken      int           // bytes acknowledged since
	wasAway    bool

	// queuedAt is when it began to wait in its peerQueue, or zero if it is not there.
	queuedAt time.Duration
	// needed says that the group cannot commit without it, and spareAt is when it last could.
	needed  bool
	spareAt time.Duration
	// Until restsUntil it is sent entries only if it is needed; see rest.go. That is zero once it has caught up.
	restsUntil time.Duration
	// restedUntil is the end of its last rest, or zero.
	restedUntil time.Duration
}

func (p *progress) queued() bool { return p.queuedAt != 0 }

// advance takes a higher acknowledgement. A trickle is not progress: a follower
// must take all that it lacked the last time, or else as much as only a link that
// is busy, and not broken, would carry.
func (l *Leader) advance(f *follower, index uint64) {
	f.taken += l.log.bytesAfter(max(f.from, f.acked)) - l.log.bytesAfter(max(f.from, index))
	f.acked, f.advancedAt = index, l.node.Awake()
	l.postponeReminder(f)
	if index >= f.goal || f.taken >= progressBytes {
		l.progressed(f)
	}
}

func (l *Leader) progressed(f *follower) {
	f.progressAt, f.advancedAt, f.goal, f.taken = l.node.Awake(), l.node.Awake(), f.sent.Index, 0
}

// excuseWaiting keeps the time that is no fault of a follower or its path from counting against it.
func (l *Leader) excuseWaiting(f *follower) {
	// Whether contact keeps breaking is the guard's business. After a long absence the time starts afresh.
	inContact := l.node.Peer(f.id).TwoWay()
	returned := f.wasAway && inContact
	f.wasAway = !inContact && l.node.Awake()-f.progressAt > l.node.Timing.Patience
	if returned && f.sent.Index < l.log.base.Index && !f.inSnapshot {
		f.ask() // another follower may have fed it meanwhile
	}
	waitsItsTurn := f.queued() && !f.outstanding() && l.takesAppends(f)
	switch {
	case f.acked >= l.end(), f.inSnapshot, returned, waitsItsTurn && !f.needed:
		l.progressed(f)
	case f.queued() && l.takesAppends(f) && !f.peer.lapsed(f), f.linkHolds():
		f.progressAt, f.advancedAt = max(f.progressAt, f.peer.progressAt), max(f.advancedAt, f.peer.progressAt)
	}
}

// ackTime is how long a follower that is well may take to acknowledge an append.
func (l *Leader) ackTime(f *follower) time.Duration {
	return 2*l.node.Peer(f.id).RoundTrip() + 4*l.node.Timing.Heartbeat
}

// markNeeded picks the voters that would make a quorum soonest. If too few can be relied on, all are needed.
func (l *Leader) markNeeded() {
	if !l.leads() || !slices.ContainsFunc(l.followers, func(f *follower) bool { return f.queued() || f.acked < f.catchUpTo }) {
		return
	}
	wanted := l.members.Quorum()
	if l.Guard.Recovery.Trust().Trusted() {
		wanted--
	}
	furthestFirst := func(a, b *follower) int { return cmp.Compare(b.sent.Index, a.sent.Index) }
	for _, f := range slices.SortedStableFunc(slices.Values(l.followers), furthestFirst) {
		if f.needed = wanted > 0 && l.members.IsVoter(f.id); f.needed && l.reliable(f) {
			wanted--
		}
		if !f.needed {
			f.spareAt = l.node.Awake()
		}
		f.flow.Awaited, f.earlier.Awaited = f.needed, f.needed
	}
}

func (l *Leader) reliable(f *follower) bool {
	able := l.node.Peer(f.id).TwoWay() && !f.asking && !f.inSnapshot && !f.beyondLog && !l.takesNoEntries(f)
	return able && l.Guard.StateOf(f.id).Trust.Trusted() && l.node.Awake()-f.advancedAt < l.ackTime(f)
}

// HeldBackBytes is the most that a full link keeps from any one follower that the group cannot commit
// without. A new write would only wait behind that.
func (l *Leader) HeldBackBytes() (most int) {
	for _, f := range l.followers {
		if f.queued() && f.needed && l.takesAppends(f) && l.env.Queue(f.id) > neededQueue {
			most = max(most, l.log.estimateBytesAfter(f.sent.Index))
		}
	}
	return most
}

// NeedsLongerThan reports whether a follower that the group cannot commit without would still be behind
// after some time, even if its node spent all of that on this group.
func (l *Leader) NeedsLongerThan(wait time.Duration) bool {
	return slices.ContainsFunc(l.followers, func(f *follower) bool {
		rate := f.peer.gain.perSecond
		return f.queued() && f.needed && rate > 0 && float64(l.lacks(f)) > rate*wait.Seconds()
	})
}

// Lacks is about how many bytes of the log a follower has yet to take. It is zero for one that needs a snapshot.
func (l *Leader) Lacks(id cluster.NodeID) int {
	if f := l.follower(id); f != nil {
		return l.lacks(f)
	}
	return 0
}

func (l *Leader) lacks(f *follower) int {
	if f.paused() || f.beyondLog || f.holds == 0 {
		return 0
	}
	return l.log.estimateBytesAfter(f.holds)
}

// FollowerLags reports whether a follower that is taking entries lacks half of all the log that this
// node may keep. One that is out of contact, stuck or waiting for a snapshot holds nothing back.
func (l *Leader) FollowerLags() bool {
	return slices.ContainsFunc(l.followers, func(f *follower) bool {
		lacks := l.lacks(f)
		if f.queued() && lacks > 0 {
			lacks = max(lacks, f.peer.lacks)
		}
		return lacks > l.pool.lagLimit() && l.moving(f)
	})
}

func (l *Leader) moving(f *follower) bool {
	return f.acked > 0 && l.node.Peer(f.id).TwoWay() && l.node.Awake()-f.progressAt < 2*l.node.Timing.Patience
}
