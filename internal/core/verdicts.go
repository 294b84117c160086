package core

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/dispute"
	"github.com/tarrow/holdfast/internal/link"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/wire"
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

// unsettledAnywhere also covers a verdict that another member has yet to obey, which an operator may overrule.
func (g *group) unsettledAnywhere() bool {
	return g.record.Unsettled() || slices.ContainsFunc(g.Guard.Others(), g.awaitsRebuilding)
}

func (g *group) checkOrder(node cluster.NodeID) error {
	c := g.core
	inContact := func(id cluster.NodeID) bool { return c.node.Peer(id) != nil && c.node.Peer(id).TwoWay() }
	switch self, state := node == c.config.Self, g.Guard.StateOf(node); {
	case !g.Members().IsVoter(node):
		return fmt.Errorf("%s does not vote in group %d; name one of %v", c.name(node), g.id, c.names(g.Members().Voters))
	case !self && !inContact(node):
		return fmt.Errorf("%s is out of contact; start it, or name a node that agrees with it", c.name(node))
	case self && (!g.hasData() || g.conduct.givingUp), !self && (state.DataLost || state.Last.Index == 0):
		return fmt.Errorf("%s has no data of group %d; name a node that has", c.name(node), g.id)
	case !g.Guard.Leads():
		return replica.ErrNotLeader
	case !g.Guard.QuorumWith(inContact):
		return fmt.Errorf("too few voters of group %d are in contact and trusted to agree on a verdict; start those that are down", g.id)
	}
	return nil
}

// needsBallots is false for a group that has never had a dispute, which so stores and sends nothing.
func (g *group) needsBallots() bool {
	return g.record.Unsettled() || g.record.Verdict.Number != 0 || g.record.Ballot.Verdict.Number != 0
}

// ballotChosen reports whether this replica leads, and a quorum of the present members holds its last proposal.
func (g *group) ballotChosen() bool {
	own := g.record.Ballot
	return g.Guard.Leads() && own.Term == g.Term() && g.quorumHas(own.Equal)
}

// quorumHas reports whether the stored ballots of a quorum, this replica's among them, pass a test.
func (g *group) quorumHas(test func(dispute.Ballot) bool) bool {
	return test(g.conduct.agreement.durable) && g.Guard.QuorumWith(func(id cluster.NodeID) bool { return test(g.evidence.peer(id).ballot) })
}

// ballotBarsChange reports whether a change of voters must wait, so that the next quorum meets one
// that holds the ballot.
func (g *group) ballotBarsChange(c replica.Change) bool {
	changesVoters := c.Kind == replica.Promote || c.Kind == replica.Remove && g.Members().IsVoter(c.Node)
	return changesVoters && g.needsBallots() && !g.ballotChosen()
}

// leadAgreement takes whichever of a leader's steps is due.
func (g *group) leadAgreement() {
	if g.passLaterPromises(); !g.Guard.Leads() || !g.needsBallots() {
		return
	}
	own, term := g.record.Ballot, g.Term()
	switch promised := func(b dispute.Ballot) bool { return b.Promised == term }; {
	case own.Promised < term:
		own.Promised = term
		g.propose(own)
	case !own.Proposes() && g.quorumHas(promised):
		var promises []dispute.Ballot
		for _, id := range slices.Sorted(maps.Keys(g.evidence.peers)) {
			if theirs := g.evidence.peers[id].ballot; promised(theirs) {
				promises = append(promises, theirs)
			}
		}
		g.propose(own.Resume(promises, g.record.Verdict))
	case own.Verdict.Number > g.record.Verdict.Number && g.ballotChosen():
		g.accept(own.Verdict)
		g.judge()
	case g.core.node.Awake() >= g.conduct.agreement.askAt:
		g.propose(own)
	}
}

// passLaterPromises makes sure that this replica leads no term below one that a member has promised. A leader of that term
// has usually replaced it already. But if the logs have gone back, no election would pass that term for a long time.
func (g *group) passLaterPromises() {
	promised := g.record.Ballot.Promised
	for _, peer := range g.evidence.peers {
		promised = max(promised, peer.ballot.Promised)
	}
	if g.Guard.Election.Above = promised; promised > g.Term() && g.Guard.Leads() {
		g.markDirty().Guard.Leadership.Resign("superseded", fmt.Sprintf("a member has answered a leader of term %d", promised))
	}
}

// propose stores a leader's ballot, and sends it to the members that lack it.
func (g *group) propose(ballot dispute.Ballot) {
	g.setBallot(ballot)
	g.conduct.agreement.askAt = g.core.node.Awake() + askAgainEvery
	for _, id := range g.Guard.Others() {
		if !g.evidence.peer(id).ballot.Equal(ballot) {
			g.sendBallot(id, true)
		}
	}
}

// setBallot has the ballot stored, and answers the leader once it is.
func (g *group) setBallot(ballot dispute.Ballot) {
	a := &g.conduct.agreement
	g.record.Ballot = ballot
	g.core.Replicas.records[g.id] = g.record
	switch stored := a.durable.Equal(ballot); {
	case stored && a.asker != 0:
		g.sendBallot(a.asker, false)
		a.asker = 0
	case !stored && !a.storing:
		a.storing = true
		g.core.world.StoreBallot(g.id, ballot)
	}
}

// BallotStored records that World.StoreBallot is done.
func (rs *Replicas) BallotStored(id cluster.GroupID, ballot dispute.Ballot) {
	if g := rs.find(id); g != nil {
		g.conduct.agreement.durable, g.conduct.agreement.storing = ballot, false
		g.setBallot(g.record.Ballot)
		g.leadAgreement()
	}
}

func (g *group) sendBallot(to cluster.NodeID, asks bool) {
	if c := g.core; c.node.Peer(to) != nil && c.node.Peer(to).TwoWay() {
		c.send(to, link.Data, EncodeBallot(c.config.Founding, g.id, asks, g.record.Ballot, g.record.Verdict))
	}
}

// EncodeBallot returns a leader's request, or a member's answer. Each also gives the verdict in force.
func EncodeBallot(founding cluster.Founding, id cluster.GroupID, asks bool, ballot dispute.Ballot, inForce dispute.Verdict) []byte {
	return inForce.Append(ballot.Append(wire.Append(nil, kindBallot, uint64(founding), uint64(id), wire.Flags(asks))))
}

func (c *Core) receiveBallot(from cluster.NodeID, r *wire.Reader) {
	skipFounding(r)
	g, asks := c.Replicas.byID[c.readGroup(r)], r.UpTo(1) == 1
	theirs, inForce := dispute.ReadBallot(r), dispute.ReadVerdict(r)
	if r.Close() != nil || g == nil || !c.foundings.heeds(from) || !slices.Contains(g.Guard.Others(), from) {
		return
	}
	g.accept(inForce)
	g.judge()
	if asks {
		g.conduct.agreement.asker = from
		g.setBallot(g.record.Ballot.Follow(theirs))
		return
	}
	// Answers may overtake each other. An earlier one is still true of the past, and the leader asks again.
	g.evidence.peer(from).ballot = theirs
	g.leadAgreement()
}

// verdictStatus is nil if no dispute has been settled.
func (g *group) verdictStatus() *VerdictStatus {
	v := g.record.Verdict
	if v.Number == 0 {
		return nil
	}
	if v.Named != 0 {
		v.Kept = []cluster.NodeID{v.Named}
	}
	return &VerdictStatus{Dispute: v.Number, Chosen: g.core.names(v.Kept)}
}

// VerdictStatus says how a group's last dispute was settled.
type VerdictStatus struct {
	Dispute uint64 `json:"dispute"`
	// Chosen is the node that the operator named or, below level 3, all whose copies were kept.
	Chosen []string `json:"chosen"`
}
