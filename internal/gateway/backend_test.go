package gateway

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/gateway/poll"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/node"
	"github.com/tarrow/holdfast/internal/resp"
)

// topologyOf lays nodes out over three zones in turn, as node self sees them.
func topologyOf(nodes, groups int, self cluster.NodeID, down ...cluster.NodeID) *node.Topology {
	config := &cluster.Config{Groups: groups, Replicas: min(nodes, 5)}
	for i := range nodes {
		config.Nodes = append(config.Nodes, cluster.Node{
			ID: cluster.NodeID(i + 1), Name: fmt.Sprint("n", i), Zone: string(rune('a' + i%3)), Client: fmt.Sprint("127.0.0.1:", 7000+i),
		})
	}
	t := &node.Topology{Cluster: config, Self: self, Directory: config.FirstDirectory(), Down: map[cluster.NodeID]bool{}}
	for _, id := range down {
		t.Down[id] = true
	}
	return t
}

// backend runs calls on real state machines, with no cluster around them.
type backend struct {
	topology *node.Topology
	// intercept, if set, gets every call in place of run.
	intercept func(*node.Call)

	mu       sync.Mutex
	machines []*kv.Machine
	calls    uint64
}

func newBackend() *backend {
	b := &backend{topology: topologyOf(6, 4, 1)}
	for range b.topology.Cluster.Groups {
		machine, _ := kv.Open(kv.NewStoreAt(level.Newest), time.Minute)
		b.machines = append(b.machines, machine)
	}
	return b
}

func (b *backend) Topology() *node.Topology { return b.topology }

func (b *backend) Submit(calls ...*node.Call) {
	for _, call := range calls {
		b.take(call)
	}
}

func (b *backend) take(call *node.Call) {
	if b.intercept != nil {
		b.intercept(call)
	} else {
		b.run(call)
	}
}

func (b *backend) run(call *node.Call) {
	b.mu.Lock()
	b.calls++
	now, machine := time.Now().UnixMilli(), b.machines[b.groupOf(call)]
	if call.Request.Write && !call.Request.Once {
		call.Request.ID = kv.InternalID(now, 1, b.calls)
	}
	machine.Advance(now, 0)
	result, _ := machine.Apply(&call.Request) // a MemoryStore has no errors
	b.mu.Unlock()
	call.Done(result.Reply)
}

// server is a Gateway on a loopback port.
type server struct {
	*Gateway
	t       testing.TB
	address string
}

func newQueue(t testing.TB) *poll.Queue {
	queue, err := poll.New()
	if err != nil {
		t.Fatal(err)
	}
	return queue
}

func serve(t testing.TB, b Backend, o Options) server { return serveOver(t, newQueue(t), b, o) }

// serveOver also checks, at the test's end, that all memory was given back.
func serveOver(t testing.TB, k kernel, b Backend, o Options) server {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	s := server{newOver(k, b, o), t, listener.Addr().String()}
	go s.Serve(listener)
	t.Cleanup(func() {
		s.Shutdown(context.Background())
		if held := s.Stats().BufferedBytes; held != 0 {
			t.Errorf("%d bytes are still charged after shutdown", held)
		}
	})
	return s
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", what)
		}
	}
}

type client struct {
	net.Conn
	t      testing.TB
	reader *bufio.Reader
}

func (s server) dial() *client {
	conn, err := net.Dial("tcp", s.address)
	if err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(time.Minute))
	return newClient(s.t, conn)
}

func newClient(t testing.TB, conn net.Conn) *client { return &client{conn, t, bufio.NewReader(conn)} }

// send writes commands, split at spaces, as one pipeline.
func (c *client) send(commands ...string) *client {
	var pipeline []byte
	for _, command := range commands {
		pipeline = resp.AppendCommand(pipeline, strings.Split(command, " ")...)
	}
	c.Write(pipeline) // a failure shows in the replies
	return c
}

func (c *client) next() string {
	c.t.Helper()
	reply, err := resp.ReadReply(c.reader)
	if err != nil {
		c.t.Fatalf("read a reply: %v", err)
	}
	return show(reply)
}

// expect checks the next replies. A want that ends in "..." is a prefix.
func (c *client) expect(wants ...string) *client {
	c.t.Helper()
	for i, want := range wants {
		got := c.next()
		if prefix, loose := strings.CutSuffix(want, "..."); got != want && !(loose && strings.HasPrefix(got, prefix)) {
			c.t.Fatalf("reply %d is %.200q; want %.200q", i, got, want)
		}
	}
	return c
}

func (c *client) expectClosed() {
	c.t.Helper()
	if extra, err := c.reader.ReadByte(); err != io.EOF {
		c.t.Fatalf("got %q, %v; want the connection closed", extra, err)
	}
}

func show(r resp.Reply) string {
	var parts []string
	for _, element := range r.Elements {
		parts = append(parts, show(element))
	}
	switch r.Kind {
	case resp.Array:
		return "[" + strings.Join(parts, " ") + "]"
	case resp.Map:
		return "{" + strings.Join(parts, " ") + "}"
	case resp.Integer:
		return fmt.Sprint(r.Int)
	case resp.Null:
		return "nil"
	}
	return r.Text
}

func (b *backend) groupOf(call *node.Call) cluster.GroupID {
	if call.Group != nil {
		return *call.Group
	}
	return b.Topology().Slots.GroupOf(int(call.Request.Slot))
}
