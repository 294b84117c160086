package storage

import (
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tarrow/holdfast/internal/kv"
)

// slowRead is several times what a read from the system's page cache takes. At this pace, all the
// reads that one request may make take a fifth of its deadline.
const slowRead = 50 * time.Microsecond

// SlowReads implements kv.Prefetcher. It counts for all groups, since they share the disk.
func (g *Group) SlowReads() int { return int(g.store.disk.slowReads.Load()) }

// noteRead follows a read of a table.
func (d *disk) noteRead(began time.Time) {
	if time.Since(began) > slowRead {
		d.slowReads.Add(1)
	}
}

// Prefetch implements kv.Prefetcher. A failed read has the same effect on the store as any other.
func (g *Group) Prefetch(reads []kv.Read) (bytes int) {
	var total atomic.Int64
	_ = g.read(func() error {
		var reading errgroup.Group
		for _, read := range reads {
			reading.Go(func() error {
				size, err := g.fetch(read)
				total.Add(int64(size))
				return err
			})
		}
		return reading.Wait()
	})
	return int(total.Load())
}

// fetch changes nothing in the Group, so several may run at once.
func (g *Group) fetch(read kv.Read) (bytes int, err error) {
	if read.End != nil {
		// Nothing meters this, so it leaves a long run of deleted keys to Scan, which passes each only once.
		_, err = g.scanStored(read.Key, read.End, minGapKeys, func(_, value []byte) bool {
			bytes = len(value)
			return false
		})
		return bytes, err
	}
	value, _, err := g.getStored(read.Key, nil)
	return len(value), err
}
