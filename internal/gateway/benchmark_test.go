package gateway

import (
	"io"
	"testing"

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
