package gateway

import (
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarrow/holdfast/internal/auth"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/node"
	"github.com/tarrow/holdfast/internal/resp"
)

// connect adds a client to a gateway on the fake clock.
func connect(t *testing.T, g *Gateway) *client {
	ours, theirs := net.Pipe()
	g.admit(theirs)
	return newClient(t, ours)
}

// slowBackend answers OK after a delay, and measures the bytes that it holds.
type slowBackend struct {
	mu         sync.Mutex
	held, most int
}

func (s *slowBackend) answerAfter(delay time.Duration) func(*node.Call) {
	hold := func(bytes int) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.held += bytes
		s.most = max(s.most, s.held)
	}
	return func(call *node.Call) {
		hold(len(call.Request.Body))
		time.AfterFunc(delay, func() {
			hold(-len(call.Request.Body))
			call.Done(replyOK)
		})
	}
}

// crowd has so many new clients each send commands, and counts the first words of
// the last replies. None may take three seconds.
func crowd(t *testing.T, g *Gateway, clients int, commands ...string) (outcomes map[string]int) {
	var mu sync.Mutex
	var sending sync.WaitGroup
	outcomes, began := map[string]int{}, time.Now()
	for range clients {
		c := connect(t, g)
		go c.send(commands...)
		sending.Go(func() {
			defer c.Close()
			var last resp.Reply
			for range commands {
				last, _ = resp.ReadReply(c.reader) // a failure is counted as an empty word
			}
			word, _, _ := strings.Cut(last.Text, " ")
			mu.Lock()
			defer mu.Unlock()
			outcomes[word]++
		})
	}
	if sending.Wait(); time.Since(began) >= 3*time.Second {
		t.Errorf("the last reply took %v", time.Since(began))
	}
	return outcomes
}

const (
	testBuffers = 10 << 20 // of which commands get a fifth
	testValue   = 200 << 10
)

// Each of these crowds sends five times the budget or more. In the last two, every
// client needs more memory while it holds some, and more in all than there is.
func TestLargeCommandsWaitForMemoryAndNeverDeadlock(t *testing.T) {
	value := " {k} " + strings.Repeat("v", testValue)
	set := "SET" + value
	for name, commands := range map[string][]string{
		"single values": {set},
		"many values":   {"MSET" + strings.Repeat(value, 6)},
		"transactions":  {"MULTI", set, set, set, set, set, set, "EXEC"},
	} {
		onFakeClock(t, Options{BufferBytes: testBuffers}, func(t *testing.T, b *backend, g *Gateway, _ *client) {
			var slow slowBackend
			b.intercept = slow.answerAfter(10 * time.Millisecond)
			if outcomes := crowd(t, g, 50, commands...); outcomes["OK"] != 50 {
				t.Errorf("%s: the replies were %v", name, outcomes)
			}
			if largest := 7 * testValue; slow.most > testBuffers/5+largest {
				t.Errorf("%s: the backend held %d bytes at once", name, slow.most)
			}
			if synctest.Wait(); g.Stats().BufferedBytes != 0 {
				t.Errorf("%s: %d bytes are still charged", name, g.Stats().BufferedBytes)
			}
		})
	}
}

func TestAnOverloadOfLargeCommandsDelaysNoSmallOne(t *testing.T) {
	onFakeClock(t, Options{BufferBytes: testBuffers}, func(t *testing.T, b *backend, g *Gateway, c *client) {
		const round = 400 * time.Millisecond
		b.intercept = new(slowBackend).answerAfter(round)
		var large sync.WaitGroup
		defer large.Wait()
		large.Go(func() {
			outcomes := crowd(t, g, 50, "SET k "+strings.Repeat("v", testValue))
			if outcomes["OK"] < 12 || outcomes["OK"]+outcomes["TRYAGAIN"] != 50 {
				t.Errorf("the replies were %v", outcomes)
			}
		})
		for _, size := range []int{10, 2 * allowance, 4 * allowance} {
			synctest.Wait()
			began := time.Now()
			if c.send("SET k " + strings.Repeat("v", size)).expect("OK"); time.Since(began) != round {
				t.Errorf("a write of %d bytes took %v", size, time.Since(began))
			}
		}
	})
}

func TestMemoryIsChargedUntilTheBackendIsDoneWithIt(t *testing.T) {
	onFakeClock(t, Options{}, func(t *testing.T, b *backend, g *Gateway, c *client) {
		b.intercept = new(slowBackend).answerAfter(2 * time.Second)
		c.sendAndStart("SET k " + strings.Repeat("v", kv.MaxValue))
		g.openConnections()[0].abort()
		time.Sleep(time.Second)
		before := g.Stats().BufferedBytes
		time.Sleep(2 * time.Second)
		if after := g.Stats().BufferedBytes; before < kv.MaxValue-allowance || after != 0 {
			t.Errorf("%d bytes were charged while the backend had the request, and %d after", before, after)
		}
	})
}

func TestUnderPressureAStalledSenderIsClosedAndASteadyOneIsNot(t *testing.T) {
	onFakeClock(t, Options{}, func(t *testing.T, _ *backend, g *Gateway, steady *client) {
		command, stalled := resp.AppendCommand(nil, "SET", "k", strings.Repeat("v", kv.MaxValue)), connect(t, g)
		stalled.Write(command[:len(command)/2])
		g.commands.short.Store(true)
		for piece := range slices.Chunk(command, progressBytes/2) {
			steady.Write(piece)
			time.Sleep(stallTimeoutUnderPressure / 3)
		}
		steady.expect("OK")
		if evicted := g.Stats().Evicted; evicted != 1 {
			t.Errorf("%d connections were evicted", evicted)
		}
	})
}

func TestUnderPressureAClientThatHoldsNoSharedMemoryKeepsItsTime(t *testing.T) {
	onFakeClock(t, Options{Users: auth.WithPassword("secret")}, func(t *testing.T, _ *backend, g *Gateway, newcomer *client) {
		command, halfway := resp.AppendCommand(nil, "SET", "k", "v"), connect(t, g)
		halfway.send("AUTH secret").expect("OK")
		halfway.Write(command[:len(command)/2])
		g.commands.short.Store(true)
		time.Sleep(3 * stallTimeoutUnderPressure)
		newcomer.send("AUTH secret").expect("OK")
		halfway.Write(command[len(command)/2:])
		halfway.expect("OK")
	})
}

func TestReadsOfLargeValuesWaitForMemoryBeforeTheyAreSent(t *testing.T) {
	onFakeClock(t, Options{BufferBytes: testBuffers}, func(t *testing.T, b *backend, g *Gateway, c *client) {
		value := strings.Repeat("v", testValue)
		c.send("SET k "+value, "GET k").expect("OK", value)
		b.intercept = func(call *node.Call) { time.AfterFunc(10*time.Millisecond, func() { b.run(call) }) }
		if outcomes := crowd(t, g, 200, "GET k"); outcomes[value] != 200 {
			t.Errorf("%d reads got the value, and %d were refused", outcomes[value], outcomes["TRYAGAIN"])
		}
		c.send("SET k small", "GET k").expect("OK", "small")
		g.replies.add(draw{bytes: 2 * g.replies.limit})
		c.send("GET k").expect("small") // it is no longer expected to need any memory
	})
}

// Short of memory, a bulk load has few requests under way, and could pass for a short pipeline.
func TestABulkLoadThatIsShortOfMemoryIsStillSlowedAndNotShed(t *testing.T) {
	onFakeClock(t, Options{}, func(t *testing.T, b *backend, g *Gateway, c *client) {
		g.commands.add(draw{large: g.commands.largeLimit})
		began := time.Now()
		b.intercept = func(call *node.Call) {
			if time.Since(began) < 2*shedAfter {
				time.AfterFunc(shedAfter, func() { call.End(core.ReplyBusy, core.Shed) })
			} else {
				time.AfterFunc(time.Millisecond, func() { b.run(call) })
			}
		}
		go c.send(slices.Repeat([]string{"SET k v"}, 2000)...)
		c.expect(slices.Repeat([]string{"OK"}, 2000)...)
	})
}
