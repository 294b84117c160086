package node

import (
	"slices"
	"sync"
)

// queue hands items to one goroutine in batches. Putting never blocks, so its
// users must bound what they put.
type queue[T any] struct {
	mu    sync.Mutex
	items []T
	ready chan struct{}
}

func newQueue[T any]() *queue[T] { return &queue[T]{ready: make(chan struct{}, 1)} }

func (q *queue[T]) put(item T) {
	q.putQuietly(item)
	q.wake()
}

// putQuietly must be followed by wake, or by a takeOnly that succeeds.
func (q *queue[T]) putQuietly(item T) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.items = append(q.items, item)
}

// takeOnly takes the queue's item, if it has just one and that passes a test.
func (q *queue[T]) takeOnly(test func(*T) bool) (item T, taken bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if taken = len(q.items) == 1 && test(&q.items[0]); taken {
		item = q.items[0]
		q.items = slices.Delete(q.items, 0, 1)
	}
	return item, taken
}

func (q *queue[T]) wake() {
	select {
	case q.ready <- struct{}{}:
	default:
	}
}

// drain calls handle with each batch, until it fails or stop is closed.
func (q *queue[T]) drain(stop <-chan struct{}, handle func([]T) error) error {
	var batch []T
	for {
		select {
		case <-stop:
			return nil
		case <-q.ready:
		}
		q.mu.Lock()
		batch, q.items = q.items, batch[:0]
		q.mu.Unlock()
		if len(batch) == 0 {
			continue
		}
		if err := handle(batch); err != nil {
			return err
		}
		clear(batch)
	}
}
