package guard

import (
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// delivery tracks which version of this replica's state one member has.
type delivery struct {
	acked, sent uint64
	sentAt      time.Duration
	owed        bool // the member waits for an acknowledgement of its own state
}

// due reports whether to send a version now, and if so records that it was sent.
func (d *delivery) due(version uint64, awake, resendAfter time.Duration) bool {
	inFlight := d.sent == version && awake < d.sentAt+resendAfter
	if !d.owed && (d.acked == version || inFlight) {
		return false
	}
	d.owed, d.sent, d.sentAt = false, version, awake
	return true
}

func (g *Group) currentState() MemberState {
	e := &g.Election
	state := MemberState{
		Term: g.raft.Term(), Last: g.raft.Last(), Committed: g.raft.Committed(), Follows: g.following.Support,
		Trust: g.Recovery.trust, Serial: g.Recovery.serial, DataLost: g.Recovery.DataLost && !g.raft.Installing(),
		Leads: g.Leads(), Campaigning: e.Campaign() != 0, Resigned: g.following.resigned,
		CanVote: e.canVote(), SupportEnding: g.following.ending(), CanCampaign: e.canCampaign(), Preferred: e.preferred(),
		Relief: g.relief(), KnowsRelief: g.knowsRelief(), WentBack: g.Recovery.wentBack(),
	}
	if g.usesHolders {
		state.Process, state.Named = g.node.process(), g.Recovery.named
	}
	return state
}

// SendUpdates emits an update for each member that may lack this replica's state.
func (g *Group) SendUpdates(send func(to cluster.NodeID, u StateUpdate)) {
	state := g.currentState()
	if g.Leader() != 0 && !state.SupportEnding {
		// A log that grows under a leader is no news, unless an election is near.
		g.published.Last, g.published.Committed = state.Last, state.Committed
	}
	if state != g.published {
		g.published, g.stateVersion = state, g.node.unique()
	}
	for _, m := range g.others {
		// The link resends too, so this matters only after it has given up.
		resendAfter := g.node.Timing.Patience
		if m.TwoWay() {
			resendAfter = 2*m.roundTrip + 3*g.node.Timing.Heartbeat
		}
		if m.update.due(g.stateVersion, g.node.awake, resendAfter) {
			send(m.ID, StateUpdate{
				MemberState: state, Version: g.stateVersion, Ack: m.version, Settled: m.update.acked == g.stateVersion,
				Proof: m.proof(), AsksConsent: state.Leads && m.asksConsent(), AsksEntries: m.ID == g.feeder,
			})
		}
	}
}

// Receive takes an update from another member.
func (g *Group) Receive(from cluster.NodeID, u StateUpdate) {
	m := g.member(from)
	if m == nil || u.Version < m.version {
		return
	}
	if m.version == 0 {
		m.firstTerm = u.Term
	}
	m.MemberState, m.version, m.asksEntries = u.MemberState, u.Version, u.AsksEntries
	m.claimed, m.Trust = u.Trust, g.Believe(from, u.Trust)
	g.usesHolders = g.usesHolders || u.Process.Epoch != 0 // the sender has seen the level raised
	m.update.acked, m.update.owed = u.Ack, m.update.owed || !u.Settled
	g.following.noteResignation(u.Resigned)
	if u.AsksConsent {
		g.Recovery.noteConsent(u.Last)
	}
	if u.Leads {
		g.following.sawLeader(u.Term)
		g.takeProof(m, u.Proof)
	}
}
