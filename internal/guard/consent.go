package guard

import "github.com/tarrow/holdfast/internal/cluster"

// ShortOfTrust reports whether this leader's trusted followers that take entries are too few for a commit.
func (l *Leadership) ShortOfTrust() bool {
	return l.active() && !l.trustedMajority(func(m *member) bool { return l.followedBy(m) && m.Fullness() < NoEntries })
}

// From the third level on, a commit by consent may name a holder, and so prove a process. That is safe only if no
// voter without the entry can join an earlier process of that node in a trusted majority (holders.go). So there
// a trusted voter cannot consent, and one that was asked is not proven until its log has got as far as the leader's had.

// AskForConsent has a member send its state again, and returns the question to give to Consent.
func (l *Leadership) AskForConsent(id cluster.NodeID) (question uint64) {
	l.stateVersion = l.node.unique()
	if m := l.member(id); m != nil && l.usesHolders {
		m.question = l.stateVersion
	}
	return l.stateVersion
}

// asksConsent is true in every update to a member, from the question until the answer.
func (m *member) asksConsent() bool { return m.update.acked < m.question }

// noteConsent records the end of the log of a leader that asks for this replica's consent.
func (r *Recovery) noteConsent(last Position) {
	if last.Compare(r.consented) > 0 {
		r.consented = last
	}
}

// A trusted voter may first give up its trust, which leaves it as a reboot would. It says so only once that is on its
// disk, or a restart could bring back the trust beside the consent.

// yieldTrustIfNeeded waits a while first. A voter that has just died still seems to be in contact, and
// without that one the group would need this replica's trust, and have no use for its consent.
func (g *Group) yieldTrustIfNeeded() {
	switch r := &g.Recovery; {
	case !g.trustBarsCommit():
		r.barsCommitSince = 0
	case r.barsCommitSince == 0:
		r.barsCommitSince = g.node.awake
	case g.node.awake-r.barsCommitSince >= 2*g.node.Timing.Patience:
		r.yielding = true
	}
}

// trustBarsCommit reports whether this replica has been asked for its consent, and nothing else keeps the group from a commit.
func (g *Group) trustBarsCommit() bool {
	r := &g.Recovery
	if g.node.fullness < NoEntries || !g.usesHolders || !r.trust.Trusted() || g.Leads() || g.raft.Last().Compare(r.consented) >= 0 {
		return false
	}
	hasRoom := func(m *member) bool { return m.Fullness() < NoEntries && !m.DataLost }
	absent := g.countVoters(func(m *member) bool { return !m.TwoWay() || m.Trust < Suspect })
	trusted := g.countVoters(func(m *member) bool { return hasRoom(m) && m.Trust.Trusted() })
	return absent == 0 && trusted < g.members.Quorum() && g.countVoters(hasRoom) >= g.members.Quorum()
}

// TrustToSave is what the disk must say of the replica's trust.
func (r *Recovery) TrustToSave() Trust {
	if r.yielding {
		return min(r.trust, Suspect)
	}
	return r.trust
}

// TrustSaved records that the disk durably says so.
func (r *Recovery) TrustSaved() {
	if r.yielding {
		r.trust = r.TrustToSave()
		r.yielding, r.provenAt = false, 0
		r.VoteChanged()
	}
}

// Consent returns the trust that a member had when it said, after it heard the question, that it
// follows this leader and knows of no later term. It is Unplaced if the member has not said so.
//
// The update that acknowledges the question carries that state itself. A heartbeat would not do: a
// member's support outlasts its move to a later leader, and the update that tells of the move may be lost.
func (l *Leadership) Consent(id cluster.NodeID, question uint64) Trust {
	m := l.member(id)
	if m == nil || !l.active() || m.update.acked < question || m.Term > l.term || !l.followedBy(m) {
		return Unplaced
	}
	if l.usesHolders && m.claimed.Trusted() {
		return Unplaced
	}
	return m.Trust
}
