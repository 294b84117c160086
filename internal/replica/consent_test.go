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
