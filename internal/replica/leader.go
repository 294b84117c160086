package replica

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/guard"
)

// progressBytes is the least that a follower that lags must take to show progress.
const progressBytes = 64 << 10

// busyLinkBytes is a backlog beyond that of an ordinary load.
const busyLinkBytes = 64 << 10

// Leader is a replica's work as leader: what each follower holds, and what to send it next.
type Leader struct {
	*state
	followers     []*follower // nil unless it leads
	own           follower    // its own acknowledgements
	firstOwn      uint64      // the index of its first entry
	unanimousFrom uint64      // the first entry made since it last met a new process
}

// follower is what a leader tracks about a member, beyond Raft's own progress.
type follower struct {
	id cluster.NodeID

	match   uint64 // the highest acknowledgement that Raft has been given
	acked   uint64 // the highest that the member's present process has sent
	doubted uint64 // match when its disk came into doubt
	// trust is what the member had when it made the acknowledgement of acked.
	trust guard.Trust

	commitSent, commitAcked uint64
	emptyAppendDue          bool
	deferred                []*raftpb.Message // appends that wait for room on the link

	progressAt time.Duration // when it last took entries, or had none to take
	advancedAt time.Duration // the same, however few it took
	goal       uint64        // the last index sent, as of its last progress
	taken      int           // bytes acknowledged since
	retryAt    time.Duration
	cutOff     bool

	inSnapshot bool
	// alongside says that appends go on during the transfer, which is for a member
	// that has lost its data but not its log. Until is the last entry sent to it.
	alongside        bool
	until            uint64
	snapshotAfter    time.Duration
	snapshotFailures int    // in a row
	pin              uint64 // the log after this index is kept while it catches up
}

// paused reports whether appends wait for a snapshot to arrive.
func (f *follower) paused() bool { return f.inSnapshot && !f.alongside }

// doubt allows that the member may have lost entries that it acknowledged.
func (f *follower) doubt() {
	f.doubted, f.acked, f.commitAcked, f.retryAt = f.match, 0, 0, 0
	f.cutOff, f.trust = true, guard.Unplaced
}

func (l *Leader) follower(id cluster.NodeID) *follower {
	for _, f := range l.followers {
		if f.id == id {
			return f
		}
	}
	return nil
}

// trackFollowers brings the list of followers into line with the members.
func (l *Leader) trackFollowers() {
	l.followers = slices.DeleteFunc(l.followers, func(f *follower) bool { return !l.members.Has(f.id) })
	for _, id := range l.members.All() {
		if id != l.node.Self && l.follower(id) == nil {
			f := &follower{id: id}
			l.followers = append(l.followers, f)
			l.progressed(f)
		}
	}
}

// skipProbes saves a new leader the round trip in which Raft would find where
// each follower's log ends, if the follower has said so already. It credits only
// what is committed, which no leader will replace and no count depends on.
func (l *Leader) skipProbes() {
	for _, f := range l.followers {
		if last := l.Guard.StateOf(f.id).Last; last.Index > 0 && l.log.holds(last) {
			l.creditUpTo(f, min(last.Index, l.commit))
		}
	}
}

// Writable reports whether this replica takes proposals. One that has inherited a
// change of members waits for it: it may be this replica's own removal, which
// any acknowledgement could commit between this call and Propose.
func (r *Replica) Writable() bool {
	inherited := r.released.Index < r.log.lastChange && r.log.lastChange < r.Leader.firstOwn
	return r.Guard.Leads() && !r.Guard.Leadership.HandingOver() && !inherited && !r.Guard.Recovery.DataLost
}

// Propose appends an entry to a leader's log, and returns its index.
func (s *state) Propose(data []byte) uint64 {
	s.drain()
	if err := s.raft.Propose(data); err != nil {
		panic("a proposal needs a leader: " + err.Error())
	}
	index := s.log.last().Index + 1
	s.drain()
	return index
}

// FirstIndex is the index that a leader must have released before it serves any
// read. Until its own first entry commits, it does not know what else has.
func (l *Leader) FirstIndex() uint64 { return l.firstOwn }

func (g *guarded) AppendEmpty() uint64 { return (*Replica)(g).Propose(nil) }

// StepDown restarts Raft, which has no call for resigning within a term.
func (g *guarded) StepDown() {
	if r := (*Replica)(g); r.role == raft.StateLeader {
		r.startRaft()
	}
}

func (g *guarded) Match(id cluster.NodeID) uint64 {
	if f := g.Leader.follower(id); f != nil {
		return f.match
	}
	return 0
}

func (g *guarded) Stuck(id cluster.NodeID) time.Duration {
	if f := g.Leader.follower(id); f != nil {
		return g.node.Awake() - f.progressAt
	}
	return 0
}

// Progress reports how far a follower has got, and whether by snapshot.
func (l *Leader) Progress(id cluster.NodeID) (acked uint64, snapshot bool) {
	if f := l.follower(id); f != nil {
		return f.acked, f.inSnapshot
	}
	return 0, false
}

func (l *Leader) sendAppend(m *raftpb.Message) {
	f := l.follower(cluster.NodeID(m.GetTo()))
	switch {
	case f == nil || f.paused():
	case l.takesNoEntries(f) && cutAtFirstWrite(m):
	case !l.node.Peer(f.id).TwoWay():
		f.cutOff = true // entries would only pile up in the link
	case len(m.Entries) == 0 && !l.log.commitsChange(f.commitSent, m.GetCommit()):
		// Raft sends one of these to every follower at every commit. The next
		// entry will carry the news, or else the next tick.
		f.emptyAppendDue = true
	default:
		f.commitSent, f.emptyAppendDue = m.GetCommit(), false
		l.offer(f, m)
	}
}

func (l *Leader) receiveAck(from cluster.NodeID, m *raftpb.Message, trust guard.Trust) {
	f := l.follower(from)
	if f == nil || m.GetTerm() != l.vote.Term || m.GetIndex() > l.log.last().Index {
		return
	}
	if m.GetReject() {
		l.receiveRejection(f, m)
		return
	}
	f.commitAcked = max(f.commitAcked, m.GetCommit())
	switch index := m.GetIndex(); {
	case index > f.acked:
		l.advance(f, index)
		f.trust = trust
	case index == f.acked:
		f.trust = max(f.trust, trust)
	}
	l.credit(f)
	l.creditUnanimous()
}

func (l *Leader) receiveRejection(f *follower, m *raftpb.Message) {
	if m.GetIndex() == f.pin && !f.inSnapshot {
		f.pin = 0 // the snapshot arrived, but was not installed
	}
	stuck := l.node.Awake()-f.progressAt > l.node.Timing.Patience
	if stuck && m.GetIndex() <= f.match && !l.Guard.StateOf(f.id).Trust.Trusted() {
		// A replica that was removed and added again is empty, but an
		// acknowledgement from before may have arrived since.
		f.doubt()
	}
	switch lost := m.GetIndex() <= f.doubted && f.acked < f.doubted; {
	case !lost && l.underWay(f):
	case !lost:
		f.deferred = nil // Raft will make them again
		l.step(m)
	case l.released.Index >= f.match:
		// Raft never lowers what it believes a follower holds. A snapshot that
		// reaches as far makes the belief true again.
		l.sendSnapshot(f)
	}
}

// underWay reports that what a follower lacks is probably still queued on a busy
// link. Sending it again would only make that link busier.
func (l *Leader) underWay(f *follower) bool {
	// A link can stay busy with other things, so a follower is not left for ever.
	patience := l.node.Timing.Patience + 8*l.node.Peer(f.id).RoundTrip()
	busy := l.env.Backlog(f.id) > busyLinkBytes || l.env.Queue(f.id) > 0 || len(f.deferred) > 0
	return f.acked > 0 && l.node.Awake()-f.progressAt < patience && busy
}

// advance takes a higher acknowledgement. A trickle is not progress: a follower
// must take all that it lacked the last time, or else as much as only a link that
// is busy, and not broken, would carry.
func (l *Leader) advance(f *follower, index uint64) {
	for i := max(f.acked, l.log.base.Index); i < index && index < f.goal && f.taken < progressBytes; i++ {
		f.taken += sizeOf(l.log.entries[i-l.log.base.Index])
	}
	f.acked, f.advancedAt = index, l.node.Awake()
	l.postponeRetry(f)
	if index >= f.goal || f.taken >= progressBytes {
		l.progressed(f)
	}
}

func (l *Leader) progressed(f *follower) {
	f.progressAt, f.goal, f.taken = l.node.Awake(), l.lastSent(f), 0
	l.postponeRetry(f)
}

func (l *Leader) postponeRetry(f *follower) {
	f.retryAt = l.node.Awake() + l.ackTime(f)
	if l.takesNoEntries(f) {
		f.retryAt += l.node.Timing.Patience
	}
}

// ackTime is how long a follower that is well may take to acknowledge an append.
func (l *Leader) ackTime(f *follower) time.Duration {
	return 2*l.node.Peer(f.id).RoundTrip() + 4*l.node.Timing.Heartbeat
}

// tick does the job of Raft's heartbeats, for only those followers that
// lack something.
func (l *Leader) tick() {
	l.creditHeldAcks()
	l.drain() // that may commit a change to the list of followers
	for _, f := range l.followers {
		holdsAll := f.acked >= l.log.last().Index
		if holdsAll || f.inSnapshot {
			f.progressAt, f.advancedAt = l.node.Awake(), l.node.Awake()
		}
		if f.acked >= l.commit && !f.inSnapshot {
			f.pin = 0
		}
		switch reachable := l.node.Peer(f.id).TwoWay(); {
		case !reachable:
			f.cutOff, f.deferred = true, nil
			l.raft.ReportUnreachable(uint64(f.id))
		case f.paused():
		case l.Guard.StateOf(f.id).DataLost && !f.inSnapshot && l.node.Awake() >= f.snapshotAfter && l.maySendSnapshots():
			l.startSnapshot(f, true)
		case l.needsSmallerCopy(f) && l.maySendSnapshots():
			l.startSnapshot(f, false)
		case holdsAll && l.ackIsOutdated(f):
			l.sendEmptyAppend(f)
		case holdsAll && f.commitAcked >= l.commit && !f.cutOff:
			l.postponeRetry(f)
		case f.cutOff || l.node.Awake() >= f.retryAt && !l.underWay(f):
			l.retryAppend(f)
		case len(f.deferred) == 0 && (f.emptyAppendDue || f.commitSent < l.commit):
			l.sendEmptyAppend(f)
		}
	}
}

// retryAppend makes Raft try a follower again, as it would on a heartbeat's reply.
func (l *Leader) retryAppend(f *follower) {
	if f.cutOff {
		l.raft.ReportUnreachable(uint64(f.id)) // what was sent meanwhile is lost
	}
	f.cutOff, f.emptyAppendDue = false, true
	l.postponeRetry(f)
	l.inject(raftpb.MsgHeartbeatResp, uint64(f.id), l.vote.Term)
	l.drain()
	if f.emptyAppendDue && !f.paused() {
		l.sendEmptyAppend(f)
	}
}

// sendEmptyAppend sends an append with no entries. It carries the commit index, and is
// rejected if the follower lacks anything sent so far. Unlike a heartbeat, it is
// checked against the follower's log, so it is safe even if that log has shrunk.
func (l *Leader) sendEmptyAppend(f *follower) {
	var index uint64
	l.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if id == uint64(f.id) {
			index = p.Next - 1
		}
	})
	f.commitSent, f.emptyAppendDue = l.commit, false
	if !l.probe(f, index) && l.released.Index >= f.match {
		l.sendSnapshot(f)
	}
}

// probe asks a follower whether it holds an index, unless this log no longer does.
func (l *Leader) probe(f *follower, index uint64) (sent bool) {
	term, err := l.log.Term(index)
	if err == nil {
		l.env.Send(f.id, Message{Raft: &raftpb.Message{
			Type: raftpb.MsgApp.Enum(), Term: new(l.vote.Term), Index: new(index), LogTerm: new(term), Commit: new(l.commit),
		}})
	}
	return err == nil
}

// pinned is the last index that no follower catching up by snapshot needs.
func (l *Leader) pinned() uint64 {
	pinned := uint64(math.MaxUint64)
	for _, f := range l.followers {
		if f.pin != 0 {
			pinned = min(pinned, max(f.pin, f.acked))
		}
	}
	return pinned
}

// The log may grow to laggingShare times its usual size for followers that lag but
// are moving. A snapshot would stop them for longer than it saves.
const (
	laggingShare    = 3
	minLaggingBytes = 4 << 20
)

func (l *Leader) laggingBytes() int { return max(laggingShare*l.TailBytes, minLaggingBytes) }

// FollowerLags reports whether a follower that is taking entries lacks half of all that
// the log may keep for it. One that is out of contact, stuck or waiting for a snapshot
// holds nothing back.
func (l *Leader) FollowerLags() bool {
	return slices.ContainsFunc(l.followers, func(f *follower) bool {
		return l.moving(f) && !f.paused() && f.acked >= l.log.base.Index && l.log.bytesAfter(f.acked) > l.laggingBytes()/2
	})
}

func (l *Leader) moving(f *follower) bool {
	return f.acked > 0 && l.node.Peer(f.id).TwoWay() && l.node.Awake()-f.progressAt < 2*l.node.Timing.Patience
}

// heldByMoving is the last index that every follower holds, of those that are in
// contact and have lately taken entries.
func (l *Leader) heldByMoving() uint64 {
	held := uint64(math.MaxUint64)
	for _, f := range l.followers {
		if l.moving(f) {
			held = min(held, f.acked)
		}
	}
	return held
}
