package guard

import "github.com/tarrow/holdfast/internal/cluster"

// ShortOfTrust reports whether this leader's trusted followers are too few for a commit.
func (l *Leadership) ShortOfTrust() bool { return l.active() && !l.trustedMajority(l.followedBy) }

// AskForConsent has every member send its state again, and returns the question to give to Consent.
func (l *Leadership) AskForConsent() (question uint64) {
	l.stateVersion = l.node.unique()
	return l.stateVersion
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
	return m.Trust
}
