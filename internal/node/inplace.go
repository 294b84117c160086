package node

import (
	"sync/atomic"

	"github.com/tarrow/holdfast/internal/apply"
)

// jobQueue also counts the jobs that are not yet done.
type jobQueue struct {
	*queue[job]
	undone atomic.Int64
}

func (q *jobQueue) put(j job) {
	q.undone.Add(1)
	q.queue.put(j)
}

// executeInPlace takes work on the loop, which must have seen all the group's earlier results. If the machine is
// idle, it does at once as much as is small and in memory. It queues the rest, whose results then follow this one.
func (m *machine) executeInPlace(work apply.Work) (result apply.Result, ran bool) {
	if m.jobs.undone.Load() == 0 && m.inUse.TryLock() {
		defer m.inUse.Unlock()
		if m.executor != nil && m.data.Usable() {
			return m.tryStep(work)
		}
	}
	m.jobs.put(job{work: work})
	return result, false
}

func (m *machine) tryStep(work apply.Work) (_ apply.Result, ran bool) {
	result, err := m.executor.TryStep(&work)
	if err != nil {
		m.resumeWith(func() error { return err })
		return apply.Result{}, false
	}
	m.noteStep(&result, &work)
	if result.More {
		rest := work
		m.resumeWith(func() error { return m.execute(&rest) })
	} else if len(result.Entries) > 0 && m.data.BatchDue() {
		m.jobs.put(job{writesBehind: true})
	}
	return result, true
}

// resumeWith gives the goroutine something to do before any job, even one that is queued already. A
// task would write a batch, and the changes may now end in the middle of an entry.
func (m *machine) resumeWith(first func() error) {
	m.unfinished = first
	m.jobs.put(job{wakes: true})
}
