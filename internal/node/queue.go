package node

import "sync"

// queue hands items to one goroutine in batches. Putting never blocks, so its
// users must bound what they put.
type queue[T any] struct {
	mu    sync.Mutex
	items []T
	ready chan struct{}
}

func newQueue[T any]() *queue[T] { return &queue[T]{ready: make(chan struct{}, 1)} }

func (q *queue[T]) put(item T) {
	q.mu.Lock()
	q.items = append(q.items, item)
	q.mu.Unlock()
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
