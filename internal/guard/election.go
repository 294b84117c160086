package guard

import (
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// Election is a replica's part in choosing a leader, as a candidate and as a voter.
type Election struct {
	*view
	// Above is a term that has had a leader, though no log may remember it. Campaigns are for later ones.
	Above uint64

	following  *following
	leadership *Leadership

	campaign  campaign
	notBefore time.Duration // the end of the pause after a lost campaign
	vacancy   vacancy
}

// campaign is this replica's own attempt to be elected.
type campaign struct {
	id       uint64        // zero when there is none; votes for any other are ignored
	askedAt  time.Duration // when its present round of messages began
	patience time.Duration // how long that round may take, as it seemed then
}

// vacancy is what has happened since the group last had a leader.
type vacancy struct {
	electable bool
	since     time.Duration // since when a quorum has been free to elect this replica
	failures  int           // campaigns lost in a row
	splitIn   uint64        // the term of its first campaign, if that was lost to refusals

	votedFor   cluster.NodeID
	votedUntil time.Duration
}

// Campaign identifies the campaign under way, or is zero.
func (e *Election) Campaign() uint64 { return e.campaign.id }

func (e *Election) abandon() { e.campaign = campaign{} }

// finish is called when the group has a leader.
func (e *Election) finish() { e.campaign, e.vacancy = campaign{}, vacancy{} }

func (e *Election) tick() {
	switch {
	case e.campaign.id == 0:
		e.considerCampaign()
	case e.overdue() || !e.canVote():
		e.Defeated()
	}
}

// canCampaign reports whether this replica is fit to be a candidate.
func (e *Election) canCampaign() bool {
	willing := !e.node.Retiring && !e.penalized()
	return willing && e.members.IsVoter(e.node.Self) && (e.self.trust.Trusted() || e.everyone((*member).TwoWay) || e.neededForData())
}

// neededForData lets a replica in doubt stand although its list is too short to be unanimous. A trusted voter that has
// no data may be unable to bring the others up to date, so that nothing commits and this replica is never proven.
// Its own vote is not counted. So a trusted majority must accept its log, which then has every committed entry.
func (e *Election) neededForData() bool {
	return e.tooShort() && e.trustedMajority((*member).TwoWay) && e.countVoters(func(m *member) bool { return m.DataLost }) > 0
}

func (e *Election) penalized() bool {
	p, awake := e.leadership.penalty, e.node.awake
	return awake < p.until && (p.shortUntil == 0 || awake < p.shortUntil || !e.indispensable())
}

// indispensable reports whether this replica has good paths to a majority that has no leader, and that no other could lead.
func (e *Election) indispensable() bool {
	rivals := e.countVoters(func(m *member) bool { return m.TwoWay() && m.CanCampaign && e.logCouldWin(m) })
	return rivals == 0 && e.majority(func(m *member) bool { return m.Timely() && e.couldElect(m) })
}

// electable reports whether a quorum that this replica talks with both ways
// has no leader and could vote for it.
func (e *Election) electable() bool {
	return e.canCampaign() && e.canVote() && e.committedBeyond(e.raft.Last()) == nil && !e.awaitingWinner() && e.quorum(e.couldElect)
}

func (e *Election) couldElect(m *member) bool {
	return m.TwoWay() && (m.CanVote || m.SupportEnding) && m.Last.Compare(e.raft.Last()) <= 0
}

// takesPart reports whether an election should allow for m. One that is Late is left out whenever the
// others could elect this replica, so that it costs them no more than if it were cut off.
func (e *Election) takesPart(m *member) bool {
	punctual := func(m *member) bool { return m.Health() > Late }
	return punctual(m) || m.TwoWay() && !e.quorum(func(other *member) bool { return punctual(other) && e.couldElect(other) })
}

// roundTrip is the time for a message and its answer, between this replica and any member that takes part.
func (e *Election) roundTrip() time.Duration { return e.slowestAmong(e.takesPart) }

// considerCampaign starts one once this replica has been electable for long enough that
// the better candidates have had their chance.
func (e *Election) considerCampaign() {
	awake, v := e.node.awake, &e.vacancy
	if !e.electable() {
		v.electable = false
		return
	}
	if !v.electable {
		v.electable, v.since = true, awake
	}
	rivals := e.countVoters(func(m *member) bool { return m.Timely() && e.campaigns(m) })
	if rivals > 0 || awake < max(e.notBefore, v.since+e.delay()) {
		return
	}
	// A voter repeats its vote for the same candidate, so a replica that has forgotten
	// winning a term could win it again. Some voter of the quorum that it hears knows of that term.
	above := max(e.raft.Term(), e.Above)
	for _, m := range e.others {
		if m.TwoWay() {
			above = max(above, m.Term)
		}
	}
	v.electable, e.campaign.id = false, e.node.unique()
	e.Extend()
	e.raft.Campaign(above, e.impliedPreVotes(above))
}

// impliedPreVotes lists the distant members whose states say all that their
// pre-votes would: that they have lost the leader, and that this log will do.
// Asking would cost a round trip, and the answer would be as old when it came.
//
// A pre-vote protects no data. It keeps a hopeless candidate from raising its term,
// and two candidates from splitting the votes. So only the best candidate believes
// states, and only in a term that had a leader, or once more after a split: if
// they mislead it, it must win a real pre-vote to go any higher.
func (e *Election) impliedPreVotes(term uint64) (granted []cluster.NodeID) {
	if e.outranked() || term != e.following.leaderTerm && term != e.vacancy.splitIn || e.roundTrip() < e.node.Timing.Heartbeat {
		return nil
	}
	for _, m := range e.others {
		// Over a poor path a state may be stale, and the leader back. One that
		// has resigned cannot be.
		if e.couldElect(m) && m.Trust == Proven && (m.Timely() || e.following.resigned.Term == term) {
			granted = append(granted, m.ID)
		}
	}
	return granted
}

// Extend allows the campaign the time for one more round of messages.
func (e *Election) Extend() { e.campaign.askedAt, e.campaign.patience = e.node.awake, e.patience() }

// patience is the time for a round of messages. It doubles with each failure, so
// slow disks delay an election but cannot prevent it.
func (e *Election) patience() time.Duration {
	return 2*e.roundTrip() + e.node.Timing.Timeout/2<<min(e.vacancy.failures, 4)
}

// overdue reports whether the present round has had its time. That time grows if the links
// prove slower than they seemed when the round began, since the votes may still be on their way.
func (e *Election) overdue() bool {
	return e.node.awake-e.campaign.askedAt >= max(e.campaign.patience, e.patience())
}

// Refused records a vote that a member denied, and ends the campaign if those left
// in contact are too few. Votes split when logs move during an election, so that
// several candidates each think themselves the best. By now they know each other's
// logs, so the one that is best may try again at once.
func (e *Election) Refused(voter cluster.NodeID) {
	if m := e.member(voter); m != nil {
		m.refused = e.campaign.id
	}
	if e.campaign.id == 0 || e.majority(func(m *member) bool { return m.TwoWay() && m.refused != e.campaign.id }) {
		return
	}
	e.Defeated()
	if e.vacancy.failures == 1 && !e.outranked() {
		e.vacancy.splitIn, e.notBefore = e.raft.Term(), e.node.awake
	}
}

// Defeated ends the campaign, and leaves the next to someone else.
func (e *Election) Defeated() {
	if e.campaign.id != 0 {
		e.vacancy.failures++
		e.backOff()
	}
}

// backOff ends the campaign, and puts the next off by a random time, so that two
// candidates that gave up together do not start together again.
func (e *Election) backOff() {
	round := e.roundTrip() + e.node.Timing.Heartbeat
	e.abandon()
	e.notBefore = e.node.awake + round + time.Duration(e.node.random.Int64N(int64(2*round)))
}
