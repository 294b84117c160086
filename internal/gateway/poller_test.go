package gateway

import (
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarrow/holdfast/internal/node"
)

// costlyBackend does some work for each INFO.
type costlyBackend struct {
	*backend
	work func()
}

func (b costlyBackend) Topology() *node.Topology {
	b.work()
	return b.backend.Topology()
}

// The test counts in requests, and not in time, how long it waits for the one processor when a crowd sends at once.
func TestACrowdOfReadersLeavesRoomForOthers(t *testing.T) {
	const crowd, costOfEach = 1000, 500 * time.Microsecond
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var served atomic.Int64
	allSent := make(chan struct{})
	s := serve(t, costlyBackend{newBackend(), func() {
		<-allSent
		for began := time.Now(); time.Since(began) < costOfEach; {
		}
		served.Add(1)
	}}, Options{})
	var clients []*client
	for range crowd {
		clients = append(clients, s.dial().send("PING").expect("PONG"))
	}
	for _, c := range clients {
		c.send("INFO")
	}
	close(allSent)

	var longestWait int64
	for before := int64(0); before < crowd; before = served.Load() {
		runtime.Gosched()
		longestWait = max(longestWait, served.Load()-before)
	}
	if longestWait > crowd/2 {
		t.Errorf("%d of %d requests ran before another goroutine could", longestWait, crowd)
	}
}

// occupyHelpers stands for other connections that keep all the helpers busy, until the result is called.
func occupyHelpers(g *Gateway) (release func()) {
	add := func(helpers int) {
		g.poller.mu.Lock()
		defer g.poller.mu.Unlock()
		g.poller.helpers += helpers
		g.poller.startHelper()
	}
	add(1 << 20)
	return func() { add(-1 << 20) }
}

func TestSlowWorkIsLeftToHelpersAndDelaysNoLightRequest(t *testing.T) {
	value := strings.Repeat("v", 2*writeBytes)
	for name, c := range map[string]struct{ command, want string }{
		"a large command":      {"SET k " + value, "OK"},
		"a large reply":        {"MGET k", "[" + value + "]"},
		"a search of channels": {"PUBSUB CHANNELS", "[]"},
		"a new script":         {"EVAL return(1)--" + time.Now().Format(time.RFC3339Nano) + " 1 k", "1"},
	} {
		onFakeClock(t, Options{}, func(t *testing.T, _ *backend, g *Gateway, heavy *client) {
			heavy.send("SET k " + value).expect("OK")
			synctest.Wait()
			release := occupyHelpers(g)
			go heavy.send(c.command)
			if synctest.Wait(); g.Stats().Replies["OK"] != 1 {
				t.Errorf("the lead served %s", name)
			}
			connect(t, g).send("SET light v").expect("OK")
			release()
			heavy.expect(c.want)
		})
	}
}

func TestAShortInputOfManyCommandsTakesTurnsWithOthers(t *testing.T) {
	const commands, costOfEach = smallReadBytes / len("INFO\n"), time.Millisecond
	onFakeClock(t, Options{}, func(t *testing.T, b *backend, g *Gateway, c *client) {
		g.backend = costlyBackend{b, func() { time.Sleep(costOfEach) }}
		release := occupyHelpers(g)
		io.WriteString(c, strings.Repeat("INFO\n", commands))
		synctest.Wait()
		began := time.Now()
		if connect(t, g).send("PING").expect("PONG"); time.Since(began) > 32*costOfEach {
			t.Errorf("%d commands ran before another connection had its turn", time.Since(began)/costOfEach)
		}
		release()
		for range commands {
			c.expect("# Server...")
		}
	})
}

func TestTheFirstTimerIsAlwaysTheSoonest(t *testing.T) {
	var queue timers
	connections, want := make([]connection, 20), map[*connection]time.Duration{}
	for range 5000 {
		c, at := &connections[rand.N(len(connections))], rand.N[time.Duration](3)*rand.N[time.Duration](100)
		queue.set(c, at)
		if want[c] = at; at == 0 {
			delete(want, c)
		}
		now, first := rand.N[time.Duration](10), queue.first()
		if due := queue.takeDue(now); (due != nil) != (first != 0 && first <= now) || due != nil && want[due] != first {
			t.Fatalf("at %d the timer of %d rang, and the first was %d", now, want[due], first)
		} else {
			delete(want, due)
		}
		for c, at := range want {
			found := queue.heap[queue.places[c.timer-1]]
			if len(queue.heap) != len(want) || found != (timer{at, c.timer}) || queue.owners[c.timer-1] != c || at < queue.first() {
				t.Fatalf("the timers are %v, want %v", queue.heap, want)
			}
		}
	}
	if len(queue.owners) > len(connections) {
		t.Errorf("%d connections have used %d numbers", len(connections), len(queue.owners))
	}
}

func TestALineKeepsItsOrderAsItGrowsAndWraps(t *testing.T) {
	l, want := line{first: math.MaxUint32 - 100, end: math.MaxUint32 - 100}, []*connection(nil)
	for range 5000 {
		switch c, step := new(connection), rand.N(7); {
		case step < 3:
			l.push(c)
			want = append(want, c)
		case step == 3:
			l.pushFront(c)
			want = slices.Insert(want, 0, c)
		case len(want) == 0:
		case step == 4:
			i := rand.N(len(want))
			l.remove(want[i])
			want = slices.Delete(want, i, i+1)
		case l.pop() != want[0]:
			t.Fatal("another than the oldest left the line")
		default:
			want = want[1:]
		}
		if l.length != len(want) {
			t.Fatalf("the line counts %d of %d", l.length, len(want))
		}
	}
}

// crowdOut fills the rotation with a second's work. It must be called before the gateway has any.
func crowdOut(t *testing.T, b *backend, g *Gateway) (begin func()) {
	const crowd = 100
	g.backend = costlyBackend{b, func() { time.Sleep(time.Second / crowd) }}
	var clients []*client
	for range crowd {
		clients = append(clients, connect(t, g))
		go io.Copy(io.Discard, clients[len(clients)-1])
	}
	synctest.Wait()
	return func() {
		for _, c := range clients {
			c.sendAndStart("INFO")
		}
	}
}

func TestAReplyDoesNotWaitBehindACrowdOfNewRequests(t *testing.T) {
	onFakeClock(t, Options{}, func(t *testing.T, b *backend, g *Gateway, c *client) {
		defer occupyHelpers(g)()
		beginCrowd, calls := crowdOut(t, b, g), make(chan *node.Call, 1)
		b.intercept = func(call *node.Call) { calls <- call }
		c.send("INCR k")
		call := <-calls
		beginCrowd()
		time.Sleep(100 * time.Millisecond)
		began := time.Now()
		b.run(call)
		if c.expect("1"); time.Since(began) > 100*time.Millisecond {
			t.Errorf("it waited %v", time.Since(began))
		}
	})
}

func TestARequestWhoseClientLeftWhileItWaitedIsNotRun(t *testing.T) {
	onFakeClock(t, Options{}, func(t *testing.T, b *backend, g *Gateway, c *client) {
		defer occupyHelpers(g)()
		crowdOut(t, b, g)()
		c.sendAndStart("INCR k").Close()
		time.Sleep(2 * time.Second)
		connect(t, g).send("GET k").expect("nil")
	})
}

// batchCounter notes how many calls each Submit has.
type batchCounter struct {
	Backend
	sizes chan int
}

func (b batchCounter) Submit(calls ...*node.Call) {
	b.sizes <- len(calls)
	b.Backend.Submit(calls...)
}

func TestACrowdOfPipelinesReachesTheLoopInParts(t *testing.T) {
	const depth, crowd = 16, 2 * callsPerSubmit / 16
	onFakeClock(t, Options{}, func(t *testing.T, b *backend, g *Gateway, first *client) {
		defer occupyHelpers(g)()
		sizes, allSent := make(chan int, crowd*depth), make(chan struct{})
		g.backend = batchCounter{costlyBackend{b, func() { <-allSent }}, sizes}
		var clients []*client
		for range crowd {
			clients = append(clients, connect(t, g))
		}
		synctest.Wait()
		first.sendAndStart("INFO") // the others gather behind it, and so share a pass
		for i, c := range clients {
			var reads []string
			for j := range depth {
				reads = append(reads, fmt.Sprint("GET ", i*depth+j))
			}
			go io.Copy(io.Discard, c.sendAndStart(reads...))
		}
		close(allSent)
		if size := <-sizes; size != callsPerSubmit {
			t.Errorf("the first part had %d of %d calls, want %d", size, crowd*depth, callsPerSubmit)
		}
		first.expect("# Server...")
	})
}
