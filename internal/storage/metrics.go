package storage

import (
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const metricsPatience = 200 * time.Millisecond

// figures holds what Stats cannot learn without the disk's help. A disk that is full or
// stalled can hold either question for good: Pebble gives no metrics while it writes its manifest.
type figures struct {
	pebble recent[*pebble.Metrics]
	volume recent[volumeFigures]
}

type volumeFigures struct{ freeBytes, logBytes uint64 }

// recentMetrics returns Pebble's metrics, or the last that it gave, if any.
func (s *Store) recentMetrics() *pebble.Metrics {
	return s.metrics.pebble.get(func() (metrics *pebble.Metrics, err error) {
		err = s.use(func() error {
			metrics = s.db.Metrics()
			return nil
		})
		return metrics, err
	})
}

func (s *Store) recentVolume() volumeFigures {
	return s.metrics.volume.get(func() (volumeFigures, error) {
		usage, _ := s.disk.GetDiskUsage(s.options.Dir) // a volume that cannot be measured shows no free space
		return volumeFigures{usage.AvailBytes, s.log.DiskBytes()}, nil
	})
}

// recent is the last answer to a question that may never return. One goroutine at most waits for it.
type recent[T any] struct {
	mu       sync.Mutex
	last     T
	asked    time.Time
	answered chan struct{} // nil unless the question is out
}

// get waits for a new answer until the question has been out for metricsPatience.
func (r *recent[T]) get(ask func() (T, error)) T {
	r.mu.Lock()
	if r.answered == nil {
		r.asked, r.answered = time.Now(), make(chan struct{})
		go func() { r.take(ask()) }()
	}
	answered, patience := r.answered, metricsPatience-time.Since(r.asked)
	r.mu.Unlock()
	select {
	case <-answered:
	case <-time.After(patience):
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.last
}

func (r *recent[T]) take(answer T, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if err == nil {
		r.last = answer
	}
	close(r.answered)
	r.answered = nil
}
