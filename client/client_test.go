package client

import (
	"bufio"
	"errors"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tarrow/holdfast/internal/resp"
)

// Two steps of a script that are not replies.
const (
	hangUp = "hang up"
	freeze = "freeze"
)

// script plays some nodes. Whichever of them gets the next ONCE takes the next
// step, and the last step repeats.
type script struct {
	mu    sync.Mutex
	steps []string
	ids   []string
	nodes []string
}

func (s *script) next(node, id string) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ids, s.nodes = append(s.ids, id), append(s.nodes, node)
	return s.steps[min(len(s.ids), len(s.steps))-1]
}

func (s *script) listen(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go s.serve(conn)
		}
	}()
	return listener.Addr().String()
}

func (s *script) serve(conn net.Conn) {
	defer conn.Close()
	for reader := bufio.NewReader(conn); ; {
		command, err := resp.ReadReply(reader)
		if err != nil {
			return
		}
		step := "-ERR unknown command"
		if command.Elements[0].Text == "ONCE" {
			step = s.next(conn.LocalAddr().String(), command.Elements[1].Text)
		}
		if command.Elements[0].Text == "COMMAND" {
			step = "*1\r\n$1\r\nk"
		}
		if step == hangUp {
			return
		}
		if step != freeze {
			conn.Write([]byte(step + "\r\n"))
		}
	}
}

func TestWrite(t *testing.T) {
	for _, c := range []struct {
		name    string
		steps   []string
		failure string
		unknown bool
		moves   bool
	}{
		{name: "refused, then applied", steps: []string{"-TRYAGAIN busy", "-UNKNOWN lost", ":7"}},
		{name: "no majority", steps: []string{"-CLUSTERDOWN alone", ":7"}, moves: true},
		{name: "dead node", steps: []string{hangUp, ":7"}, moves: true},
		{name: "frozen node", steps: []string{freeze, ":7"}, moves: true},
		{name: "final error", steps: []string{"-WRONGTYPE no"}, failure: "WRONGTYPE"},
		{name: "a final error cannot settle a doubt", steps: []string{"-UNKNOWN lost", "-EXPIRED old"}, failure: "EXPIRED", unknown: true},
		{name: "an unused ID settles it", steps: []string{hangUp, "-OOM full", "*-1"}, failure: "OOM"},
		{name: "so does a used one", steps: []string{hangUp, "-OOM full", "-ERR request ID was already used", ":7"}},
		{name: "unless its reply is gone", steps: []string{hangUp, "-OOM full", "-ERR request ID was already used", "-EXPIRED old"}, failure: "OOM", unknown: true},
		{name: "refusals settle nothing", steps: []string{hangUp, "-TRYAGAIN busy"}, failure: "deadline", unknown: true},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			s := &script{steps: c.steps}
			client, _ := New(Options{Addrs: []string{s.listen(t), s.listen(t)}, Timeout: 3 * time.Second, AttemptTimeout: time.Second})
			defer client.Close()

			value, err := client.Write(t.Context(), "INCR", "k").Int()
			if c.failure == "" && value != 7 || c.failure != "" && (err == nil || !strings.Contains(err.Error(), c.failure)) {
				t.Fatalf("got %d, %v", value, err)
			}
			if errors.Is(err, ErrUnknown) != c.unknown {
				t.Errorf("got %v; want ErrUnknown to be %v", err, c.unknown)
			}
			s.mu.Lock()
			defer s.mu.Unlock()
			for _, id := range s.ids {
				if id != s.ids[0] {
					t.Fatalf("one write went under several IDs: %v", s.ids)
				}
			}
			if c.moves && s.nodes[0] == s.nodes[1] {
				t.Errorf("the retry went to the same node")
			}
		})
	}
}

func TestANilReplyIsAnAnswerAndSettlesADoubt(t *testing.T) {
	s := &script{steps: []string{"-UNKNOWN lost", "$-1"}}
	client, _ := New(Options{Addrs: []string{s.listen(t)}, Timeout: time.Minute})
	defer client.Close()
	if err := client.Write(t.Context(), "GETSET", "k", "v").Err(); err != redis.Nil {
		t.Errorf("got %v; want redis.Nil", err)
	}
}

func TestBudgetBoundsRetries(t *testing.T) {
	now := time.Now()
	b := newBudget(now)
	drain := func() (retries int) {
		for b.take(now) {
			retries++
		}
		return retries
	}
	if got := drain(); got != burstRetries {
		t.Errorf("a fresh budget allowed %d retries", got)
	}
	if now = now.Add(time.Second); drain() != retriesPerSecond {
		t.Errorf("a second of outage did not allow %d retries", retriesPerSecond)
	}
	for range 52 {
		b.earn()
	}
	if got := drain(); got != 10 {
		t.Errorf("52 answers allowed %d retries; want 10", got)
	}
}
