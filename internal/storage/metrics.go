package storage

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/singleflight"
)

const metricsPatience = 200 * time.Millisecond

type pebbleMetrics struct {
	asking singleflight.Group
	last   atomic.Pointer[pebble.Metrics]
}

// recentMetrics returns Pebble's metrics, or the last that it gave, if any. Pebble gives none while
// it writes its manifest, and a disk that is full or stalled can hold it there for good.
func (s *Store) recentMetrics() *pebble.Metrics {
	answered := s.metrics.asking.DoChan("", func() (any, error) {
		return nil, s.use(func() error {
			s.metrics.last.Store(s.db.Metrics())
			return nil
		})
	})
	select {
	case <-answered:
	case <-time.After(metricsPatience):
	}
	return s.metrics.last.Load()
}
