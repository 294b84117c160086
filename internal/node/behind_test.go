package node

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/core"
)

func TestAFollowerIsBehindByTimeAndNotByAmount(t *testing.T) {
	// The group commits 100,000 entries a second in term 1, and is now at 1,000,000.
	var history commitHistory
	var now time.Time
	for second := range uint64(11) {
		now = now.Add(time.Second)
		history.add(now, map[int]core.Commit{7: {Term: 1, Index: second * 100_000}})
	}
	for name, test := range map[string]struct {
		term, lag uint64
		behind    bool
	}{
		"two seconds in flight":                {1, 200_000, false},
		"one entry more":                       {1, 200_001, true},
		"the same under a new leader":          {2, 200_001, true},
		"has yet to answer a new leader":       {2, 1_000_000, false},
		"has never answered an earlier leader": {1, 1_000_000, true},
	} {
		groups := []core.GroupStatus{{ID: 7, Term: test.term, Commit: 1_000_000, Followers: []core.FollowerStatus{{Lag: test.lag}}}}
		if history.markBehind(now, groups); groups[0].Followers[0].Behind != test.behind {
			t.Errorf("%s: behind is not %v", name, test.behind)
		}
	}
}
