package session

import (
	"slices"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/kv"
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
	for reply, want := range map[string]int{"+OK": 20, "-UNKNOWN down": 3} {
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

func TestAGroupThatIsDownCostsNoOthersMessages(t *testing.T) {
	d, heard := announcing(t, 10), 0
	for d.groups = 2; len(d.calls) > 0; {
		if d.calls[0].Request.Slot == 0 {
			d.wait(AnswerWithin)
			d.complete(always("-TRYAGAIN down"))
			d.wait(patientPause)
		} else {
			heard += d.complete(always("+OK"))
		}
	}
	if lost := d.settled.Lost.All(); heard != 10 || !slices.Equal(lost, []kv.Topic{"cnews"}) || len(d.settled.Done) != 10 {
		t.Errorf("the healthy group got %d messages of 10, %q are reported as lost, and %d notices as done", heard, lost, len(d.settled.Done))
	}
	d.expectNothingHeld()
}

func TestMessagesThatAreGivenUpAreReportedAsLost(t *testing.T) {
	for name, giveUp := range map[string]func(*driver){
		"too many wait":  func(d *driver) { d.wait(StartWithin + time.Second) },
		"the node stops": func(d *driver) { d.session.DropPosts() },
	} {
		d := announcing(t, maxWaitingPosts/2+2)
		for giveUp(d); len(d.calls) > 0; {
			d.complete(always("+OK"))
		}
		if lost := d.settled.Lost.All(); len(lost) != 2 || len(d.settled.Done) != maxWaitingPosts/2+2 {
			t.Errorf("%s: %q are reported as lost, and %d notices as done", name, lost, len(d.settled.Done))
		}
		d.expectNothingHeld()
	}
}

func TestARefusedMessageIsTriedForTwoSeconds(t *testing.T) {
	for outage, want := range map[time.Duration]int{StartWithin - 2*patientPause: 20, time.Hour: 0} {
		d, heard := announcing(t, 10), 0
		began := d.now
		for !d.session.Idle() {
			if len(d.calls) == 0 {
				d.wait(d.session.WakeAt() - d.now)
			} else if d.now-began < outage {
				d.complete(always("-CLUSTERDOWN no majority"))
			} else {
				heard += d.complete(always("+OK"))
			}
			if d.now-began > StartWithin+2*patientPause {
				t.Fatalf("in an outage of %v the messages are still held", outage)
			}
		}
		if lost := d.settled.Lost.All(); heard != want || (len(lost) == 0) != (want == 20) {
			t.Errorf("in an outage of %v, %d messages were posted, and %q are reported as lost; want %d", outage, heard, lost, want)
		}
		d.expectNothingHeld()
	}
}
