package gateway

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/gateway/poll"
	"github.com/tarrow/holdfast/internal/node"
	"github.com/tarrow/holdfast/internal/resp"
)

// BenchmarkLoneRequests is the hot path: many connections, each with one request
// in flight, before a Backend that does nothing. It includes the clients' work.
func BenchmarkLoneRequests(b *testing.B) {
	request, reply := resp.AppendCommand(nil, "GET", "driver:7"), resp.AppendBulkString(nil, "free")
	loop := make(chan *node.Call, 1<<16)
	defer close(loop)
	go func() {
		for call := range loop {
			call.Done(reply)
		}
	}()
	s := serve(b, &backend{topology: topologyOf(1, 1, 1), intercept: func(call *node.Call) { loop <- call }}, Options{})
	b.SetParallelism(100)
	b.ReportAllocs()
	b.RunParallel(func(more *testing.PB) {
		c, buffer := s.dial(), make([]byte, len(reply))
		for more.Next() {
			c.Write(request)
			if _, err := io.ReadFull(c, buffer); err != nil {
				b.Error(err)
				return
			}
		}
	})
}

// eagerClients is a kernel whose sockets cost nothing. Whenever it is polled, a few of them at random have sent the request.
type eagerClients struct {
	pipes
	request []byte
	left    atomic.Int64 // requests
	ended   chan struct{}
	busy    []atomic.Bool
	taken   int
}

func (k *eagerClients) Take(net.Conn) (int, error) { k.taken++; return k.taken - 1, nil }
func (*eagerClients) Watch(int) error              { return nil }
func (*eagerClients) Release(int)                  {}

func (k *eagerClients) Poll(events []poll.Event, timeout time.Duration, keeps bool) []poll.Event {
	if k.left.Load() <= 0 {
		return k.pipes.Poll(events, timeout, keeps)
	}
	for range 24 {
		if socket := rand.N(len(k.busy)); !k.busy[socket].Swap(true) {
			events = append(events, poll.Event{Socket: socket, State: poll.Readable})
		}
	}
	return events
}

func (k *eagerClients) Read(socket int, b []byte) (int, error) {
	if !k.busy[socket].Load() {
		return 0, errWouldBlock
	}
	return copy(b, k.request), nil
}

func (k *eagerClients) Write(socket int, b []byte) (int, error) {
	if k.busy[socket].Store(false); k.left.Add(-1) == 0 {
		close(k.ended)
	}
	return len(b), nil
}

// BenchmarkColdConnections is the gateway's own share of a request, without the kernel's or the cluster's.
func BenchmarkColdConnections(b *testing.B) {
	set := []string{"ONCE", "01920f3a-7b1c-7d2e-8f40-123456789abc", "SET", "driver:7", strings.Repeat("v", 256)}
	for _, count := range []int{100, 14_000} {
		for _, command := range [][]string{{"GET", "driver:7"}, set} {
			b.Run(fmt.Sprint(command[0], "/", count), func(b *testing.B) {
				k := &eagerClients{request: resp.AppendCommand(nil, command...), ended: make(chan struct{}), busy: make([]atomic.Bool, count)}
				k.woken = make(chan struct{}, 1)
				reply := resp.AppendBulkString(nil, "free")
				g := newOver(k, &backend{topology: topologyOf(1, 1, 1), intercept: func(call *node.Call) { call.Done(reply) }}, Options{Logger: slog.New(slog.DiscardHandler)})
				defer g.Shutdown(context.Background())
				if g.options.MaxClients < count {
					b.Skip("the limit on open files is too low")
				}
				for range count {
					socket, _ := net.Pipe()
					g.admitSince(socket, g.now())
				}
				runtime.GC()
				b.ReportAllocs()
				b.ResetTimer()
				k.left.Store(int64(b.N))
				k.Wake()
				<-k.ended
				b.StopTimer()
			})
		}
	}
}
