package node

import (
	"runtime"
	"sync"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/host"
)

// Bounds on the inbox. They also bound a turn, and so the delay of a heartbeat.
const (
	maxQueuedCalls  = 1 << 14
	maxCallsPerTurn = 1 << 11
)

// inbox gathers the inputs of the loop's next turn, other than packets.
type inbox struct {
	mu      sync.Mutex
	next    inputs
	pending bool // next is not empty
	waiting bool // the loop must be woken
	closed  bool
	wake    func()
}

type inputs struct {
	calls    []*Call
	outcomes []outcome
	tasks    []func()
}

type outcome struct {
	group cluster.GroupID
	host.Outcome
}

// add changes the next turn's inputs, unless the loop has ended.
func (in *inbox) add(change func(*inputs)) {
	in.mu.Lock()
	if !in.closed {
		change(&in.next)
	}
	asleep := in.waiting
	in.pending, in.waiting = true, false
	in.mu.Unlock()
	if asleep {
		in.wake()
	}
}

// mayWait reports that the inbox is empty, and then has the next add call wake.
func (in *inbox) mayWait() bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.waiting = !in.pending
	return in.waiting
}

// take swaps the gathered inputs for those of the turn before.
func (in *inbox) take(used inputs) inputs {
	clear(used.calls)
	clear(used.outcomes)
	clear(used.tasks)
	in.mu.Lock()
	defer in.mu.Unlock()
	taken := in.next
	in.next = inputs{used.calls[:0], used.outcomes[:0], used.tasks[:0]}
	in.pending, in.waiting = len(taken.calls) > maxCallsPerTurn, false
	if in.pending {
		in.next.calls = append(in.next.calls, taken.calls[maxCallsPerTurn:]...)
		taken.calls = taken.calls[:maxCallsPerTurn]
	}
	return taken
}

// Submit takes a client's request. It never blocks.
func (n *Node) Submit(c *Call) {
	refusal := host.ReplyStopping
	n.inbox.add(func(next *inputs) {
		if refusal = host.ReplyBusy; len(next.calls) < maxQueuedCalls {
			next.calls, refusal = append(next.calls, c), nil
		}
	})
	if refusal != nil {
		c.Done(refusal)
	}
}

// post runs a task on the loop.
func (n *Node) post(task func()) {
	n.inbox.add(func(next *inputs) { next.tasks = append(next.tasks, task) })
}

// ask runs a task on the loop and waits for it.
func (n *Node) ask(task func() error) error {
	done := make(chan error, 1)
	n.post(func() { done <- task() })
	select {
	case err := <-done:
		return err
	case <-n.loopDone:
		return errStopped
	}
}

func (n *Node) loop() {
	defer close(n.loopDone)
	var (
		in      inputs
		packets [][]byte
		pace    = newPace(runtime.NumCPU())
	)
	for clock := n.options.Clock; !n.stopping(); {
		clear(packets)
		packets, in = n.socket.Read(packets[:0]), n.inbox.take(in)
		now := clock.Monotonic()
		next := n.turn(now, packets, &in)

		earliest := pace.next(now, len(packets)+len(in.calls)+len(in.outcomes)+len(in.tasks), n.host.RoundTrip)
		if now = clock.Monotonic(); earliest > now {
			n.socket.Sleep(earliest - now)
		} else if next > now && n.inbox.mayWait() {
			n.socket.Wait(next - now)
		}
	}
	n.shutInbox()
}

func (n *Node) stopping() bool {
	select {
	case <-n.stop:
		return true
	default:
		return false
	}
}

// turn presents the inputs to the host, and returns when the next turn is due.
func (n *Node) turn(now time.Duration, packets [][]byte, in *inputs) time.Duration {
	h := n.host
	h.Begin(now, n.options.Clock.Wall())
	for _, packet := range packets {
		h.Receive(packet)
	}
	for _, o := range in.outcomes {
		h.Executed(o.group, o.Outcome)
	}
	for _, task := range in.tasks {
		task()
	}
	h.SetDiskFull(n.store.Full())
	for _, c := range in.calls {
		h.Submit(c.Group, c.Request, (*waiter)(c))
	}
	addresses := n.addresses.Load()
	next := h.Flush(func(to cluster.NodeID, packet []byte) {
		if address, known := addresses.of(to); known {
			n.socket.Queue(address, packet)
		}
	})
	n.socket.Flush()
	n.cancelNeedlessShipments()
	n.publishTopology()
	return next
}

func (n *Node) shutInbox() {
	n.inbox.mu.Lock()
	n.inbox.closed = true
	n.inbox.mu.Unlock()
	for _, c := range n.inbox.next.calls {
		c.Done(host.ReplyStopping)
	}
	n.host.Stop()
}

// waiter is a call as the host sees it.
type waiter Call

func (w *waiter) Answer(reply []byte) { w.Done(reply) }
func (w *waiter) Abandoned() bool     { return w.abandoned.Load() }
