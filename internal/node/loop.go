package node

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/host"
)

// Bounds on the inbox. They also bound a turn, and so the delay of a heartbeat.
const (
	maxQueuedPackets = 1 << 14
	maxQueuedCalls   = 1 << 14
	maxCallsPerTurn  = 1 << 11
)

// inbox gathers the inputs of the loop's next turn.
type inbox struct {
	mu     sync.Mutex
	next   inputs
	closed bool
	ready  chan struct{}
}

type inputs struct {
	packets  [][]byte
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
	in.mu.Unlock()
	signal(in.ready)
}

// take swaps the gathered inputs for those of the turn before.
func (in *inbox) take(used inputs) inputs {
	clear(used.packets)
	clear(used.calls)
	clear(used.outcomes)
	clear(used.tasks)
	in.mu.Lock()
	defer in.mu.Unlock()
	taken := in.next
	in.next = inputs{used.packets[:0], used.calls[:0], used.outcomes[:0], used.tasks[:0]}
	if len(taken.calls) > maxCallsPerTurn {
		in.next.calls = append(in.next.calls, taken.calls[maxCallsPerTurn:]...)
		taken.calls = taken.calls[:maxCallsPerTurn]
		signal(in.ready)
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

func (n *Node) readSocket() error {
	for {
		packets, err := n.socket.Read()
		if err != nil {
			return err
		}
		n.inbox.add(func(next *inputs) {
			if len(next.packets) < maxQueuedPackets {
				next.packets = append(next.packets, packets...)
			}
		})
	}
}

func (n *Node) loop() {
	defer close(n.loopDone)
	var in inputs
	var fired atomic.Bool
	timer := time.AfterFunc(0, func() {
		fired.Store(true)
		signal(n.inbox.ready)
	})
	defer timer.Stop()
	var armedFor time.Duration
	for {
		select {
		case <-n.stop:
			n.shutInbox()
			return
		case <-n.inbox.ready:
		}
		in = n.inbox.take(in)
		now := n.options.Clock.Monotonic()
		// A timer that is armed too early costs one empty turn, which is less
		// than moving it in every turn.
		if next := n.turn(now, &in); fired.Swap(false) || next < armedFor {
			armedFor = next
			timer.Reset(next - now)
		}
	}
}

// turn presents the inputs to the host, and returns when the next turn is due.
func (n *Node) turn(now time.Duration, in *inputs) time.Duration {
	h := n.host
	h.Begin(now, n.options.Clock.Wall())
	for _, packet := range in.packets {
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
