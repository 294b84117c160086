package gateway

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/gateway/poll"
	"github.com/tarrow/holdfast/internal/node"
	"github.com/tarrow/holdfast/internal/resp"
)

// failingKernel stages the worst moment for an eviction. The first write that finds
// no room fails, but only once the client has made room for later ones.
type failingKernel struct {
	*poll.Queue
	once          sync.Once
	full, drained chan struct{}
}

func (k *failingKernel) Write(socket int, b []byte) (n int, err error) {
	if n, err = k.Queue.Write(socket, b); err == errWouldBlock {
		k.once.Do(func() {
			close(k.full)
			<-k.drained
			err = os.ErrDeadlineExceeded
		})
	}
	return n, err
}

func TestAnEvictedClientGetsOnlyTheStartOfItsReplies(t *testing.T) {
	socket := &failingKernel{Queue: newQueue(t), full: make(chan struct{}), drained: make(chan struct{})}
	s := serveOver(t, socket, newBackend(), Options{})
	var gets, want []byte
	setup := s.dial()
	for i := range 300 {
		key, value := fmt.Sprint("{k}", i), strings.Repeat(fmt.Sprintf("%09d,", i), 300)
		setup.send("SET " + key + " " + value).expect("OK")
		gets, want = resp.AppendCommand(gets, "GET", key), resp.AppendBulkString(want, value)
	}
	ours, theirs := socketPair(t)
	theirs.SetWriteBuffer(16 << 10)
	s.admit(theirs)
	ours.Write(gets)

	<-socket.full
	ours.SetReadDeadline(time.Now().Add(200 * time.Millisecond))
	got, _ := io.ReadAll(ours) // until the deadline
	close(socket.drained)
	ours.SetReadDeadline(time.Now().Add(time.Minute))
	rest, _ := io.ReadAll(ours) // until the close, which may be a reset
	if got = append(got, rest...); len(got) == 0 || !bytes.HasPrefix(want, got) {
		t.Errorf("the client got %d bytes that are not the start of its replies", len(got))
	}
}

func socketPair(t *testing.T) (dialled, accepted *net.TCPConn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialled = server{t: t, address: listener.Addr().String()}.dial().Conn.(*net.TCPConn)
	if accepted, err = listener.AcceptTCP(); err != nil {
		t.Fatal(err)
	}
	return dialled, accepted
}

func TestATransactionThatCameAtOnceIsAnsweredInOneWrite(t *testing.T) {
	onFakeClock(t, Options{}, func(t *testing.T, b *backend, _ *Gateway, c *client) {
		b.intercept = func(call *node.Call) { time.AfterFunc(time.Second, func() { b.run(call) }) }
		c.send("MULTI", "INCR k", "EXEC")
		got := make([]byte, 100)
		if n, _ := c.Read(got); string(got[:n]) != "+OK\r\n+QUEUED\r\n*1\r\n:1\r\n" {
			t.Errorf("the first write was %q", got[:n])
		}
		began := time.Now()
		if c.send("MULTI", "INCR k").expect("OK", "QUEUED"); time.Since(began) > 0 {
			t.Error("replies were kept for an EXEC that had not come")
		}
	})
}
