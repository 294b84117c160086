package gateway

import (
	"crypto/tls"
	"net"
	"runtime"
	"slices"
	"testing"

	"github.com/tarrow/holdfast/internal/node"
)

// pausedClient returns a client whose further input the gateway does not read, since none of its calls ends before the test does.
func pausedClient(t *testing.T, overTLS bool) (server, *net.TCPConn) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells of it")
	}
	b, calls := newBackend(), make(chan *node.Call, 1)
	b.intercept = func(call *node.Call) { calls <- call }
	s := serve(t, b, Options{})
	ours, theirs := socketPair(t)
	c := newClient(t, ours)
	if overTLS {
		s.admit(s.secure(theirs, selfSigned(t)))
		c = newClient(t, tls.Client(ours, &tls.Config{InsecureSkipVerify: true}))
	} else {
		s.admit(theirs)
	}
	c.Write(slices.Repeat([]byte("GET k\n"), maxUnanswered+largeReadBytes/4))
	first := <-calls
	t.Cleanup(func() {
		for _, open := range s.openConnections() {
			open.abort()
		}
		b.run(first)
		eventually(t, "all memory is free", func() bool { return s.Stats().BufferedBytes == 0 })
	})
	return s, ours
}

func TestAHangUpIsSeenBehindUnreadInputAndTLS(t *testing.T) {
	for _, overTLS := range []bool{false, true} {
		s, client := pausedClient(t, overTLS)
		c := s.openConnections()[0]
		hungUp := func() bool {
			s.poller.mu.Lock()
			defer s.poller.mu.Unlock()
			return !c.taken && c.socket.open && host{c}.HungUp()
		}
		if hungUp() {
			t.Fatal("a client that is there seems to have gone")
		}
		client.CloseWrite()
		eventually(t, "the hang-up is seen", hungUp)
	}
}

func TestTheWorkOfAClientThatResetsIsDroppedUnread(t *testing.T) {
	s, client := pausedClient(t, false)
	client.SetLinger(0)
	client.Close()
	eventually(t, "the connection is closed", func() bool { return s.Stats().Connections == 0 })
	if late := s.Stats().Replies["TRYAGAIN"]; late > 0 {
		t.Errorf("%d requests were kept until their deadline", late)
	}
}
