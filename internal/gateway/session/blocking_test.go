package session

import (
	"strings"
	"testing"
	"time"
)

// parkedDriver has a session whose command has found nothing, and is parked.
func parkedDriver(t *testing.T, progress Progress, commands ...string) *driver {
	d := drive(t)
	d.send(progress, commands...)
	if d.complete(always("+5-1 ")); len(d.calls) != 1 || !d.calls[0].Request.Parks {
		t.Fatalf("the command has not parked: %v", d.calls)
	}
	return d
}

func TestDollarIsResolvedOnce(t *testing.T) {
	d := parkedDriver(t, NeedsInput, "XREAD BLOCK 0 STREAMS x $")
	if body := string(d.calls[0].Request.Body); !strings.HasSuffix(body, "5-1") {
		t.Errorf("it waits with %q", body)
	}
	d.wait(time.Hour)
	if d.expect(""); d.session.WakeAt() != 0 {
		t.Error("a session that waits for ever has a timer")
	}
	d.complete(always("*0"))
	d.expect("*0")
	d.expectNothingHeld()
}

// A timer is a host that keeps the latency of the last command.
type timer struct {
	*driver
	took time.Duration
}

func (h *timer) Observe(_ bool, took time.Duration) { h.took = took }

// I607.
func TestABlockingCommandIsTimedWithoutItsWait(t *testing.T) {
	d := drive(t)
	host := &timer{driver: d}
	d.session.host = host
	d.send(NeedsInput, "BLPOP q 0")
	d.wait(time.Millisecond)
	d.complete(always("+"))
	d.wait(time.Minute)
	d.complete(always(":1"))
	d.wait(2 * time.Millisecond)
	if d.complete(always("*0")); host.took != 3*time.Millisecond {
		t.Errorf("a look of 1 ms and a pop of 2 ms were timed as %v", host.took)
	}
}

func TestCommandsBehindAWaitGetTheirOwnTime(t *testing.T) {
	d := parkedDriver(t, Paused, "BLPOP q 10", "INCR n")
	d.wait(10*time.Second - 1)
	d.expect("")
	d.wait(d.session.WakeAt() - d.now)
	d.complete(func(look *Call) string {
		if look.Request.Parks {
			return ":1"
		}
		return "+"
	})
	if d.expect("*-1"); len(d.calls) != 0 {
		t.Fatal("a command that had timed out went on to pop")
	}
	d.parse(NeedsInput)
	d.complete(always(":1"))
	d.expect(":1")
	d.expectNothingHeld()
}

func TestAPopInFlightOutlastsTheTimeout(t *testing.T) {
	for reply, want := range map[string]string{"+element": "+element", "*-1": "*-1", "": "-UNKNOWN"} {
		d := parkedDriver(t, NeedsInput, "BLPOP q 10")
		d.wait(9 * time.Second)
		d.complete(always(":1"))
		d.wait(2 * time.Second)
		if d.expect(""); reply == "" {
			d.wait(time.Second)
			d.expect(want)
			reply, want = "*-1", ""
		}
		d.complete(always(reply))
		d.expect(want)
		d.expectNothingHeld()
	}
}

func TestALateLookIsNoDoubt(t *testing.T) {
	d := drive(t)
	d.send(NeedsInput, "BLPOP q 0")
	d.wait(AnswerWithin)
	d.expect("-TRYAGAIN")
	if d.complete(always(":1")); len(d.calls) != 0 {
		t.Error("a command that was refused went on to pop")
	}
	d.expectNothingHeld()
}

func TestAWaitEndsWithItsConnection(t *testing.T) {
	for name, end := range map[string]func(*driver){
		"end of input":       func(d *driver) { d.session.EndInput(true, d.now) },
		"stop":               func(d *driver) { d.session.Stop() },
		"abort":              func(d *driver) { d.session.Abort(d.now) },
		"unread end of file": func(d *driver) { d.hungUp = true },
	} {
		d := parkedDriver(t, NeedsInput, "BLPOP q 0")
		end(d)
		if d.complete(always(":1")); len(d.calls) != 0 {
			t.Errorf("it popped after %s", name)
		}
		d.expect("-CLUSTERDOWN")
		d.expectNothingHeld()
	}
}

func TestAPausedSessionFindsThatItsClientHasGone(t *testing.T) {
	d := parkedDriver(t, Paused, "BLPOP q 0", "INCR n")
	d.hungUp = true
	d.wait(checkBlockedEvery)
	d.parse(Ended)
	d.expect("-CLUSTERDOWN")
	d.expectNothingHeld()
}
