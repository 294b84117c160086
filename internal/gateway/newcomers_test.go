package gateway

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/node"
)

func TestTheGapBetweenNewcomersFollowsTheShareOfRefusals(t *testing.T) {
	var pace acceptPace
	var now time.Duration
	var answered uint64
	gapAfter := func(passed time.Duration, refusedOf10000 uint64) time.Duration {
		now, answered = now+passed, answered+10_000
		pace.refused.Add(refusedOf10000)
		return pace.gapAfter(now, answered)
	}
	for _, step := range []struct {
		passed  time.Duration
		refused uint64
		want    time.Duration
	}{
		{time.Second, 0, 0},
		{time.Second, 1, 0},
		{time.Second, 250, longestAcceptGap / 2},
		{time.Second, 9000, longestAcceptGap},
		{longestAcceptGap, 0, longestAcceptGap / 2},
		{1500 * time.Millisecond, 0, 0},
	} {
		if gap := gapAfter(step.passed, step.refused); gap != step.want {
			t.Errorf("after %+v the gap is %v", step, gap)
		}
	}
}

func TestOnlyRefusalsForAFullLineSlowNewcomers(t *testing.T) {
	t.Parallel()
	for _, ending := range []core.Ending{core.Shed, core.ShedByLine} {
		b := newBackend()
		b.intercept = func(call *node.Call) { call.End(core.ReplyBusy, ending) }
		s := serve(t, b, Options{})
		s.dial().send("GET k").expect("TRYAGAIN...")
		time.Sleep(longestAcceptGap)
		began := time.Now()
		s.dial().send("PING").expect("PONG")
		s.dial().send("PING").expect("PONG")
		if took := time.Since(began); ending == core.ShedByLine && took < longestAcceptGap/2 {
			t.Errorf("two connections were accepted within %v", took)
		}
		if gap := s.acceptPace.gapAfter(0, 0); ending == core.Shed && gap > 0 {
			t.Errorf("one busy leader made newcomers wait %v", gap)
		}
	}
}

// A34.
func TestEveryNewcomerIsAnsweredInTimeWhileALineIsFull(t *testing.T) {
	onFakeClock(t, Options{}, func(t *testing.T, _ *backend, g *Gateway, _ *client) {
		go func() {
			for range 200 {
				g.acceptPace.refused.Add(1000)
				time.Sleep(longestAcceptGap / 4)
			}
		}()
		time.Sleep(time.Second)
		const turns = int(startWithin / longestAcceptGap)
		if got := crowd(t, g, 100, "PING"); got["PONG"] < turns/2 || got["PONG"] > turns+1 || got["PONG"]+got["TRYAGAIN"] != 100 {
			t.Errorf("the greetings got %v", got)
		}
		began := time.Now()
		if got := crowd(t, g, 100, "PING", "SET k v"); got["OK"] != 100 || time.Since(began) > 0 {
			t.Errorf("commands that came with their greetings got %v after %v", got, time.Since(began))
		}
	})
}
