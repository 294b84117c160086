// Package logqueue keeps a log that nobody reads from holding up those who write to it.
//
// Lines wait in memory, up to a bound, and one goroutine writes them out in order. Past the
// bound they are dropped whole, and the log is told how many once it moves again.
//
// It imports nothing of Holdfast's.
package logqueue

import (
	"io"
	"sync"
	"time"
)

// maxBytes bounds the lines that wait. As many again may be in the write that is under way.
const maxBytes = 1 << 20

// Queue is an io.Writer that never blocks and never fails. Each Write must be a whole line.
type Queue struct {
	out        io.Writer
	reportLoss func(lines uint64)

	mu                sync.Mutex
	waiting           []byte
	dropped, reported uint64
	drained           chan struct{} // closed when nothing waits; nil unless a goroutine is writing
}

// New returns a queue that writes to out. reportLoss is called once out has taken
// what came before some dropped lines. It may write to the queue.
func New(out io.Writer, reportLoss func(lines uint64)) *Queue {
	return &Queue{out: out, reportLoss: reportLoss}
}

func (q *Queue) Write(line []byte) (int, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.waiting) >= maxBytes {
		q.dropped++
		return len(line), nil
	}
	q.waiting = append(q.waiting, line...)
	if q.drained == nil {
		q.drained = make(chan struct{})
		go q.drain()
	}
	return len(line), nil
}

func (q *Queue) drain() {
	for {
		lines, lost := q.take()
		if len(lines) == 0 {
			return
		}
		_, _ = q.out.Write(lines) // there is nowhere to report that the log has failed
		if lost > 0 {
			q.reportLoss(lost)
		}
	}
}

// take returns the lines that wait, and how many were dropped after them. If there are none, the drain is over.
func (q *Queue) take() (lines []byte, lost uint64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	lines, lost = q.waiting, q.dropped-q.reported
	q.waiting, q.reported = nil, q.dropped
	if len(lines) == 0 {
		close(q.drained)
		q.drained = nil
	}
	return lines, lost
}

// Dropped returns how many lines have been dropped in all.
func (q *Queue) Dropped() uint64 {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.dropped
}

// Flush waits until every line is written, but no longer than limit.
func (q *Queue) Flush(limit time.Duration) {
	q.mu.Lock()
	drained := q.drained
	q.mu.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(limit):
		}
	}
}
