package client

import (
	"bufio"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/resp"
)

// slowNode gives every write one reply, after a delay, and keeps count.
type slowNode struct {
	delay  time.Duration
	reply  string
	writes atomic.Int64
	lastID atomic.Value
}

func (n *slowNode) listen(t *testing.T) string {
	return accept(t, func(conn net.Conn) {
		defer conn.Close()
		for reader := bufio.NewReader(conn); ; {
			command, err := resp.ReadReply(reader)
			if err != nil {
				return
			}
			reply := "-ERR unknown command"
			if command.Elements[0].Text == "ONCE" {
				n.lastID.Store(command.Elements[1].Text)
				n.writes.Add(1)
				select {
				case <-time.After(n.delay):
				case <-t.Context().Done():
				}
				reply = n.reply
			}
			conn.Write([]byte(reply + "\r\n"))
		}
	})
}

func patientClient(t *testing.T, owner, other *slowNode) *Client {
	return ownedByFirst(t, Options{Addrs: []string{owner.listen(t), other.listen(t)}, Timeout: 20 * time.Second, AttemptTimeout: time.Hour, PoolSize: 1000})
}

func writeAtOnce(t *testing.T, c *Client, count int) {
	var writers sync.WaitGroup
	for range count {
		writers.Go(func() {
			if value, err := c.Write(t.Context(), "INCR", "k").Int(); value != 7 {
				t.Errorf("got %d, %v", value, err)
			}
		})
	}
	writers.Wait()
}

func TestEveryWriteAtASilentNodeIsHedgedThoughTheBudgetIsSmaller(t *testing.T) {
	writeAtOnce(t, patientClient(t, &slowNode{delay: time.Hour}, &slowNode{reply: ":7"}), 5*burstRetries)
}

func TestFewWritesAreHedgedWhenEveryNodeIsSlow(t *testing.T) {
	owner, other := &slowNode{delay: 500 * time.Millisecond, reply: ":7"}, &slowNode{delay: time.Hour}
	if writeAtOnce(t, patientClient(t, owner, other), 5*burstRetries); other.writes.Load() > 3*burstRetries {
		t.Errorf("%d writes were hedged", other.writes.Load())
	}
}

func TestAHedgeHasTheSameIDAndItsErrorSettlesNothing(t *testing.T) {
	owner, other := &slowNode{delay: 500 * time.Millisecond, reply: ":7"}, &slowNode{reply: "-NOSCRIPT not here"}
	if writeAtOnce(t, patientClient(t, owner, other), 1); owner.lastID.Load() != other.lastID.Load() {
		t.Errorf("the IDs were %v and %v", owner.lastID.Load(), other.lastID.Load())
	}
}

func TestAHedgeInDoubtLeavesItsWriteInDoubt(t *testing.T) {
	c := patientClient(t, &slowNode{delay: 500 * time.Millisecond, reply: "-OOM full"}, &slowNode{reply: "-UNKNOWN lost"})
	if err := c.Write(t.Context(), "INCR", "k").Err(); !errors.Is(err, ErrUnknown) {
		t.Errorf("got %v", err)
	}
}

func TestABlockingPopIsNotHedged(t *testing.T) {
	other := &slowNode{reply: ":7"}
	patientClient(t, &slowNode{delay: 200 * time.Millisecond, reply: "*-1"}, other).Write(t.Context(), "blpop", "k", 1)
	if other.writes.Load() > 0 {
		t.Error("a second copy could have popped an element that nobody gets")
	}
}

func TestTheWaitFollowsTheLatency(t *testing.T) {
	var l latency
	for _, slowest := range []time.Duration{200 * time.Millisecond, 8 * time.Millisecond} {
		for i := range time.Duration(5000) {
			l.note(slowest * (i * 37 % 100) / 100)
		}
		if wait := l.hedgeWait(); wait < slowest*3/2 || wait > slowest*5/2 {
			t.Errorf("with answers of up to %v, the wait is %v", slowest, wait)
		}
	}
}

// The dead node is the only other one at first, so the first hedge goes there.
func TestAHedgeThatFindsItsNodeDeadGoesToAnother(t *testing.T) {
	owner, live := &slowNode{delay: time.Hour}, &slowNode{reply: ":7"}
	address, clients := live.listen(t), make(chan *Client, 1)
	learn := sync.OnceFunc(func() {
		r := (<-clients).router
		r.mu.Lock()
		defer r.mu.Unlock()
		r.nodeAt(address)
	})
	dead := accept(t, func(conn net.Conn) {
		if owner.writes.Load() > 0 {
			learn()
		}
		conn.Close()
	})
	c := ownedByFirst(t, Options{Addrs: []string{owner.listen(t), dead}, Timeout: 20 * time.Second, AttemptTimeout: time.Hour})
	clients <- c
	writeAtOnce(t, c, 1)
}
