package guard

import (
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// handover is a resignation that waits for the transferee to hold the whole log.
type handover struct {
	transferee       cluster.NodeID
	deadline         time.Duration
	mark             time.Duration // of the poll that it began with
	reason, evidence string
	slow             bool // the election that follows may be
}

// ReasonOperator is the reason for a handover that nothing but an operator
// calls for. It is called off if the transferee cannot catch up.
const ReasonOperator = "operator"

// reasonDisk is the reason for a handover that is called off if the other disks
// turn out to be no better.
const reasonDisk = "disk"

// HandOver begins to pass the lead to a voter, or to the best one if to is
// zero. It reports whether there is such a voter.
func (l *Leadership) HandOver(to cluster.NodeID, reason, evidence string) bool {
	m := l.member(to)
	if to == 0 {
		m = l.bestTransferee()
	}
	if !l.active() || m == nil || !l.mayTakeOver(m) {
		return false
	}
	l.beginHandover(m, reason, evidence)
	return true
}

func (l *Leadership) beginHandover(m *member, reason, evidence string) {
	if !l.HandingOver() {
		deadline := l.node.awake + 2*min(m.roundTrip, l.node.Timing.Timeout) + l.node.Timing.Timeout/2
		l.handover = handover{transferee: m.ID, deadline: deadline, mark: l.Poll(), reason: reason, evidence: evidence}
	}
}

// HandingOver reports whether the leader has stopped taking writes.
func (l *Leadership) HandingOver() bool { return l.handover.transferee != 0 }

func (l *Leadership) tickHandover() {
	h, last := l.handover, l.raft.Last().Index
	ready := l.raft.Match(h.transferee) == last && l.raft.Commit() == last
	// Disks often fail together, and a leader hears of its own first.
	ready = ready && (h.reason != reasonDisk || l.betterDisks(h.mark))
	switch {
	case h.reason == reasonDisk && !l.betterDisks(never):
		l.handover = handover{}
	case !ready && l.node.awake < h.deadline:
	case !ready && h.reason == ReasonOperator:
		l.handover = handover{}
	default:
		if h.slow {
			l.penalty.imposeForPaths(l.node)
		} else if h.reason != ReasonOperator {
			l.penalty.impose(l.node)
		}
		l.resign(Resignation{Term: l.term, Transferee: h.transferee}, h.reason, h.evidence)
	}
}

// bestTransferee returns the voter that should lead next, or nil if none could.
func (l *Leadership) bestTransferee() (best *member) {
	score := func(m *member) int {
		return rankBy(m.DiskOK(), m.DiskOK() || l.outworks(m), m.Fullness() < NoDeletions, m.Preferred, l.raft.Stuck(m.ID) < l.node.Timing.MinSupport)
	}
	for _, m := range l.others {
		if l.mayTakeOver(m) && (best == nil || score(m) > score(best)) {
			best = m
		}
	}
	return best
}

// rankBy gives a higher number for having an earlier merit, whatever the later ones are.
func rankBy(merits ...bool) (rank int) {
	for _, merit := range merits {
		if rank *= 2; merit {
			rank++
		}
	}
	return rank
}

// MayTakeOver reports whether the lead could be handed to a member.
func (l *Leadership) MayTakeOver(id cluster.NodeID) bool {
	m := l.member(id)
	return m != nil && l.mayTakeOver(m)
}

// HandOverIfFit is HandOver for a voter that the group needs as its leader. It does nothing if that voter
// would pass the lead back. It asks for no proof, since none may be made until that voter has sent its snapshots.
func (l *Leadership) HandOverIfFit(to cluster.NodeID, reason, evidence string) {
	m := l.member(to)
	if m == nil || !l.active() || !l.mayLead(m) || !m.Preferred {
		return
	}
	// A leader that could commit leaves only for one that could too, which it has to ask.
	if l.askingUntil = l.node.awake + l.node.Timing.Patience; m.Relief && l.followedBy(m) || l.needsRelief() {
		l.beginHandover(m, reason, evidence)
	}
}

// mayTakeOver asks for a proof unless this leader can make none. That takes a commit, and the commit
// may be waiting for snapshots that only m can send. A handover changes no rule of the election.
func (l *Leadership) mayTakeOver(m *member) bool {
	return l.mayLead(m) && (m.Trust == Proven || l.needsRelief())
}

func (l *Leadership) mayLead(m *member) bool {
	return l.members.IsVoter(m.ID) && m.TwoWay() && m.CanCampaign && !m.DataLost
}
