package gateway

import (
	"context"
	"io"
	"net"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarrow/holdfast/internal/bubble"
)

// failsOnce is a kernel whose first write fails after half of the bytes. Later writes succeed.
type failsOnce struct {
	*pipes
	written []byte
}

func (k *failsOnce) Write(_ int, b []byte) (n int, err error) {
	if n = len(b); k.written == nil {
		n, err = n/2, syscall.ENOBUFS
	}
	k.written = append(k.written, b[:n]...)
	return n, err
}

func TestNothingFollowsAReplyThatWasCutShort(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		b, k := newBackend(), &failsOnce{pipes: &pipes{woken: make(chan struct{}, 1)}}
		b.intercept = new(slowBackend).answerAfter(time.Second)
		g := newOver(k, b, Options{})
		ours, theirs := net.Pipe()
		g.admit(theirs)
		newClient(t, ours).send("ECHO 0123456789", "SET k v")
		time.Sleep(time.Minute)
		g.Shutdown(context.Background())
		if want := "$10\r\n012"; string(k.written) != want {
			t.Errorf("the client was sent %q, want %q", k.written, want)
		}
	})
}

func TestAnAbortedConnectionSendsNoMoreOfItsReply(t *testing.T) {
	onFakeClock(t, Options{}, func(t *testing.T, _ *backend, g *Gateway, c *client) {
		c.send("SET k " + strings.Repeat("v", 4*progressBytes)).expect("OK").sendAndStart("GET k")
		g.openConnections()[0].abort()
		synctest.Wait()
		if rest, err := io.ReadAll(c.reader); len(rest) > 0 || err != nil {
			t.Errorf("%d bytes came after the abort, and then the error %v", len(rest), err)
		}
	})
}
