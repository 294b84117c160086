package session

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/kv"
)

// mappedDriver has one group, which its slot map may give to another node.
type mappedDriver struct {
	*driver
	elsewhere bool
}

func (d *mappedDriver) Cluster() *Cluster {
	view := d.driver.Cluster()
	if view.Address, view.Owners = "here:1", []string{"here:1"}; d.elsewhere {
		view.Owners[0] = "there:2"
	}
	return view
}

// subscribe returns the function by which the group's board serves a call.
func (d *mappedDriver) subscribe(name, version string) (serve func(*Call) string) {
	board := kv.NewBoard(nil, nil)
	serve = func(call *Call) string {
		result, _ := board.Serve(nil, &call.Request, 1, 0, func(uint32) {})
		return string(result.Reply[:len(result.Reply)-2])
	}
	d.groups, d.session = 1, New(d, d, Options{}, d.now)
	d.send(NeedsInput, "CLIENT SETNAME "+name, "CLIENT SETINFO LIB-VER "+version, "SSUBSCRIBE city")
	d.complete(serve)
	return serve
}

func TestASubscriberThatFollowsTheSlotMapIsClosedWhenItsSlotLeaves(t *testing.T) {
	for name, wantClosed := range map[string]bool{"ioredis-cluster(ssubscriber)": true, "ioredis-cluster(ssubscriber):app": true, "other": false} {
		for _, getsMessage := range []bool{false, true} {
			d := &mappedDriver{driver: drive(t)}
			serve := d.subscribe(name, "6.2.0")
			if d.wait(checkBlockedEvery); d.closed {
				t.Fatalf("%s was closed at the slot's owner", name)
			}
			if d.elsewhere = true; getsMessage {
				serve(&Call{Request: kv.Post(kv.ShardChannel+"city", []byte("text"))})
				d.complete(serve)
			} else {
				d.wait(max(0, d.session.WakeAt()-d.now))
			}
			if d.closed != wantClosed {
				t.Errorf("%s, with a message %t: closed is %t", name, getsMessage, d.closed)
			}
		}
	}
}

func TestAnOlderIORedisKeepsItsSubscriptionsAtAFormerOwner(t *testing.T) {
	for version, wantClosed := range map[string]bool{"unknown": false, "5.8.2": false, "5.11.1": true, "6.0.0": true} {
		d := &mappedDriver{driver: drive(t)}
		d.subscribe("ioredis-cluster(ssubscriber)", version)
		d.elsewhere = true
		if d.wait(checkBlockedEvery); d.closed != wantClosed {
			t.Errorf("for version %s, closed is %t", version, d.closed)
		}
	}
}

func TestAnOlderIORedisGetsNoMessageFromAFormerOwner(t *testing.T) {
	d := &mappedDriver{driver: drive(t)}
	serve := d.subscribe("ioredis-cluster(ssubscriber)", "5.8.2")
	d.elsewhere = true
	serve(&Call{Request: kv.Post(kv.ShardChannel+"city", []byte("text"))})
	var symptom error
	if d.complete(serve); !d.closed && d.session.Profile().Shards > 0 {
		symptom = errors.New("the former owner goes on delivering, beside the new one")
	}
	knownbug.Expect(t, "A222", symptom)
}

// nodeRedis returns a driver whose client has greeted the node as that library does, and has subscribed to some shard channels.
func nodeRedis(t *testing.T, protocol string, channels ...string) (*mappedDriver, *boardDriver) {
	d := &mappedDriver{driver: drive(t)}
	d.session = New(d, d, Options{}, d.now)
	board := &boardDriver{driver: d.driver, board: kv.NewBoard(nil, nil)}
	d.send(NeedsInput, "HELLO "+protocol, "CLIENT SETINFO LIB-NAME node-redis", "CLIENT MAINT_NOTIFICATIONS ON")
	for _, channel := range channels {
		d.send(NeedsInput, "SSUBSCRIBE "+channel)
		board.answer()
	}
	d.output()
	return d, board
}

// pushes returns the words that come in the next few checks.
func (d *mappedDriver) pushes() string {
	for range 5 {
		d.wait(checkBlockedEvery)
	}
	return strings.Join(strings.Fields(d.output()), " ")
}

// A1350.
func TestNodeRedisIsToldWhereItsShardChannelHasGone(t *testing.T) {
	d, board := nodeRedis(t, "3", "city")
	if got := d.pushes(); got != "" {
		t.Fatalf("at the slot's owner it got %q", got)
	}
	d.elsewhere = true
	const push = ">3 $9 SMIGRATED :0 *1 *3 $6 here:1 $7 there:2 $7 0-16383"
	if got := d.pushes(); got != push+" "+push {
		t.Errorf("it got %q", got)
	}
	board.serve(kv.Post(kv.ShardChannel+"city", []byte("text")))
	if board.answer(); d.closed || !strings.Contains(d.output(), "text") {
		t.Error("a plain client, which ignores the push, hears no more")
	}
}

func TestNodeRedisComesBackToNoMessageThatItHeardElsewhere(t *testing.T) {
	d, board := nodeRedis(t, "3", "city")
	d.elsewhere = true
	d.pushes()
	board.serve(kv.Post(kv.ShardChannel+"city", []byte("early")))
	slow := d.calls
	d.elsewhere, d.calls = false, nil
	d.send(NeedsInput, "SSUBSCRIBE city")
	board.answer()
	board.serve(kv.Post(kv.ShardChannel+"city", []byte("late")))
	d.calls = append(slow, d.calls...)
	board.settleDown()
	if got := d.output(); strings.Contains(got, "early") || strings.Count(got, "late") != 1 {
		t.Errorf("it got %q", got)
	}
	if d.elsewhere = true; !strings.Contains(d.pushes(), "SMIGRATED") {
		t.Error("it is not told of the next move")
	}
}

func TestTheChannelOfASocketIONamespaceStaysWhereItIsCounted(t *testing.T) {
	const namespace = "socket.io#/#"
	d, _ := nodeRedis(t, "3", namespace, "city")
	d.elsewhere = true
	slot := (kv.ShardChannel + namespace).Slot()
	if got, want := d.pushes(), fmt.Sprintf(" 0-%d,%d-16383", slot-1, slot+1); !strings.HasSuffix(got, want) {
		t.Errorf("it got %q", got)
	}
}

func TestNodeRedisLeavesAFormerOwnerInRESP2(t *testing.T) {
	d, _ := nodeRedis(t, "2", "city")
	d.elsewhere = true
	var symptom error
	if d.pushes() == "" && !d.closed {
		symptom = errors.New("nothing tells the client, so the former owner goes on delivering")
	}
	knownbug.Expect(t, "A1350", symptom)
}

func TestRedisPyLeavesAFormerOwner(t *testing.T) {
	d := &mappedDriver{driver: drive(t)}
	d.session = New(d, d, Options{}, d.now)
	d.send(NeedsInput, "CLIENT SETINFO LIB-NAME redis-py", "SSUBSCRIBE city")
	(&boardDriver{driver: d.driver, board: kv.NewBoard(nil, nil)}).answer()
	d.output()
	d.elsewhere = true
	var symptom error
	if d.pushes() == "" && !d.closed {
		symptom = errors.New("the former owner goes on delivering, where the client sends no SUNSUBSCRIBE")
	}
	knownbug.Expect(t, "A1358", symptom)
}
