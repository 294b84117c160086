package replica

import (
	"testing"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/guard"
)

// The members change when the log ends at entry 10. The third voter holds 5 entries, and consents to all.
func TestAConsentCountsOnlyForAnEntryMadeSinceTheMembersChanged(t *testing.T) {
	for held, want := range map[uint64]uint64{9: 5, 10: 5, 11: 11} {
		l := Leader{
			state: &state{
				node:    &guard.Node{Self: 1},
				members: cluster.Members{Voters: []cluster.NodeID{1, 2, 3}},
				log:     tail{base: Position{Term: 2, Index: 10}},
			},
			own: follower{id: 1, acked: held, ackedWithData: held},
			followers: []*follower{
				{id: 2, acked: held, ackedWithData: held},
				{id: 3, acked: 5, ackedWithData: 5, consent: consent{index: 11}},
			},
		}
		l.trackFollowers()
		if got := l.answeredByAll(); got != want {
			t.Errorf("two voters hold %d entries, and %d may be committed, want %d", held, got, want)
		}
	}
}

// Three of five voters hold 11 entries. The other two hold 5, and have consented to all.
func TestConsentsCountOnlyIfTheirTrustedSendersAreTwoShortOfAMajority(t *testing.T) {
	for trust, want := range map[guard.Trust]uint64{guard.Suspect: 11, guard.Proven: 5} {
		l := Leader{
			state: &state{node: &guard.Node{Self: 1}, members: cluster.Members{Voters: []cluster.NodeID{1, 2, 3, 4, 5}}},
			own:   follower{id: 1, acked: 11, ackedWithData: 11},
			followers: []*follower{
				{id: 2, acked: 11, ackedWithData: 11},
				{id: 3, acked: 11, ackedWithData: 11},
				{id: 4, acked: 5, ackedWithData: 5, consent: consent{index: 11, trust: guard.Proven}},
				{id: 5, acked: 5, ackedWithData: 5, consent: consent{index: 11, trust: trust}},
			},
		}
		if got := l.answeredByAll(); got != want {
			t.Errorf("the last voter consented with trust %d, and %d entries may be committed, want %d", trust, got, want)
		}
	}
}
