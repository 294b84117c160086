package session

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/resp"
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

// A1250. With a call for each group, some hundreds of unsubscriptions filled their node's inbox.
func TestAnUnsubscriptionAsksAllOutboxesWithOneCall(t *testing.T) {
	d := subscribed(t, "SUBSCRIBE a")
	d.groups = 120
	d.session.Receive(resp.AppendCommand(nil, "UNSUBSCRIBE"), d.now)
	d.session.Parse(d.now)
	if d.session.Advance(d.now); len(d.surveys) != 1 {
		t.Errorf("it made %d calls", len(d.surveys))
	}
}

// A1250. An overload refuses each of the command's calls in turn, and passes at once.
func TestAnUnsubscriptionTakesNoRefusalForAnAnswer(t *testing.T) {
	queued := kv.MessageID{Slot: (kv.PlainChannel + "a").Slot(), Source: 1, Number: 1}
	for name, isRefused := range map[string]func(*kv.Request) bool{
		"the survey":   (*kv.Request).SurveysOutbox,
		"the check":    func(r *kv.Request) bool { return bytes.Equal(r.Body, kv.CheckPosted(queued).Body) },
		"every look":   func(r *kv.Request) bool { return r.IsLook() && !r.Parks },
		"the messages": func(r *kv.Request) bool { return r.IsLook() && !r.Parks && !isForMark(r) },
	} {
		d := subscribed(t, "SUBSCRIBE a b")
		d.session.Receive(resp.AppendCommand(nil, "UNSUBSCRIBE", "a"), d.now)
		d.session.Parse(d.now)
		overloadedUntil, posted := d.now+100*time.Millisecond, false
		for end := d.now + time.Second; d.now < end && d.session.subscriber.IsLeaving(); d.now += time.Millisecond {
			d.session.Advance(d.now)
			calls := slices.Concat(d.surveys, d.calls)
			d.surveys, d.calls = nil, nil
			for _, call := range calls {
				switch r := &call.Request; {
				case isRefused(r) && d.now < overloadedUntil:
					d.session.Complete(call, core.ReplyBusy, core.Refused, d.now)
				case r.SurveysOutbox():
					d.session.Complete(call, resp.AppendBulk(nil, kv.AppendMessageID(nil, queued)), core.Answered, d.now)
				case !r.IsLook():
					if !posted {
						d.post("a", "early")
					}
					posted = true
					d.session.Complete(call, []byte(":1\r\n"), core.Answered, d.now)
				case r.Parks: // its hint is lost
				default:
					d.session.Complete(call, d.serve(*r), core.Answered, d.now)
				}
			}
		}
		if before, _, confirmed := strings.Cut(d.output(), "unsubscribe"); !confirmed || !strings.Contains(before, "early") || d.closed {
			t.Errorf("after a refusal of %s, %q came first; confirmed is %t, and closed %t", name, before, confirmed, d.closed)
		}
	}
}

func isForMark(look *kv.Request) bool {
	return bytes.Equal(look.Body, kv.LookForMessages("", []kv.Topic{kv.PlainChannel + "a"}).Body)
}

// A1253. The node keeps moving the mark of a parked look on, while its listener's own grows too old for the board.
func TestAQuietSubscribersUnsubscriptionBringsItsLastMessage(t *testing.T) {
	for name, keepsUp := range map[string]bool{"the node has kept up": true, "the node has fallen behind too": false} {
		d := subscribed(t, "SUBSCRIBE a")
		parked := d.calls[0]
		d.calls = nil
		d.post("a", "last")
		d.send(NeedsInput, "UNSUBSCRIBE a")
		for len(d.calls) > 0 && !d.calls[0].Request.Parks {
			call, reply := d.calls[0], []byte("-ERR the subscriber has fallen behind\r\n")
			if isForMark(&call.Request) || keepsUp && bytes.Equal(call.Request.Body, parked.Request.Body) {
				reply = d.serve(call.Request)
			}
			d.calls = d.calls[1:]
			d.session.Complete(call, reply, core.Answered, d.now)
			d.wait(0)
		}
		before, _, confirmed := strings.Cut(d.output(), "unsubscribe")
		if heard := confirmed && strings.Contains(before, "last"); heard != keepsUp || d.closed == keepsUp {
			t.Errorf("when %s, %q came first, and closed is %t", name, before, d.closed)
		}
	}
}
