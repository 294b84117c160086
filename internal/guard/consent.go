package guard

import "github.com/tarrow/holdfast/internal/cluster"

// ShortOfTrust reports whether this leader's trusted followers are too few for a commit.
func (l *Leadership) ShortOfTrust() bool { return l.active() && !l.trustedMajority(l.followedBy) }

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
