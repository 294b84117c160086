package replica

import "github.com/tarrow/holdfast/internal/guard"

// An acknowledgement says two things: that its sender holds the entry, and that it knew of no later
// term once the entry had been made. A unanimous quorum needs the second from every voter, since any
// of them may be the only one that remembers a later election. It needs the first only from a majority,
// as any commit does. So a voter that is too full to take an entry may consent to it, which says the
// second alone. Otherwise one full disk would stop a group that has had a power cut. So may a voter
// that is behind the log, since its snapshot may take minutes, or not fit, or wait for a dispute's verdict.
//
// A consent counts for no majority and proves nobody: the voter stays in doubt until it holds its proof.
//
// Nor does it count for an entry that was made before the members last changed. The majority that holds
// such an entry may include a new voter whose disk does not yet say that it is one (promotion.go). A later
// entry arrives with the news that the change is committed, and is saved with it.
//
// Nor does it count if the trusted voters that lack the entry are only one short of a majority. An earlier process
// of another voter could be that one, and nothing in their logs would tell them so (guard/holders.go).

// consent is what a voter's present process has consented to.
type consent struct {
	index uint64      // it knew of no later term once the leader's log had got this far
	trust guard.Trust // which it had then

	askedIndex, question uint64 // the same for the question that is open, if askedIndex is above index
}

// seekConsent takes a voter's answer, or puts the question if a commit may be waiting for it.
func (l *Leader) seekConsent(f *follower) {
	c, last := &f.consent, l.log.last().Index
	if c.askedIndex > c.index {
		if trust := l.Guard.Leadership.Consent(f.id, c.question); trust != guard.Unplaced {
			c.index, c.trust = c.askedIndex, trust
		}
		return
	}
	if max(l.commit, f.answered()) < last && l.needsConsentOf(f) {
		c.askedIndex, c.question = last, l.Guard.Leadership.AskForConsent(f.id)
	}
}

// needsConsentOf leaves out a new process until it has answered an append, which shows whether its
// log is as init left it (receiveAck).
func (l *Leader) needsConsentOf(f *follower) bool {
	return (l.takesNoEntries(f) || f.beyondLog) && !f.restarted && l.Guard.Leadership.ShortOfTrust()
}

// leavesMajorityWithout reports whether the trusted voters that lack an entry, and one more, are a majority.
func (l *Leader) leavesMajorityWithout(index uint64) bool {
	lacking := 0
	for _, f := range l.followers {
		if l.members.IsVoter(f.id) && f.acked < index && f.consent.trust.Trusted() {
			lacking++
		}
	}
	return lacking+1 >= l.members.Quorum()
}

// answered is the last index that a voter has acknowledged or consented to.
func (f *follower) answered() uint64 { return max(f.acked, f.consent.index) }

// trustAt returns the trust that came with its answer for an index.
func (f *follower) trustAt(index uint64) guard.Trust {
	if f.acked >= index {
		return f.trust
	}
	return f.consent.trust
}
