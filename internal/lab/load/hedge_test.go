package load

import (
	"sync"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/lab/check"
)

// The first copy of each write is applied, and its node then says nothing for a second.
func TestHedgesKeepTheHistoryRight(t *testing.T) {
	var seen sync.Map
	s := newStore(t, func(s *store, r *kv.Request) []byte {
		reply := s.apply(r)
		if _, again := seen.LoadOrStore(r.ID, true); r.Once && !again {
			return nil
		}
		return reply
	})
	w := smallFleet()
	w.Hedge, w.Transactions = 20*time.Millisecond, 0
	tally, dir := play(t, s, "", w, Pace{Closed: 3, Duration: 500 * time.Millisecond})
	if r := judge(t, dir); r.Verdict != check.OK || tally.Errors["hedged"] == 0 {
		t.Errorf("%+v with %v", r, tally.Errors)
	}
}
