package gateway

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/node"
	"github.com/tarrow/holdfast/internal/resp"
)

// Connections share their buffers, parsers, requests and calls. Here results come out of order, commands
// come in pieces, and neighbours reset their connections while the Backend has their writes.
func TestNoClientGetsWhatAnotherSent(t *testing.T) {
	const clients, requests = 48, 60
	b := newBackend()
	b.intercept = func(call *node.Call) {
		body := bytes.Clone(call.Request.Body)
		time.AfterFunc(rand.N(time.Millisecond), func() {
			if call.Request.Expiry.Grant(time.Second); !bytes.Equal(call.Request.Body, body) {
				t.Errorf("a call was %.80q, and has become %.80q", body, call.Request.Body)
			}
			b.run(call)
		})
	}
	s := serve(t, b, Options{})
	var crowd sync.WaitGroup
	for number := range clients {
		crowd.Go(func() {
			c, key := s.dial(), fmt.Sprint("key", number)
			for i := range requests {
				if rand.N(20) == 0 {
					s.dial().send("SET stray value", "GET stray").reset()
				}
				value := strings.Repeat(fmt.Sprint(number, ":", i, ","), 1+rand.N(1+rand.N(800)))
				input := resp.AppendCommand(resp.AppendCommand(nil, "SET", key, value), "GET", key)
				cut := rand.N(len(input))
				c.Write(input[:cut]) // a failure shows in the replies
				time.Sleep(rand.N(200 * time.Microsecond))
				c.Write(input[cut:])
				for _, want := range []string{"OK", value} {
					if reply, err := resp.ReadReply(c.reader); err != nil || reply.Text != want {
						t.Errorf("client %d got %.80q and %v; want %.80q", number, reply.Text, err, want)
						return
					}
				}
			}
		})
	}
	crowd.Wait()
}

func (c *client) reset() {
	c.Conn.(*net.TCPConn).SetLinger(0)
	c.Close()
}
