package divergence

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/dispute"
	"github.com/tarrow/holdfast/internal/replica"
)

// This file checks an operator's order to keep a copy, and has the members agree on the verdict.
// dispute/ballot.go has the rules, and says why they are safe.

// askAgainEvery is how often a leader repeats its ballot to the members that do not have it.
const askAgainEvery = 250 * time.Millisecond

// agreement is the state of the exchange of ballots. The replica's own ballot is in its record.
type agreement struct {
	durable dispute.Ballot // the last that this process has seen stored
	storing bool
	asker   cluster.NodeID // the leader that awaits an answer
	askAt   time.Duration
}

// Keep takes one step in settling the dispute with the given number, in a group that this replica leads. Call it
// again until it reports that the verdict is in force. The named node's copy is kept, with those that are known
// to agree with it. The others are set aside and rebuilt out of the named copy alone.
func (t *Tracker) Keep(node cluster.NodeID, number uint64) (done bool, err error) {
	t.leadAgreement() // a proposal that is chosen must be in force before the numbers are compared
	last := t.record.Verdict
	switch {
	case number == last.Number && last.Keeps(node) && (last.Named == 0 || last.Named == node):
		return true, nil
	case number <= last.Number:
		return false, fmt.Errorf("dispute %d of group %d has been settled already; run holdfast doctor to see how things stand", number, t.group)
	case number > last.Number+1 || !t.unsettledAnywhere():
		return false, fmt.Errorf("%s knows of no dispute %d in group %d", t.host.Name(t.self), number, t.group)
	}
	if err := t.checkOrder(node); err != nil {
		return false, err
	}
	if t.host.Changed(); t.ballotChosen() {
		ballot := t.record.Ballot
		ballot.Verdict = dispute.Verdict{Term: last.NextTerm(t.replica.Term()), Number: number, Index: t.replica.Released(), Kept: t.record.Agreeing(node), Named: node}
		t.propose(ballot)
	}
	return false, nil
}

// unsettledAnywhere also covers a verdict that another member has yet to obey, which an operator may overrule.
func (t *Tracker) unsettledAnywhere() bool {
	return t.record.Unsettled() || slices.ContainsFunc(t.guard.Others(), t.awaitsRebuilding)
}

func (t *Tracker) checkOrder(node cluster.NodeID) error {
	inContact := func(id cluster.NodeID) bool { return t.node.Peer(id) != nil && t.node.Peer(id).TwoWay() }
	switch self, state := node == t.self, t.guard.StateOf(node); {
	case !t.replica.Members().IsVoter(node):
		return fmt.Errorf("%s does not vote in group %d; name one of %v", t.host.Name(node), t.group, t.names(t.replica.Members().Voters))
	case !self && !inContact(node):
		return fmt.Errorf("%s is out of contact; start it, or name a node that agrees with it", t.host.Name(node))
	case self && (!t.replica.HasData() || t.conduct.givingUp), !self && (state.DataLost || state.Last.Index == 0):
		return fmt.Errorf("%s has no data of group %d; name a node that has", t.host.Name(node), t.group)
	case !t.guard.Leads():
		return replica.ErrNotLeader
	case !t.guard.QuorumWith(inContact):
		return fmt.Errorf("too few voters of group %d are in contact and trusted to agree on a verdict; start those that are down", t.group)
	}
	return nil
}

// needsBallots is false for a group that has never had a dispute, which so stores and sends nothing.
func (t *Tracker) needsBallots() bool {
	return t.record.Unsettled() || t.record.Verdict.Number != 0 || t.record.Ballot.Verdict.Number != 0
}

// ballotChosen reports whether this replica leads, and a quorum of the present members holds its last proposal.
func (t *Tracker) ballotChosen() bool {
	own := t.record.Ballot
	return t.guard.Leads() && own.Term == t.replica.Term() && t.quorumHas(own.Equal)
}

// quorumHas reports whether the stored ballots of a quorum, this replica's among them, pass a test.
func (t *Tracker) quorumHas(test func(dispute.Ballot) bool) bool {
	return test(t.conduct.agreement.durable) && t.guard.QuorumWith(func(id cluster.NodeID) bool { return test(t.evidence.peer(id).ballot) })
}

// BallotBarsChange reports whether a change of voters must wait, so that the next quorum meets one
// that holds the ballot.
func (t *Tracker) BallotBarsChange(c replica.Change) bool {
	changesVoters := c.Kind == replica.Promote || c.Kind == replica.Remove && t.replica.Members().IsVoter(c.Node)
	return changesVoters && t.needsBallots() && !t.ballotChosen()
}

// leadAgreement takes whichever of a leader's steps is due.
func (t *Tracker) leadAgreement() {
	if t.passLaterPromises(); !t.guard.Leads() || !t.needsBallots() {
		return
	}
	own, term := t.record.Ballot, t.replica.Term()
	switch promised := func(b dispute.Ballot) bool { return b.Promised == term }; {
	case own.Promised < term:
		own.Promised = term
		t.propose(own)
	case !own.Proposes() && t.quorumHas(promised):
		var promises []dispute.Ballot
		for _, id := range slices.Sorted(maps.Keys(t.evidence.peers)) {
			if theirs := t.evidence.peers[id].ballot; promised(theirs) {
				promises = append(promises, theirs)
			}
		}
		t.propose(own.Resume(promises, t.record.Verdict))
	case own.Verdict.Number > t.record.Verdict.Number && t.ballotChosen():
		t.accept(own.Verdict)
		t.judge()
	case t.node.Awake() >= t.conduct.agreement.askAt:
		t.propose(own)
	}
}

// passLaterPromises makes sure that this replica leads no term below one that a member has promised. A leader of that term
// has usually replaced it already. But if the logs have gone back, no election would pass that term for a long time.
func (t *Tracker) passLaterPromises() {
	promised := t.record.Ballot.Promised
	for _, peer := range t.evidence.peers {
		promised = max(promised, peer.ballot.Promised)
	}
	if t.guard.Election.Above = promised; promised > t.replica.Term() && t.guard.Leads() {
		t.host.Changed()
		t.guard.Leadership.Resign("superseded", fmt.Sprintf("a member has answered a leader of term %d", promised))
	}
}

// propose stores a leader's ballot, and sends it to the members that lack it.
func (t *Tracker) propose(ballot dispute.Ballot) {
	t.setBallot(ballot)
	t.conduct.agreement.askAt = t.node.Awake() + askAgainEvery
	for _, id := range t.guard.Others() {
		if !t.evidence.peer(id).ballot.Equal(ballot) {
			t.sendBallot(id, true)
		}
	}
}

// setBallot has the ballot stored, and answers the leader once it is.
func (t *Tracker) setBallot(ballot dispute.Ballot) {
	a := &t.conduct.agreement
	t.record.Ballot = ballot
	t.host.Keep(t.record)
	switch stored := a.durable.Equal(ballot); {
	case stored && a.asker != 0:
		t.sendBallot(a.asker, false)
		a.asker = 0
	case !stored && !a.storing:
		a.storing = true
		t.host.StoreBallot(ballot)
	}
}

// BallotStored records that Host.StoreBallot is done.
func (t *Tracker) BallotStored(ballot dispute.Ballot) {
	t.conduct.agreement.durable, t.conduct.agreement.storing = ballot, false
	t.setBallot(t.record.Ballot)
	t.leadAgreement()
}

func (t *Tracker) sendBallot(to cluster.NodeID, asks bool) {
	if t.node.Peer(to) != nil && t.node.Peer(to).TwoWay() {
		t.host.SendBallot(to, asks, t.record.Ballot, t.record.Verdict)
	}
}

// ReceiveBallot takes a leader's request, or a member's answer, with the verdict that is in force there.
func (t *Tracker) ReceiveBallot(from cluster.NodeID, asks bool, theirs dispute.Ballot, inForce dispute.Verdict) {
	if !slices.Contains(t.guard.Others(), from) {
		return
	}
	t.accept(inForce)
	t.judge()
	if asks {
		t.conduct.agreement.asker = from
		t.setBallot(t.record.Ballot.Follow(theirs))
		return
	}
	// Answers may overtake each other. An earlier one is still true of the past, and the leader asks again.
	t.evidence.peer(from).ballot = theirs
	t.leadAgreement()
}
