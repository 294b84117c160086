package limiter

import (
	"net"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarrow/holdfast/internal/bubble"
	"github.com/tarrow/holdfast/internal/gateway/poll"
)

// withOneTurn runs a test of a limiter whose only turn is taken.
func withOneTurn(t *testing.T, test func(t *testing.T, l *Limiter)) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	bubble.Test(t, func(t *testing.T) {
		var l Limiter
		l.await(false, nil)
		test(t, &l)
	})
}

// inHandshake returns the two ends of a connection.
func inHandshake(l *Limiter) (*Conn, net.Conn) {
	ours, theirs := net.Pipe()
	c := l.Wrap(ours)
	c.BeginHandshake()
	return c, theirs
}

// queue has a connection wait for a turn, and note its name when it gets one.
func queue(c *Conn, name int, order *[]int) {
	go func() {
		c.Pass()
		*order = append(*order, name)
		c.Close()
	}()
	synctest.Wait()
}

func TestTheNewestHandshakeBeginsFirstButTheOldestIsNotForgotten(t *testing.T) {
	withOneTurn(t, func(t *testing.T, l *Limiter) {
		var order []int
		for name := range 11 {
			c, _ := inHandshake(l)
			queue(c, name, &order)
		}
		l.endTurn()
		if synctest.Wait(); !slices.Equal(order, []int{10, 9, 8, 7, 6, 5, 4, 0, 3, 2, 1}) {
			t.Errorf("they began in the order %v", order)
		}
	})
}

func TestOneHandshakeBeginsInEachRoundOfThoseThatHaveBegun(t *testing.T) {
	withOneTurn(t, func(t *testing.T, l *Limiter) {
		var order []int
		for _, name := range []int{1, -1, 2, -2, 3} {
			c, _ := inHandshake(l)
			if name > 0 {
				c.stage = answered
			}
			queue(c, name, &order)
		}
		l.endTurn()
		if synctest.Wait(); !slices.Equal(order, []int{-2, 1, 2, 3, -1}) {
			t.Errorf("they went in the order %v", order)
		}
	})
}

func TestAStepKeepsItsTurnOnlyWhileItComputes(t *testing.T) {
	for name, end := range map[string]func(*Conn){
		"a read that waits":  func(c *Conn) { c.Read(make([]byte, 1)) },
		"a write that waits": func(c *Conn) { c.Write(make([]byte, 1)) },
		"a close":            func(c *Conn) { c.Close() },
		"the end":            (*Conn).EndHandshake,
	} {
		withOneTurn(t, func(t *testing.T, l *Limiter) {
			l.endTurn()
			first, client := inHandshake(l)
			defer first.Close()
			go client.Write([]byte("h"))
			first.Read(make([]byte, 1))
			var order []int
			second, _ := inHandshake(l)
			if queue(second, 2, &order); len(order) > 0 {
				t.Errorf("%s: two steps computed at once", name)
			}
			go end(first)
			if synctest.Wait(); len(order) == 0 || l.turns != 0 {
				t.Errorf("%s did not end the turn", name)
			}
		})
	}
}

func TestAConnectionThatIsClosedLeavesTheLine(t *testing.T) {
	withOneTurn(t, func(t *testing.T, l *Limiter) {
		c, _ := inHandshake(l)
		time.AfterFunc(time.Second, func() { c.Close() })
		if c.Pass() || l.hellos.Len() > 0 || l.turns != 1 {
			t.Errorf("%d wait, and %d have a turn", l.hellos.Len(), l.turns)
		}
	})
}

func TestAClientThatHasLeftGetsATurnOnlyOnceItHasBeenAnswered(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	for _, stage := range []stage{noHandshake, awaitingHello, readingHello, answered} {
		client, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		client.Write([]byte("h"))
		client.Close()
		socket, err := listener.Accept()
		if err != nil {
			t.Fatal(err)
		}
		for deadline := time.Now().Add(time.Minute); !poll.HasHungUp(socket); time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatal("the hang-up was not seen")
			}
		}
		var l Limiter
		c := l.Wrap(socket)
		c.stage = stage
		if n, _ := c.Read(make([]byte, 1)); (n > 0) != (stage == noHandshake || stage == answered) {
			t.Errorf("at stage %d it read %d bytes", stage, n)
		}
		if c.Close(); l.turns != 0 || l.begun != 0 {
			t.Errorf("at stage %d it left %d turns taken, and %d counted", stage, l.turns, l.begun)
		}
	}
}
