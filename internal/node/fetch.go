package node

import (
	"sync"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/kv"
)

// With core.MaxFetches, these bound the reads that a node has in flight, and so its threads. Writes have
// goroutines of their own because a write that waits holds up its whole group. See journal/cold-reads.md.
const (
	maxFetchesAhead = 64
	maxSideReads    = 128 // that one request makes beside each other
)

// fetchers are the goroutines that wait for the disk in the place of a node's machines.
type fetchers struct {
	forReads, ahead pool
	lanes           [core.MaxFetches]diskCalls
	sideReads       pool
}

// pool runs tasks on a fixed number of goroutines, which it starts when it is first used.
type pool struct {
	start sync.Once
	tasks chan func()
}

// run waits only if every goroutine is busy, and as many tasks wait again. It reports false if the node has stopped.
func (p *pool) run(n *Node, size int, task func()) bool {
	p.start.Do(func() {
		p.tasks = make(chan func(), size)
		for range size {
			n.goroutines.Go(func() { p.work(n.stop) })
		}
	})
	select {
	case p.tasks <- task:
		return true
	case <-n.stop:
		return false
	}
}

func (p *pool) work(stop <-chan struct{}) {
	for {
		select {
		case task := <-p.tasks:
			task()
		case <-stop:
			return
		}
	}
}

// Fetch never waits, since the pool has room for a task of each lane.
func (w *world) Fetch(g cluster.GroupID, lane int, read kv.Prefetch) {
	n := (*Node)(w)
	m := n.machine(g)
	n.fetchers.forReads.run(n, core.MaxFetches, func() {
		m.prefetch(&read, &n.fetchers.lanes[lane])
		n.post(func() { n.core.Replicas.Fetched(lane) })
	})
}

func (w *world) Fetching(lane int) bool { return w.fetchers.lanes[lane].moved() }

// probeEvery is how often a wide write is fetched for although the disk has not been slow. It
// may be the first of a mass deletion, in a group whose other requests are all for hot keys.
const probeEvery = time.Second

func (w *world) MayBeCold(g cluster.GroupID, write *kv.Request) bool {
	a := &(*Node)(w).machine(g).ahead
	if a.hasCredit() || write.IsMoveStep() { // which may meet any number of deleted keys, on a fast disk too
		return true
	}
	now := w.options.Clock.Monotonic()
	if now < a.nextProbe || write.WideWork() == 0 {
		return false
	}
	a.nextProbe = now + probeEvery
	return true
}

// prefetch may run on any goroutine.
func (m *machine) prefetch(r *kv.Prefetch, calls *diskCalls) {
	m.ahead.spend(r.Run(&source{reader: reader{machine: m, calls: calls}}))
}
