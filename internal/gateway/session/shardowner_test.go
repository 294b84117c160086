package session

import (
	"testing"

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

func TestASubscriberThatFollowsTheSlotMapIsClosedWhenItsSlotLeaves(t *testing.T) {
	for name, wantClosed := range map[string]bool{"ioredis-cluster(ssubscriber)": true, "ioredis-cluster(ssubscriber):app": true, "other": false} {
		for _, getsMessage := range []bool{false, true} {
			d, board := &mappedDriver{driver: drive(t)}, kv.Board{}
			serve := func(call *Call) string {
				reply, _ := board.Serve(&call.Request, 1, 0, func(uint32) {})
				return string(reply[:len(reply)-2])
			}
			d.groups, d.session = 1, New(d, d, Options{}, d.now)
			d.send(NeedsInput, "CLIENT SETNAME "+name, "SSUBSCRIBE city")
			d.complete(serve)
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
