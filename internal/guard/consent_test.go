package guard

import "testing"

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
