package session

import (
	"errors"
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
	view.Owns = []bool{!d.elsewhere}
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
