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
	failures  int           // campaigns lost in a row, other than to a better candidate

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
	case e.countVoters(func(m *member) bool { return m.TwoWay() && m.Last.Compare(e.raft.Last()) > 0 }) > 0:
		e.concedeIfHopeless()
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

// takesPart reports whether an election should allow for m. One that is Late, or has warned, is left out whenever the
// others could elect this replica, so that it costs them no more than if it were cut off.
func (e *Election) takesPart(m *member) bool {
	punctual := func(m *member) bool { return m.Health() > Late && !m.hasWarned() }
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
	e.stand()
}

func (e *Election) stand() {
	// A voter repeats its vote for the same candidate, so a replica that has forgotten
	// winning a term could win it again. Some voter of the quorum that it hears knows of that term.
	above := max(e.raft.Term(), e.Above)
	for _, m := range e.others {
		if m.TwoWay() {
			above = max(above, m.Term)
		}
	}
	e.vacancy.electable, e.campaign.id = false, e.node.unique()
	e.Extend()
	e.raft.Campaign(above, e.impliedPreVotes(above))
}

// impliedPreVotes lists the distant members whose states say all that their
// pre-votes would: that they have lost the leader, and that this log will do.
// Asking would cost a round trip, and the answer would be as old when it came.
func (e *Election) impliedPreVotes(term uint64) (granted []cluster.NodeID) {
	if !e.believesStates(term) {
		return nil
	}
	for _, m := range e.others {
		// Over a poor path a state may be stale, and the leader back. One that
		// has resigned cannot be.
		if e.couldElect(m) && m.Trust.Trusted() && (m.Timely() || e.following.resigned.Term == term) {
			granted = append(granted, m.ID)
		}
	}
	return granted
}

// hurriedTerms is how many terms after the last leader's may be reached in a hurry.
const hurriedTerms = 3

// mayHurry reports whether a campaign that starts from a term may do without a pause, and without a pre-vote.
//
// Neither protects any data. They keep a hopeless candidate from raising its term, and two candidates from splitting
// the votes. So only the best candidate hurries, only for a few terms, and not once a campaign has gone unanswered.
func (e *Election) mayHurry(term uint64) bool {
	leaderTerm := e.following.leaderTerm
	return leaderTerm != 0 && term < leaderTerm+hurriedTerms && e.vacancy.failures == 0 && !e.outranked()
}

// believesStates leaves out quick links, on which a pre-vote costs next to nothing.
func (e *Election) believesStates(term uint64) bool {
	return e.mayHurry(term) && e.roundTrip() >= e.node.Timing.Heartbeat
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

// Refused records a vote that a member denied.
func (e *Election) Refused(voter cluster.NodeID) {
	if m := e.member(voter); m != nil && e.campaign.id != 0 {
		m.refused = e.campaign.id
		e.concedeIfHopeless()
	}
}

// Split records that a rival has asked for votes in the term that this replica stands in. That happens when
// logs move during an election, so that several candidates each think themselves the best. By now they know
// each other's logs, so the best goes on to the next term at once, and does not wait for the refusals.
func (e *Election) Split(rival cluster.NodeID) {
	if e.campaign.id != 0 && e.believesStates(e.raft.Term()) && e.electable() {
		e.stand()
	} else {
		e.Refused(rival)
	}
}

// concedeIfHopeless ends the campaign once too few voters are left that could grant it. The best candidate may try again at once.
func (e *Election) concedeIfHopeless() {
	mayGrant := func(m *member) bool {
		return m.TwoWay() && m.refused != e.campaign.id && m.Last.Compare(e.raft.Last()) <= 0
	}
	if e.majority(mayGrant) {
		return
	}
	if e.backOff(); e.mayHurry(e.raft.Term()) {
		e.notBefore = e.node.awake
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
