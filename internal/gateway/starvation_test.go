package gateway

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/node"
)

const promised = 3 * time.Second

// delayFirstCall stands for a loop that is slow to get to the first call, and quick with the rest.
func delayFirstCall(b *backend, delay time.Duration) {
	var delayed atomic.Bool
	b.intercept = func(call *node.Call) {
		if delayed.Swap(true) {
			b.run(call)
		} else {
			time.AfterFunc(delay, func() { b.run(call) })
		}
	}
}

func TestARequestIsAnsweredInTimeWhenTheLoopIsLate(t *testing.T) {
	for command, want := range map[string]string{"INCR k": "UNKNOWN...", "GET k": "TRYAGAIN...", "WATCH k": "TRYAGAIN..."} {
		onFakeClock(t, Options{}, func(t *testing.T, b *backend, g *Gateway, c *client) {
			c.send("GET k").expect("nil") // the connection's timer is now set for an earlier request
			time.Sleep(time.Second)
			delayFirstCall(b, 4*time.Second)
			began := time.Now()
			c.send(command).expect(want)
			if took := time.Since(began); took <= core.Deadline || took >= promised {
				t.Errorf("%s took %v", command, took)
			}
			time.Sleep(2 * time.Second)
			c.send("UNWATCH").expect("OK")
			synctest.Wait()
			if held := g.Stats().BufferedBytes; held != 0 {
				t.Errorf("%d bytes are still charged after %s", held, command)
			}
		})
	}
}

func TestARequestHasAllOfTheLoopsTime(t *testing.T) {
	onFakeClock(t, Options{}, func(_ *testing.T, b *backend, _ *Gateway, c *client) {
		delayFirstCall(b, core.Deadline)
		c.send("INCR k").expect("1")
	})
}

func TestAWriteThatEndsAfterItsAnswerIsNotOvertakenOrRepeated(t *testing.T) {
	onFakeClock(t, Options{}, func(_ *testing.T, b *backend, _ *Gateway, c *client) {
		delayFirstCall(b, 4*time.Second)
		once := "ONCE " + idOfNow() + " APPEND k a"
		c.send(once).expect("UNKNOWN...")
		c.send("APPEND k b", once, "GET k").expect("2", "1", "ab")
	})
}

func TestAStarvedNodeAnswersInTime(t *testing.T) {
	const wait = 190 * time.Millisecond // before it reads a command, and again before its timer runs
	onFakeClock(t, Options{}, func(t *testing.T, b *backend, g *Gateway, c *client) {
		g.stopStallChecks() // on the fake clock no tick is late
		delayFirstCall(b, time.Minute/2)
		began := time.Now()
		c.sendAndStart("INCR k")
		for part := range time.Duration(8) {
			g.starvation.note(wait * part / 8) // a tick falls anywhere in a wait
		}
		c.expect("UNKNOWN...")
		if took := wait + time.Since(began) + wait; took >= promised {
			t.Errorf("the client waited %v", took)
		}
	})
}

func TestOnlyLastingStarvationShortensARequestsTime(t *testing.T) {
	var s starvation
	for _, step := range []struct {
		name       string
		ticks      int
		wait, want time.Duration
	}{
		{"short waits", len(s.waits), starvedFrom - 1, answerWithin},
		{"one pause", 1, time.Minute, answerWithin},
		{"another", 1, time.Minute, leastAllowed},
		{"no more waits", len(s.waits), 0, answerWithin},
		{"three hiccups", 3, 150 * time.Millisecond, answerWithin},
	} {
		for range step.ticks {
			s.note(step.wait)
		}
		if got := s.allowed(); got != step.want {
			t.Errorf("after %s a request has %v; want %v", step.name, got, step.want)
		}
	}
}

func TestAWriteThatWasNeverSentIsRefusedWhenTheLoopIsLate(t *testing.T) {
	for want, sent := range map[string]bool{"TRYAGAIN...": false, "UNKNOWN...": true} {
		onFakeClock(t, Options{}, func(t *testing.T, b *backend, _ *Gateway, c *client) {
			calls := make(chan *node.Call, 1)
			b.intercept = func(call *node.Call) {
				if call.Offer(); sent {
					call.Claim()
				}
				calls <- call
			}
			c.send("INCR k").expect(want)
			call := <-calls
			if call.Offer(); call.Claim() != sent {
				t.Errorf("after %s the node's claim gave %v", want, !sent)
			}
			call.End(core.ReplyStopping, core.Refused)
		})
	}
}
