package session

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/kv"
)

// settleDown answers looks until only parked ones are left.
func (d *boardDriver) settleDown() {
	for range 8 {
		d.answer()
	}
}

func TestEarlierMessagesPrecedeTheEndOfASubscription(t *testing.T) {
	for subscribe, unsubscribe := range map[string]string{"SUBSCRIBE a": "UNSUBSCRIBE a", "SUBSCRIBE a b": "UNSUBSCRIBE", "PSUBSCRIBE a*": "PUNSUBSCRIBE"} {
		for _, count := range []int{0, 1, 5} { // five take several looks
			d := subscribed(t, subscribe)
			for range count {
				d.post("a", "#"+strings.Repeat("x", 200<<10))
			}
			d.send(NeedsInput, unsubscribe)
			d.settleDown()
			before, after, confirmed := strings.Cut(d.output(), "unsubscribe")
			if got := strings.Count(before, "#"); !confirmed || got != count || strings.Contains(after, "#") || d.closed {
				t.Errorf("%s: %d messages of %d came first; confirmed is %t, and closed %t", unsubscribe, got, count, confirmed, d.closed)
			}
			d.expectNothingHeld()
		}
	}
}

func TestAPipelineOfUnsubscriptionsCatchesUpOnce(t *testing.T) {
	d := subscribed(t, "SUBSCRIBE a b c d")
	d.send(Paused, "UNSUBSCRIBE a", "UNSUBSCRIBE b", "UNSUBSCRIBE c", "PING")
	d.settleDown()
	d.parse(NeedsInput)
	if got := d.output(); strings.Count(got, "unsubscribe") != 3 || !strings.Contains(got, "pong") {
		t.Errorf("got %q", got)
	}
	d.settleDown()
	d.post("d", "late")
	d.send(NeedsInput, "UNSUBSCRIBE d")
	if d.settleDown(); !strings.Contains(d.output(), "late") {
		t.Error("a later command did not catch up")
	}
}

func TestAnUnsubscriptionFollowsItsConnectionsOwnMessage(t *testing.T) {
	d := subscribed(t, "HELLO 3", "SUBSCRIBE a")
	d.send(NeedsInput, "PUBLISH a own", "UNSUBSCRIBE a")
	d.settleDown()
	if before, _, confirmed := strings.Cut(d.output(), "unsubscribe"); !confirmed || !strings.Contains(before, "own") {
		t.Errorf("%q came first; confirmed is %t", before, confirmed)
	}
}

func TestAnUnsubscriptionThatCannotCatchUpIsAnsweredAndKeepsOtherChannels(t *testing.T) {
	for name, fault := range map[string]func(*boardDriver){
		"silence":   func(d *boardDriver) { d.wait(d.session.WakeAt() - d.now) },
		"a refusal": func(d *boardDriver) { d.complete(always("-CLUSTERDOWN no majority")) },
		"a refusal of the second look": func(d *boardDriver) {
			mark := d.calls[1] // behind the parked look, and before the one that replaces it
			d.calls = d.calls[2:]
			d.post("a", "text")
			d.session.Complete(mark, d.serve(mark.Request), core.Answered, d.now)
			d.complete(always("-CLUSTERDOWN no majority"))
		},
	} {
		d := subscribed(t, "SUBSCRIBE a b")
		began := d.now
		d.send(NeedsInput, "UNSUBSCRIBE a")
		if fault(d); !strings.Contains(d.output(), "unsubscribe") || d.closed || d.now-began > AnswerWithin {
			t.Errorf("after %s and %v, closed is %t", name, d.now-began, d.closed)
		}
		d.post("b", "kept")
		if d.settleDown(); !strings.Contains(d.output(), "kept") {
			t.Errorf("after %s, the other channel is silent", name)
		}
		d.session.EndInput(true, d.now)
		d.expectNothingHeld()
	}
}

func TestAPipelineThatLeavesManySlotsCatchesUpWithAllAtOnce(t *testing.T) {
	d := subscribed(t)
	for _, channel := range []string{"a", "b", "c", "kept"} {
		d.send(NeedsInput, "SSUBSCRIBE "+channel)
		d.settleDown()
	}
	d.serve(kv.Post(kv.ShardChannel+"c", []byte("early")))
	d.send(Paused, "SUNSUBSCRIBE a", "SUNSUBSCRIBE b", "SSUBSCRIBE new", "SUNSUBSCRIBE c", "PING")
	d.settleDown()
	d.parse(Paused) // behind the SSUBSCRIBE
	d.settleDown()
	d.parse(NeedsInput)
	if got := d.output(); strings.Count(got, "sunsubscribe") != 3 || !strings.Contains(got, "early") || !strings.Contains(got, "pong") {
		t.Errorf("got %q", got)
	}
}

func TestAnUnsubscriptionInAFaultDropsNoEarlierMessage(t *testing.T) {
	d := subscribed(t, "SUBSCRIBE a b")
	d.post("a", "early")
	d.send(NeedsInput, "UNSUBSCRIBE a")
	d.wait(AnswerWithin)
	d.settleDown()
	var symptom error
	if got := d.output(); !strings.Contains(got, "unsubscribe") {
		t.Errorf("got %q", got)
	} else if !strings.Contains(got, "early") && !d.closed {
		symptom = errors.New("a message from before the command was dropped in silence")
	}
	knownbug.Expect(t, "A503", symptom)
}

func TestAnUnsubscriptionLooksNoFurtherAheadThanTheNextWrite(t *testing.T) {
	d := subscribed(t, "HELLO 3", "SSUBSCRIBE a")
	d.send(NeedsInput, "SSUBSCRIBE b")
	d.settleDown()
	d.send(Paused, "SUNSUBSCRIBE a", "SET k v", "SUNSUBSCRIBE b")
	if later := slices.Collect(d.session.shardsLeftLater); len(later) != 0 || !d.session.subscriber.IsLeaving() {
		t.Errorf("it also catches up with %v, or with nothing", later)
	}
}

func TestSocketIOsUnsubscriptionsAreAnsweredAtOnce(t *testing.T) {
	d := subscribed(t, "SSUBSCRIBE socket.io#/#room#")
	d.send(NeedsInput, "SUNSUBSCRIBE socket.io#/#room#")
	if got := d.output(); !strings.Contains(got, "sunsubscribe") {
		t.Errorf("got %q", got)
	}
}
