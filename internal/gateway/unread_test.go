package gateway

import (
	"fmt"
	"io"
	"net"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/bubble"
	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/node"
)

// costlyPipes takes time to read a blank line.
type costlyPipes struct {
	*pipes
	cost time.Duration
}

func (k costlyPipes) Read(socket int, b []byte) (int, error) {
	n, err := k.pipes.Read(socket, b)
	if string(b[:n]) == "\n" {
		time.Sleep(k.cost)
	}
	return n, err
}

// inLongRotations runs a test while a crowd makes each rotation take so long, and the node answers nothing.
func inLongRotations(t *testing.T, lap time.Duration, test func(*testing.T, *Gateway, *client)) {
	const crowd = 50
	bubble.Test(t, func(t *testing.T) {
		b := newBackend()
		b.intercept = func(*node.Call) {}
		g := newOver(costlyPipes{&pipes{woken: make(chan struct{}, 1)}, lap / crowd}, b, Options{})
		g.options.MaxClients = DefaultMaxClients // pipes take no files
		defer g.Shutdown(t.Context())
		defer occupyHelpers(g)()
		c := connect(t, g)
		for range crowd {
			go func(other *client) {
				for err := error(nil); err == nil; {
					_, err = io.WriteString(other, "\n")
				}
			}(connect(t, g))
		}
		time.Sleep(2 * lap)
		test(t, g, c)
	})
}

var longRotations = []time.Duration{300 * time.Millisecond, 700 * time.Millisecond, 1200 * time.Millisecond}

func expectAnswerInTime(t *testing.T, lap time.Duration, c *client) {
	began := time.Now()
	if c.send("GET k").expect("TRYAGAIN..."); time.Since(began) >= promised {
		t.Errorf("with rotations of %v, the reply came %v after the request was sent", lap, time.Since(began))
	}
}

// A35, as are the next two.
func TestAnUnreadRequestIsAnsweredInTime(t *testing.T) {
	for _, lap := range longRotations {
		inLongRotations(t, lap, func(t *testing.T, _ *Gateway, c *client) { expectAnswerInTime(t, lap, c) })
	}
}

// The client's further input keeps it in line, where its deadline finds it.
func TestARequestIsAnsweredInTimeThoughItsClientSendsOn(t *testing.T) {
	for _, lap := range longRotations {
		inLongRotations(t, lap, func(t *testing.T, _ *Gateway, c *client) {
			began := time.Now()
			c.send("GET k")
			go func() {
				for err := error(nil); err == nil; {
					_, err = io.WriteString(c, "\n")
				}
			}()
			if c.expect("TRYAGAIN..."); time.Since(began) >= promised {
				t.Errorf("with rotations of %v, the reply came %v after the request was sent", lap, time.Since(began))
			}
		})
	}
}

// One visit stalls the whole node, as the system may at any moment.
func TestAStallAtTheDeadlineDelaysNoAnswer(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		b := newBackend()
		b.intercept = func(*node.Call) {}
		g := newOver(costlyPipes{&pipes{woken: make(chan struct{}, 1)}, 600 * time.Millisecond}, b, Options{})
		defer g.Shutdown(t.Context())
		defer occupyHelpers(g)()
		c, other, began := connect(t, g), connect(t, g), time.Now()
		c.send("GET k")
		time.Sleep(2800 * time.Millisecond)
		io.WriteString(other, "\n")
		var symptom error
		switch c.expect("TRYAGAIN..."); {
		case time.Since(began) > promised+500*time.Millisecond:
			t.Errorf("the reply came after %v, which the stall does not explain", time.Since(began))
		case time.Since(began) > promised:
			symptom = fmt.Errorf("the reply came after %v", time.Since(began))
		}
		knownbug.Expect(t, "N232", symptom)
	})
}

func TestAnUnreadRequestOnANewConnectionIsAnsweredInTime(t *testing.T) {
	for _, lap := range longRotations {
		inLongRotations(t, lap, func(t *testing.T, g *Gateway, _ *client) { expectAnswerInTime(t, lap, connect(t, g)) })
	}
}

func TestAnUnreadRequestAtTheEndOfAFullAcceptQueueIsAnsweredInTime(t *testing.T) {
	const linuxBacklog = 4096
	for _, lap := range longRotations {
		inLongRotations(t, lap, func(t *testing.T, g *Gateway, _ *client) {
			ours, theirs := net.Pipe()
			go func() {
				for range linuxBacklog - 1 {
					connect(t, g).Close()
				}
				g.admit(theirs)
			}()
			expectAnswerInTime(t, lap, newClient(t, ours))
		})
	}
}
