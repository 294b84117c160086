package session

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/kv"
)

func plainIORedis(t *testing.T) *boardDriver {
	return subscribed(t, "CLIENT SETINFO LIB-NAME ioredis")
}

// resume goes on with the input that waited behind a subscription.
func (d *driver) resume() (progress Progress) {
	for progress = HasMore; progress == HasMore; d.advance() {
		progress = d.session.Parse(d.now)
	}
	return progress
}

// A1351. ioredis subscribes again only to what its last connection has confirmed.
func TestIORedisHasAllItsSubscriptionsConfirmedBeforeAClose(t *testing.T) {
	for name, refuse := range map[string]func(*boardDriver){
		"no majority": func(d *boardDriver) { d.complete(always("-CLUSTERDOWN no majority")) },
		"overload":    func(d *boardDriver) { d.complete(always("-TRYAGAIN later")) },
		"no answer":   func(d *boardDriver) { d.wait(AnswerWithin); d.answer() },
	} {
		d := plainIORedis(t)
		d.send(Paused, "SUBSCRIBE a b", "PSUBSCRIBE c*", "SSUBSCRIBE d", "SSUBSCRIBE e")
		refuse(d)
		d.resume()
		if got := d.output(); strings.Count(got, "subscribe\r\n") != 5 || strings.Contains(got, "-") || len(d.calls) > 0 {
			t.Errorf("after %s it got %q, and makes %d calls", name, got, len(d.calls))
		}
		if d.wait(d.session.WakeAt() - d.now); !d.closed {
			t.Errorf("after %s it stays open, and hears nothing", name)
		}
		d.expectNothingHeld()
	}
}

func TestALossAmongIORedissSubscriptionsLetsItMakeTheRest(t *testing.T) {
	d := plainIORedis(t)
	d.send(Paused, "SSUBSCRIBE a", "SSUBSCRIBE b", "SSUBSCRIBE c")
	d.answer()
	d.resume()
	parked := d.calls[0]
	d.calls = d.calls[1:]
	d.session.Complete(parked, core.ReplyBusy, core.Refused, d.now)
	d.wait(2 * time.Second)
	d.answer()
	d.resume()
	if got := d.output(); strings.Count(got, "ssubscribe") != 3 || d.closed {
		t.Errorf("it got %q, and closed is %t", got, d.closed)
	}
	if d.wait(d.session.WakeAt() - d.now); !d.closed {
		t.Error("it is not told of the loss")
	}
	d.expectNothingHeld()
}

func TestIORedisStaysConnectedOnceItHasSubscribed(t *testing.T) {
	d := plainIORedis(t)
	d.send(NeedsInput, "SUBSCRIBE a")
	d.answer()
	d.wait(time.Minute)
	d.post("a", "text")
	if d.answer(); d.closed || !strings.Contains(d.output(), "text") {
		t.Errorf("it has not heard, and closed is %t", d.closed)
	}
}

// A1352.
func TestAConnectionHoldsARoomForEachOfManyBrowsers(t *testing.T) {
	const rooms = 3000
	room := func(i int) string { return fmt.Sprintf("socket.io#/#trip:%036d#", i) }
	d := subscribed(t)
	var parked []*Call
	for i := range rooms {
		d.send(NeedsInput, "SSUBSCRIBE "+room(i))
		d.answer()
		if got := d.output(); !strings.Contains(got, "ssubscribe") {
			t.Fatalf("room %d got %q", i, got)
		}
		parked, d.calls = append(parked, d.calls...), nil
	}
	for i := range rooms {
		d.serve(kv.Post(kv.ShardChannel+kv.Topic(room(i)), []byte("text")))
	}
	d.calls = parked
	if d.settleDown(); strings.Count(d.output(), "smessage") != rooms {
		t.Error("some room's message did not come once")
	}
	d.session.EndInput(true, d.now)
	d.expectNothingHeld()
}

// One look names all of a slot's topics.
func TestTheTopicsOfOneSlotAreBounded(t *testing.T) {
	for _, command := range []string{"SUBSCRIBE ", "SSUBSCRIBE {a}"} {
		d, taken := subscribed(t), 0
		for ; taken < 100; taken++ {
			d.send(NeedsInput, fmt.Sprintf("%s%0980d", command, taken))
			if d.answer(); strings.HasPrefix(d.output(), "-ERR") {
				break
			}
		}
		if taken != 56 {
			t.Errorf("%s took %d long names", command, taken)
		}
	}
}

// The adapter answers fetchSockets in one message, of about 600 bytes for each browser.
func publishAnswer(t *testing.T, bytes int) (refusal error) {
	d := subscribed(t, "HELLO 3", "SUBSCRIBE socket.io-response#/#")
	d.session.commands = new(unlimitedAccount)
	d.send(NeedsInput, "PUBLISH socket.io-response#/# "+strings.Repeat("x", bytes))
	d.settleDown()
	if got := d.output(); len(got) < bytes {
		return errors.New(strings.TrimSpace(got))
	}
	return nil
}

// A1353.
func TestAMessageMayBeLargerThanAValue(t *testing.T) {
	if err := publishAnswer(t, 4*kv.MaxValue); err != nil {
		t.Error(err)
	}
}

func TestSocketIOsAnswerIsNeverRefusedForItsSize(t *testing.T) {
	knownbug.Expect(t, "A1353", publishAnswer(t, 5*kv.MaxValue))
}

// A1356. Any other client might send a command to a replica that is dead.
func TestOnlyRedisPyIsToldOfStandbys(t *testing.T) {
	for greeting, want := range map[string]string{
		"CLIENT SETINFO LIB-NAME redis-py":          "+standbys",
		"CLIENT SETINFO LIB-NAME redis-py,READONLY": "+owners",
		"CLIENT SETINFO LIB-NAME ioredis":           "+owners",
		"PING":                                      "+owners",
	} {
		d := subscribed(t, strings.Split(greeting, ",")...)
		view := d.Cluster()
		view.Replies, view.SlotsAndStandbys = map[string][]byte{"slots": []byte("+owners\r\n")}, []byte("+standbys\r\n")
		d.send(NeedsInput, "CLUSTER SLOTS", "CLUSTER SLOTS")
		d.expect(want + " " + want)
	}
}

// ioredis 5 forgets all its subscriptions at a count of zero.
func TestAnUnsubscriptionBeforeTheCloseCountsWhatWasConfirmed(t *testing.T) {
	d := plainIORedis(t)
	d.send(Paused, "SUBSCRIBE news room", "SUBSCRIBE other", "UNSUBSCRIBE room", "UNSUBSCRIBE")
	d.complete(always("-CLUSTERDOWN no majority"))
	d.resume()
	var counts []string
	for _, word := range strings.Fields(d.output()) {
		if word[0] == ':' {
			counts = append(counts, word[1:])
		}
	}
	if got := strings.Join(counts, " "); got != "1 2 3 2 1 0" || len(d.calls) > 0 {
		t.Errorf("the counts are %s, and it makes %d calls", got, len(d.calls))
	}
}

// go-redis names all its channels in one command. The node here answers a thousand looks in each round trip of 300 ms.
func TestOneCommandSubscribesToManySlotsOverSlowLinks(t *testing.T) {
	const rooms = 20000
	command := []string{"SSUBSCRIBE"}
	for i := range rooms {
		command = append(command, fmt.Sprint("room:", i))
	}
	d := subscribed(t)
	d.session.commands = new(unlimitedAccount)
	d.send(NeedsInput, strings.Join(command, " "))
	for !d.session.HasReplies() {
		d.wait(300 * time.Millisecond)
		round := d.calls[:min(1024, len(d.calls))]
		d.calls = d.calls[len(round):]
		for _, call := range round {
			d.session.Complete(call, d.serve(call.Request), core.Answered, d.now)
		}
	}
	if got := d.output(); strings.Count(got, "ssubscribe") != rooms {
		t.Errorf("it got %.80q", got)
	}
}

func TestAConnectionHasNoMoreTopicsThanOneCommandCanName(t *testing.T) {
	d, taken := subscribed(t), 0
	d.session.commands = new(unlimitedAccount)
	for ; taken < 2*kv.MaxArguments; taken += 1024 {
		command := []string{"SSUBSCRIBE"}
		for i := range 1024 {
			command = append(command, fmt.Sprintf("{%d}%d", taken, i))
		}
		d.calls = nil
		d.send(NeedsInput, strings.Join(command, " "))
		if d.answer(); strings.HasPrefix(d.output(), "-ERR") {
			break
		}
	}
	if taken != kv.MaxArguments-1024 {
		t.Errorf("it has %d", taken)
	}
}
