package load

import (
	"net"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/lab/poll"
)

func TestConnectionsAreSharedByDemand(t *testing.T) {
	thread, w := cutOffThread(), Dispatch()
	w.Cities, w.CityZipf = 4, 0
	thread.maxOpen, thread.demand = 83, newDeck(w).demand(Pace{Rate: 100, Surges: []Surge{{Rate: 100, Hot: true}}})
	for _, c := range []struct {
		routes []int
		shares map[int]int
	}{
		{[]int{7, 2, 2, 5}, map[int]int{7: 51, 2: 21, 5: 11}},
		{[]int{9, 2, 5, 5}, map[int]int{9: 51, 2: 11, 5: 21}},
	} {
		thread.routes.Store(&c.routes)
		thread.shareConnections()
		for position, p := range thread.pools {
			if p.share != c.shares[position] {
				t.Errorf("with the routes %v, node %d gets %d connections, and not %d", c.routes, position, p.share, c.shares[position])
			}
		}
	}
}

func TestARequestThatWaitsTakesAConnectionThatAnotherNodeHasFreed(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	thread := cutOffThread()
	if thread.poller, err = poll.New(); err != nil {
		t.Fatal(err)
	}
	defer thread.poller.Close()
	busy, needy, address := thread.pools[0], thread.pools[1], listener.Addr().(*net.TCPAddr).AddrPort()
	needy.ip, needy.port = address.Addr().Unmap(), address.Port()
	only := &conn{fd: -1, pool: busy}
	thread.maxOpen, thread.conns[only.fd], busy.open, thread.firstDeadline = 1, only, 1, time.Hour

	thread.dispatch(&request{attemptEnds: time.Hour}, needy)
	busy.idle = append(busy.idle, only)
	thread.expire(0)
	if len(needy.waiting) != 0 || needy.open != 1 || len(thread.conns) != 1 {
		t.Errorf("%d requests still wait, and their node has %d of %d connections", len(needy.waiting), needy.open, len(thread.conns))
	}
	for _, c := range thread.conns {
		thread.hangUp(c)
	}
}
