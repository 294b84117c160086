package session

import (
	"slices"
	"testing"
	"time"
)

// announcing returns a session that has committed so many transactions, each with messages for two slots.
func announcing(t *testing.T, count int) *driver {
	d := drive(t)
	for range count {
		d.send(Paused, "MULTI", "SET k 1", "PUBLISH news a", "SPUBLISH other b", "EXEC")
		d.grantUntilParsed()
		write := d.calls[len(d.calls)-1]
		d.calls = slices.Delete(d.calls, len(d.calls)-1, len(d.calls))
		d.commit(write)
		d.output()
	}
	return d
}

func TestMessagesAreNotDroppedWhileEarlierOnesAreBeingPosted(t *testing.T) {
	for reply, want := range map[string]int{"+OK": 20, "-TRYAGAIN down": 3} {
		d, posts := announcing(t, 10), 0
		for len(d.calls) > 0 {
			d.wait(time.Second)
			posts += d.complete(always(reply))
		}
		if posts != want {
			t.Errorf("with the reply %s, %d messages were sent; want %d", reply, posts, want)
		}
		d.expectNothingHeld()
	}
}

func TestManyWaitingMessagesHoldUpNoCommand(t *testing.T) {
	d := announcing(t, maxWaitingPosts)
	d.send(NeedsInput, "PING", "PING")
	d.expect("+PONG +PONG")
}

func TestOnlySoManyMessagesWaitForLong(t *testing.T) {
	d, posts := announcing(t, maxWaitingPosts), 0
	for d.wait(StartWithin + time.Second); len(d.calls) > 0; {
		posts += d.complete(always("+OK"))
	}
	if want := 1 + maxWaitingPosts; posts != want { // one was already under way
		t.Errorf("%d messages were sent; want %d", posts, want)
	}
	d.expectNothingHeld()
}
