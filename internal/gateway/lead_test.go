package gateway

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/bubble"
	"github.com/tarrow/holdfast/internal/node"
)

// handLoop is a Loop whose turns the test runs.
type handLoop struct {
	carried chan node.Clients
	busy    atomic.Bool
	gap     atomic.Int64
}

func (l *handLoop) StarvedGap() time.Duration { return time.Duration(l.gap.Load()) }

func (l *handLoop) Carry(clients node.Clients) bool {
	l.carried <- clients
	return true
}

func (l *handLoop) Load() float64 {
	if l.busy.Load() {
		return 1
	}
	return 0
}

// onALoop runs a test on the fake clock, with a loop that has been given the lead.
func onALoop(t *testing.T, test func(*testing.T, *backend, *Gateway, *handLoop, node.Clients)) {
	bubble.Test(t, func(t *testing.T) {
		b, loop := newBackend(), &handLoop{carried: make(chan node.Clients, 1)}
		g := newOverPipes(b, Options{Loop: loop})
		defer g.Shutdown(t.Context())
		test(t, b, g, loop, <-loop.carried)
	})
}

func TestOneTurnOfAQuietLoopReadsARequestAndAnswersIt(t *testing.T) {
	onALoop(t, func(t *testing.T, b *backend, g *Gateway, _ *handLoop, clients node.Clients) {
		var taken []*node.Call
		b.intercept = func(call *node.Call) { taken = append(taken, call) }
		c := connect(t, g).sendAndStart("INCR k")
		if len(taken) > 0 {
			t.Fatal("the request was read outside a turn")
		}
		clients.BeginTurn()
		b.run(taken[0])
		rest, stays, wokeOthers := clients.EndTurn(0)
		if c.expect("1"); rest != longestRest || !stays || wokeOthers {
			t.Errorf("the turn ended with %v, %v, %v; want no timer, and no other goroutine", rest, stays, wokeOthers)
		}
	})
}

func TestACrowdCannotMakeATurnLongOrTakeAllProcessors(t *testing.T) {
	const costOfEach = 100 * time.Microsecond
	onALoop(t, func(t *testing.T, b *backend, g *Gateway, _ *handLoop, clients node.Clients) {
		var working atomic.Int64
		g.backend = costlyBackend{b, func() {
			if at := int(working.Add(1)); at > 1+max(1, runtime.GOMAXPROCS(0)/2) {
				t.Errorf("%d goroutines serve clients at once", at)
			}
			time.Sleep(costOfEach)
			working.Add(-1)
		}}
		var crowd []*client
		for range 256 {
			crowd = append(crowd, connect(t, g).sendAndStart("INFO"))
		}
		began := time.Now()
		clients.BeginTurn()
		if clients.EndTurn(1); time.Since(began) > passTime+costOfEach {
			t.Errorf("the turn took %v", time.Since(began))
		}
		for _, c := range crowd {
			c.expect("# Server...")
		}
	})
}

func TestClientsLeaveABusyLoopAndReturnToAQuietOne(t *testing.T) {
	onALoop(t, func(t *testing.T, _ *backend, g *Gateway, loop *handLoop, clients node.Clients) {
		c := connect(t, g).sendAndStart("INCR k")
		loop.busy.Store(true)
		clients.BeginTurn()
		if _, stays, _ := clients.EndTurn(loop.Load()); stays {
			t.Fatal("they stayed")
		}
		time.Sleep(10 * longestRest)
		if c.expect("1").send("INCR k").expect("2"); len(loop.carried) > 0 {
			t.Fatal("they returned while it was busy")
		}
		loop.busy.Store(false)
		if time.Sleep(quietTime + longestRest); len(loop.carried) == 0 {
			t.Error("they did not return")
		}
	})
}

func TestRequestsGatherOnlyWhileTheLoopIsStarved(t *testing.T) {
	onALoop(t, func(t *testing.T, _ *backend, g *Gateway, loop *handLoop, clients node.Clients) {
		const after = 100 * time.Microsecond
		loop.busy.Store(true)
		clients.BeginTurn()
		clients.EndTurn(loop.Load())
		for gap, wait := range map[time.Duration]time.Duration{0: 0, 3 * time.Millisecond: 2*time.Millisecond - after} {
			first, second := connect(t, g), connect(t, g)
			time.Sleep(quietTime)
			loop.gap.Store(int64(gap))
			began := time.Now()
			first.send("PING").expect("PONG")
			time.Sleep(after)
			if second.send("PING").expect("PONG"); time.Since(began) != after+wait {
				t.Errorf("with a gap of %v, a request that followed another waited %v", gap, time.Since(began)-after)
			}
		}
	})
}

func TestWhileTheLoopIsStarvedOnlyALongRunOfPassesGetsAHelper(t *testing.T) {
	const costOfEach, gap = 100 * time.Microsecond, 4 * time.Millisecond
	for size, wantsHelp := range map[int]bool{30: false, 200: true} {
		onALoop(t, func(t *testing.T, b *backend, g *Gateway, loop *handLoop, clients node.Clients) {
			var working atomic.Int64
			var helped atomic.Bool
			g.backend = costlyBackend{b, func() {
				if working.Add(1) > 1 {
					helped.Store(true)
				}
				time.Sleep(costOfEach)
				working.Add(-1)
			}}
			var crowd []*client
			for range size {
				crowd = append(crowd, connect(t, g).sendAndStart("INFO"))
			}
			loop.gap.Store(int64(gap))
			loop.busy.Store(true)
			clients.EndTurn(loop.Load())
			for _, c := range crowd {
				c.expect("# Server...")
			}
			if helped.Load() != wantsHelp {
				t.Errorf("a helper served some of %d clients: %v", size, helped.Load())
			}
		})
	}
}

func TestClientsOfAStuckLoopAreAnsweredInTime(t *testing.T) {
	onALoop(t, func(t *testing.T, b *backend, g *Gateway, _ *handLoop, clients node.Clients) {
		b.intercept = func(*node.Call) {}
		before, after := connect(t, g).sendAndStart("INCR k"), connect(t, g)
		began := time.Now()
		clients.BeginTurn() // which never ends
		after.send("GET k")
		before.expect("UNKNOWN...")
		if after.expect("TRYAGAIN..."); time.Since(began) >= promised {
			t.Errorf("the last reply took %v", time.Since(began))
		}
	})
}

// An event or a wake-up that was lost as the lead changed hands would leave a client unanswered.
func TestNoRequestIsLostWhileTheLeadKeepsChangingHands(t *testing.T) {
	onALoop(t, func(t *testing.T, b *backend, g *Gateway, loop *handLoop, clients node.Clients) {
		b.intercept = func(call *node.Call) {
			time.AfterFunc(rand.N[time.Duration](20)*time.Millisecond, func() { b.run(call) })
		}
		var crowd sync.WaitGroup
		var finished atomic.Int64
		const size = 8
		for key := range size {
			c := connect(t, g)
			crowd.Go(func() {
				defer finished.Add(1)
				for count := range 500 {
					began := time.Now()
					if c.send(fmt.Sprint("INCR ", key)).expect(fmt.Sprint(count + 1)); time.Since(began) > 25*time.Millisecond {
						t.Errorf("a request took %v", time.Since(began))
					}
				}
			})
		}
		returns := 0
		for stays := true; finished.Load() < size; time.Sleep(time.Millisecond) {
			if len(loop.carried) > 0 {
				clients, stays, returns = <-loop.carried, true, returns+1
			}
			if stays {
				clients.BeginTurn()
				_, stays, _ = clients.EndTurn(rand.Float64())
			}
		}
		if crowd.Wait(); returns < 10 {
			t.Errorf("the loop was given the lead only %d times", returns)
		}
	})
}

// A33.
func TestABlockingCommandThatWasReadLateWaitsItsWholeTime(t *testing.T) {
	onALoop(t, func(t *testing.T, b *backend, g *Gateway, _ *handLoop, clients node.Clients) {
		b.intercept = func(call *node.Call) {
			if !call.Request.Parks {
				b.run(call)
			}
		}
		c := connect(t, g)
		clients.BeginTurn() // which never ends
		time.Sleep(stallCheckEvery / 4)
		began := time.Now()
		if c.send("BLPOP k 1").expect("nil"); time.Since(began) < time.Second {
			t.Errorf("it timed out after %v", time.Since(began))
		}
	})
}
