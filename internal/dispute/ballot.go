package dispute

import "cmp"

// The members agree on a verdict by Paxos before any of them acts on it. The log cannot carry that
// agreement, because a dispute may be the very reason why nothing commits. But the log's elections give
// each term one leader, so that leader is the only proposer, and its term is its ballot number.
//
//  1. A new leader has a quorum promise to accept nothing from earlier terms, and report what they accepted.
//  2. It proposes the latest verdict that they report, or else the one in force.
//  3. A verdict is chosen when a quorum has accepted it on disk. Only then is it put in force.
//  4. The leader takes an operator's order only when its last proposal is chosen, and gives it the next number.
//
// Any two quorums share a member, so step 1 finds every verdict that an earlier leader may have seen chosen, and
// that leader can have no more chosen afterwards. So a number gets one verdict, and each knows of all before it.
// Step 2 also decides the fate of an order that was interrupted, as soon as the group has a leader: either it is
// chosen then, or a quorum has a later ballot without it, and it never will be.
//
// Quorums are those of the guard, in which a member whose disk may be empty or old counts only beside all the
// others. The voters change one at a time, and only while a quorum of the present ones holds the leader's ballot.
//
// A member that has lost its ballot is sent the leader's at once, but it may regain its trust first. So there is a
// second defence, which needs no ballot to survive: verdicts are ordered by the terms in which they were given.
// If two ever had one number, the order that was given later would still win everywhere.

// Ballot is one member's part in the agreement on verdicts.
type Ballot struct {
	// Promised is the latest term whose leader the member has answered.
	Promised uint64
	// Term is that of the leader which proposed Verdict. It is zero if the member has accepted nothing.
	Term    uint64
	Verdict Verdict
}

// Equal reports whether two ballots say the same.
func (b Ballot) Equal(other Ballot) bool {
	return b.Promised == other.Promised && b.compareAccepted(other) == 0
}

func (b Ballot) compareAccepted(other Ballot) int {
	return cmp.Or(cmp.Compare(b.Term, other.Term), b.Verdict.Compare(other.Verdict))
}

// Proposes reports whether a leader's ballot is past step 1.
func (b Ballot) Proposes() bool { return b.Term == b.Promised }

// Follow returns a member's ballot once it has heard that of a leader.
func (b Ballot) Follow(leader Ballot) Ballot {
	if leader.Promised < b.Promised {
		return b
	}
	if leader.Proposes() && leader.compareAccepted(b) > 0 {
		return leader
	}
	b.Promised = leader.Promised
	return b
}

// Resume returns a leader's first proposal, given the promises of a quorum and the verdict in force. A
// proposal must also have a higher number than that one, which a program of level 3 may have made without a ballot.
func (b Ballot) Resume(promises []Ballot, inForce Verdict) Ballot {
	latest := b
	for _, promise := range promises {
		if promise.compareAccepted(latest) > 0 {
			latest = promise
		}
	}
	if latest.Verdict.Number <= inForce.Number || latest.Verdict.Compare(inForce) < 0 {
		latest.Verdict = inForce
	}
	return Ballot{Promised: b.Promised, Term: b.Promised, Verdict: latest.Verdict}
}
