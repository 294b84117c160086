package gateway

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tarrow/holdfast/internal/node"
)

const (
	// The loop gives the lead up once it works for more than leaveLoad of its time, or after a pass of longPass.
	// It is given it again after a whole quietTime in which both together worked for less than returnLoad.
	leaveLoad, returnLoad = 0.7, 0.55
	longPass              = 20 * passTime
	quietTime             = 250 * time.Millisecond

	// briefRest is how long the poller's own goroutine keeps its processor while it waits.
	briefRest = time.Millisecond
)

// Loop is a node's loop, which can serve clients within its turns. It is a *node.Node.
type Loop interface {
	// Carry reports whether the loop can do so on this system.
	Carry(node.Clients) bool
	// Load returns the share of its time that the loop has lately worked.
	Load() float64
	// StarvedGap returns the gap that the loop leaves between turns because processors are short, or zero.
	StarvedGap() time.Duration
}

// lead decides who waits for the clients' events.
//
// While the node's loop has time to spare it does so itself, and a request then wakes no other thread.
// Otherwise a goroutine does, and the two hand each other calls and results in batches. See journal/poller.md.
type lead struct {
	*poller
	loop Loop // may be nil

	// polling is held to clear onLoop, and while the loop does what only the lead may. So there are never two leads.
	polling   sync.Mutex
	onLoop    atomic.Bool
	returned  chan struct{} // tells the goroutine that onLoop has been cleared
	turnBegan timestamp     // zero between the loop's turns
	looping   worker        // the loop

	stopping, stopped atomic.Bool
	done              chan struct{}
}

// run is the poller's own goroutine.
func (l *lead) run() {
	defer close(l.done)
	w := &worker{gateway: l.gateway}
	for load := 0.0; !l.stopped.Load(); load = l.serve(w) {
		if l.loop != nil && l.turnBegan.Load() == 0 && load+l.loop.Load() < returnLoad {
			l.lend()
		}
	}
}

// lend returns once the loop no longer has the lead.
func (l *lead) lend() {
	if l.onLoop.Store(true); l.stopping.Load() || !l.loop.Carry(l) {
		l.recall()
	}
	<-l.returned
}

// recall takes the lead from the loop, if it has it.
func (l *lead) recall() {
	l.polling.Lock()
	defer l.polling.Unlock()
	if l.onLoop.Swap(false) {
		l.returned <- struct{}{}
	}
}

// recallIfStuck lets clients be answered in time, however late the loop is.
func (l *lead) recallIfStuck() {
	if l.turnBegan.age(l.gateway.now()) > longPass {
		l.recall()
	}
}

// serve leads for at least quietTime, and returns the share of that which it worked.
func (l *lead) serve(w *worker) (load float64) {
	w.now = l.gateway.now()
	began, worked := w.now, time.Duration(0)
	// Input may have come at any time since the loop got stuck.
	unwatched := min(l.turnBegan.age(began), 2*stallCheckEvery)
	hasProcessor := l.loop != nil && runtime.GOMAXPROCS(0) > node.Threads+2
	caughtUp, runBegan := true, began
	for visits := 0; w.now-began < quietTime && !l.stopped.Load(); unwatched = 0 {
		rest, brief := l.rest(w.now), hasProcessor && visits > 0
		if brief || unwatched > 0 {
			rest = min(rest, briefRest)
		}
		w.events = l.kernel.Poll(w.events[:0], rest, brief)
		w.now = l.gateway.now()
		woke := w.now
		l.collect(w, woke-unwatched)
		if caughtUp && l.loop != nil {
			// What has gathered may take several passes. While processors are short, a helper would only queue for one.
			runBegan, w.aloneUntil = woke, woke+l.loop.StarvedGap()
		}
		visits = l.pass(w)
		caughtUp = w.now < w.until
		if worked += w.now - woke; w.startedHelp {
			w.startedHelp = false
			runtime.Gosched() // the helper is queued on the processor that this goroutine is about to keep
		}
		if visits > 0 && caughtUp && l.loop != nil {
			l.gather(w, runBegan, hasProcessor)
		}
	}
	return float64(worked) / float64(w.now-began+1)
}

// gather follows a run of passes that began at a time, and left no connection waiting. While processors are short, it lets
// requests and results gather for the next, so that no client's write and no result has to wake a thread.
func (l *lead) gather(w *worker, began time.Duration, keepProcessor bool) {
	if pause := began + l.loop.StarvedGap()*2/3 - w.now; pause > 0 {
		l.kernel.Pause(pause, keepProcessor)
		w.now = l.gateway.now()
	}
}

// stop ends the goroutine. Results that come later are left to helpers.
func (l *lead) stop() {
	l.stopped.Store(true)
	l.kernel.Wake()
	<-l.done
	l.mu.Lock()
	defer l.mu.Unlock()
	l.leaderless, l.restsUntil = true, 0
	l.startHelper()
	l.kernel.Close()
}

// Descriptor is for the loop, as are BeginTurn and EndTurn; see node.Clients.
func (l *lead) Descriptor() int { return l.kernel.Descriptor() }

func (l *lead) BeginTurn() {
	w := &l.looping
	w.now = l.gateway.now()
	l.turnBegan.set(w.now)
	l.polling.Lock()
	leads := l.onLoop.Load()
	if leads {
		w.events = l.kernel.Poll(w.events[:0], 0, true)
		l.collect(w, w.now)
	}
	if l.polling.Unlock(); leads {
		l.passOnLoop()
	}
}

func (l *lead) passOnLoop() {
	w := &l.looping
	if l.pass(w); w.now-w.until > longPass {
		l.recall()
	}
}

func (l *lead) EndTurn(load float64) (rest time.Duration, stays, wokeOthers bool) {
	w := &l.looping
	defer l.turnBegan.set(0)
	if load > leaveLoad {
		l.recall()
	}
	if l.onLoop.Load() {
		l.passOnLoop()
	}
	l.polling.Lock()
	defer l.polling.Unlock()
	if !l.onLoop.Load() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.wakeBefore(0) // for any connection that the loop was visiting when it lost the lead
		return 0, false, true
	}
	wokeOthers, w.startedHelp = w.startedHelp, false
	return l.rest(w.now), true, wokeOthers
}
