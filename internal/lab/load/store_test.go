package load

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/auth"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/gateway"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/node"
)

const password = "open sesame"

// store is three real gateways, one in each zone, over one real state machine.
// There is no cluster between them, so a test can plant a bug in its place.
type store struct {
	config   *cluster.Config
	gateways []*gateway.Gateway

	mu      sync.Mutex
	machine *kv.Machine
	calls   uint64
	// meddle answers calls, usually by apply. A nil reply leaves the client waiting.
	meddle func(s *store, r *kv.Request) []byte
}

type backend struct {
	*store
	topology *node.Topology
}

func (b backend) Topology() *node.Topology { return b.topology }

func (s *store) Submit(calls ...*node.Call) {
	for _, call := range calls {
		s.take(call)
	}
}

func (s *store) take(call *node.Call) {
	s.mu.Lock()
	s.calls++
	reply := s.meddle(s, &call.Request)
	s.mu.Unlock()
	if reply != nil {
		call.Done(reply)
	} else {
		time.AfterFunc(time.Second, func() { call.Done([]byte("-UNKNOWN too late\r\n")) })
	}
}

func (s *store) apply(r *kv.Request) []byte {
	now := time.Now().UnixMilli()
	if r.Write && !r.Once {
		r.ID = kv.InternalID(now, 1, s.calls)
	}
	s.machine.Advance(now, 0)
	result, _ := s.machine.Apply(r) // a MemoryStore has no errors
	return result.Reply
}

func newStore(t testing.TB, meddle func(*store, *kv.Request) []byte) *store {
	s := &store{config: &cluster.Config{Groups: 2, Replicas: 3}, meddle: meddle}
	s.machine, _ = kv.Open(kv.NewStoreAt(level.Newest), time.Minute)
	var listeners []net.Listener
	for i, zone := range []string{"a", "b", "c"} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		listeners = append(listeners, listener)
		s.config.Nodes = append(s.config.Nodes, cluster.Node{ID: cluster.NodeID(i + 1), Name: zone, Zone: zone, Client: listener.Addr().String()})
	}
	options := gateway.Options{Users: auth.WithPassword(password), Logger: slog.New(slog.DiscardHandler)}
	for i, n := range s.config.Nodes {
		g, err := gateway.New(backend{s, &node.Topology{Cluster: s.config, Self: n.ID, Directory: s.config.FirstDirectory()}}, options)
		if err != nil {
			t.Fatal(err)
		}
		s.gateways = append(s.gateways, g)
		go g.Serve(listeners[i])
		t.Cleanup(func() { g.Shutdown(context.Background()) })
	}
	return s
}
