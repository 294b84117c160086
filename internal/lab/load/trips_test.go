package load

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/lab/check"
	"github.com/tarrow/holdfast/internal/lab/trips"
)

func TestATripThatIsLostOrSwappedMakesTheHistoryWrong(t *testing.T) {
	w := smallFleet()
	w.Trips, w.TripShare, w.Spare = 2, 0.4, 8
	for name, c := range map[string]struct {
		values []int64 // of each trip
		want   check.Verdict
	}{"whole": {[]int64{0, 1}, check.OK}, "lost": {[]int64{0}, check.Wrong}, "swapped": {[]int64{1, 0}, check.Wrong}} {
		s := newStore(t, (*store).apply)
		for trip, value := range c.values {
			set, _ := kv.Prepare([][]byte{[]byte("SET"), trips.AppendKey(nil, int64(trip)), trips.AppendValue(nil, value)})
			s.mu.Lock()
			s.calls++
			s.apply(&set)
			s.mu.Unlock()
		}
		if _, dir := play(t, s, "", w, brisk); judge(t, dir).Verdict != c.want {
			t.Errorf("%s: %+v", name, judge(t, dir))
		}
	}
}

func TestTheWindowsOfSeveralSendersAddUpToTheWholeRun(t *testing.T) {
	s, pace := newStore(t, (*store).apply), Pace{Rate: 300, Duration: 2 * time.Second, Window: time.Second}
	total, _ := play(t, s, "a", smallFleet(), pace)
	total.Merge(total)
	var count uint64
	for from := time.Duration(0); from < pace.Duration; from += pace.Window {
		part, err := total.Between(from, from+pace.Window)
		if err != nil {
			t.Fatal(err)
		}
		count += part.Summarize().All.Count
	}
	if want := total.Summarize().All.Count; count != want || count == 0 {
		t.Errorf("the windows hold %d requests of %d", count, want)
	}
	if _, err := total.Between(pace.Window/2, pace.Duration); err == nil {
		t.Error("half a window was given")
	}
}
