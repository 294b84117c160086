package gateway

import (
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/node"
)

func once(date time.Time, serial byte, command string) string {
	id := kv.InternalID(date.UnixMilli(), 0x7000, 1<<63|uint64(serial)) // the bits of a UUIDv7
	return fmt.Sprint("ONCE ", uuid.UUID(id), " ", command)
}

func TestAPipelineTakesOneRoundAndWhatFollowsOneMore(t *testing.T) {
	onFakeClock(t, Options{}, func(t *testing.T, b *backend, _ *Gateway, c *client) {
		const round = 1200 * time.Millisecond // four hops on the slowest links that count as connected
		b.intercept = func(call *node.Call) { time.AfterFunc(round, func() { b.run(call) }) }
		began := time.Now()
		c.sendAndStart(once(began, 1, "INCR n"), "INCR n", once(began, 2, "INCR n"), "GET n", once(began, 3, "INCR n"))
		c.sendAndStart("MULTI", once(began, 4, "INCR n"), "INCR n", "EXEC", once(began, 2, "INCR n"))
		c.sendAndStart("SET {n}large "+strings.Repeat("v", 100<<10), "MULTI", "INCR n", "EXEC")
		if c.expect("1", "2", "3", "3", "4"); time.Since(began) != round {
			t.Errorf("the first pipeline took %v", time.Since(began))
		}
		if c.expect("OK", "QUEUED", "QUEUED", "[5 6]", "3", "OK", "OK", "QUEUED", "[7]"); time.Since(began) != 2*round {
			t.Errorf("the rest took %v", time.Since(began))
		}
	})
}

func TestAPipelineInTheSocketIsReadBeforeItStarts(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	c := server{t: t, address: listener.Addr().String()}.dial()
	c.send(slices.Repeat([]string{"SET k " + strings.Repeat("v", largeReadBytes/8)}, 9)...)
	time.Sleep(100 * time.Millisecond) // some kernels deliver on loopback later
	b := newBackend()
	go serve(t, b, Options{}).Serve(listener)
	c.expect(slices.Repeat([]string{"OK"}, 9)...)
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.calls != 1 {
		t.Errorf("the backend ran %d calls", b.calls)
	}
}

func TestLargeWritesAreSplitOverBatches(t *testing.T) {
	onFakeClock(t, Options{}, func(t *testing.T, b *backend, _ *Gateway, c *client) {
		b.intercept = func(call *node.Call) {
			if _, err := kv.DecodeRequest(call.Request.Append(nil)); err != nil {
				t.Errorf("a call of %d bytes: %v", len(call.Request.Body), err)
			}
			time.AfterFunc(time.Millisecond, func() { b.run(call) })
		}
		c.send(slices.Repeat([]string{"SET k " + strings.Repeat("v", kv.MaxValue/3)}, 30)...)
		c.expect(slices.Repeat([]string{"OK"}, 30)...)
	})
}

func TestFullDisksRefuseOnlyTheWritesOfABatch(t *testing.T) {
	onFakeClock(t, Options{}, func(t *testing.T, b *backend, _ *Gateway, c *client) {
		c.send("SET n 7").expect("OK")
		b.intercept = func(call *node.Call) {
			if call.Request.Write {
				call.Done(errorf("OOM full"))
			} else {
				b.run(call)
			}
		}
		c.send("INCR n", "GET n", once(time.Now(), 1, "INCR n"), "GET n").expect("OOM full", "7", "OOM full", "7")
	})
}

func TestFullDisksTakeTheDeletionsOfABatchIfTheyHaveRoomForThem(t *testing.T) {
	for refusedFrom, want := range map[kv.Growth][]string{
		kv.Adds:     {"OOM full", "1", "1", "OOM full", "nil"},
		kv.Rewrites: {"OOM full", "OOM full", "1", "OOM full", "nil"},
		kv.Removes:  {"OOM full", "OOM full", "OOM full", "OOM full", "7"},
	} {
		onFakeClock(t, Options{}, func(t *testing.T, b *backend, _ *Gateway, c *client) {
			c.send("SET n 7").expect("OK")
			b.intercept = func(call *node.Call) {
				if call.Request.Write && call.Request.Growth() >= refusedFrom {
					call.Done(errorf("OOM full"))
				} else {
					b.run(call)
				}
			}
			c.send("INCR n", "EXPIRE n 100", "DEL n", "INCR n", "GET n").expect(want...)
		})
	}
}
