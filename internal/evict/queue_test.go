package evict

import (
	"net"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/bubble"
)

func TestTheOldestConnectionOfTheBusiestAddressGoesFirst(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var q Queue[string]
		for port, name := range []string{"a1", "b1", "b2", "b3", "a2"} {
			q.Add(name, &net.TCPAddr{IP: net.IPv4(192, 0, 2, name[0]), Port: port})
		}
		time.Sleep(Grace / 4)
		if _, wait := q.Next(); wait != Grace*3/4 {
			t.Errorf("a new connection may be closed in %v", wait)
		}
		time.Sleep(Grace)
		for _, want := range []string{"b1", "a1", "b2", "b3", "a2"} {
			if got, wait := q.Next(); got != want || wait != 0 || !q.Remove(got) {
				t.Fatalf("got %s in %v; want %s at once", got, wait, want)
			}
		}
		if q.Remove("a1") || q.Len() != 0 || len(q.perAddress) != 0 {
			t.Errorf("the queue is not empty: %+v", q.perAddress)
		}
	})
}
