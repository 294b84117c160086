package guard

import (
	"testing"
	"time"
)

func TestAConsentIsAFreshWordFromAFollowerThatKnowsNoLaterTerm(t *testing.T) {
	const term = 4
	peer := newPeer()
	m := &member{Peer: peer}
	l := Leadership{view: &view{node: peer.node, others: []*member{m}}, tenure: tenure{term: term}}
	earlier, question := l.AskForConsent(m.ID), l.AskForConsent(m.ID)
	follows := Support{Leader: peer.node.Self, Term: term}
	for name, c := range map[string]struct {
		acked uint64
		state MemberState
		want  Trust
	}{
		"it follows":                 {question, MemberState{Term: term, Follows: follows, Trust: Suspect}, Suspect},
		"its disk is known as old":   {question, MemberState{Term: term, Follows: follows, Trust: Blank}, Blank},
		"it said so before":          {earlier, MemberState{Term: term, Follows: follows, Trust: Suspect}, Unplaced},
		"it knows of a later term":   {question, MemberState{Term: term + 1, Follows: follows, Trust: Suspect}, Unplaced},
		"it has given up the leader": {question, MemberState{Term: term, Trust: Suspect}, Unplaced},
	} {
		m.MemberState, m.update.acked = c.state, c.acked
		if got := l.Consent(m.ID, question); got != c.want {
			t.Errorf("%s: its consent has trust %d, want %d", name, got, c.want)
		}
	}
}

func TestATrustedVoterCannotConsentWhereProofsNameHolders(t *testing.T) {
	for trust, want := range map[Trust]Trust{Suspect: Suspect, Sealed: Unplaced, Proven: Unplaced} {
		g := namingLeader(Suspect, present)
		question := g.Leadership.AskForConsent(2)
		hear(g, 2, present, trust, time.Second)
		g.member(2).update.acked = question
		if got := g.Leadership.Consent(2, question); got != want {
			t.Errorf("a voter with trust %d consents with %d, want %d", trust, got, want)
		}
	}
}

// endingRaft is a log that ends at a given position.
type endingRaft struct {
	namingRaft
	last Position
}

func (r *endingRaft) Last() Position { return r.last }

// The voter holds its proof, which is entry 9. It was asked to consent to entry 12 of term 2.
func TestAVoterThatConsentedIsProvenOnlyOnceItsLogHasGotAsFar(t *testing.T) {
	for last, want := range map[Position]Trust{
		{Term: 2, Index: 11}: Suspect, {Term: 2, Index: 12}: Proven, {Term: 3, Index: 10}: Proven,
	} {
		g := namingLeader(Suspect, present)
		g.Receive(2, StateUpdate{Version: 1, AsksConsent: true, MemberState: MemberState{Last: Position{Term: 2, Index: 12}}})
		g.Recovery.provenAt = 9
		if g.Recovery.checkProof(&endingRaft{last: last}, 0, true); g.Recovery.trust != want {
			t.Errorf("with a log that ends at %v its trust is %d, want %d", last, g.Recovery.trust, want)
		}
	}
}
