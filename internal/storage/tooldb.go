package storage

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// ToolDB is the Pebble database of an operator's command. Once a flush or a compaction has failed, so does every change.
//
// Pebble itself would try again for ever, and hold the writer up meanwhile, where nothing can interrupt it.
// So its own limits are lifted, and changes wait for a flush here.
type ToolDB struct {
	*pebble.DB
	bufferBytes int

	mu         sync.Mutex
	changed    *sync.Cond
	isFlushing bool
	admitted   int // bytes, since the last flush began
	failure    error
	failed     chan struct{} // is closed when that is set
}

// OpenToolDB takes any options but those for stalls, events and logging.
func OpenToolDB(dir string, o *pebble.Options) (_ *ToolDB, err error) {
	d := &ToolDB{failed: make(chan struct{})}
	d.changed = sync.NewCond(&d.mu)
	update := func(change func()) {
		d.mu.Lock()
		defer d.mu.Unlock()
		change()
		d.changed.Broadcast()
	}
	o.MemTableStopWritesThreshold, o.L0StopWritesThreshold, o.Logger = math.MaxInt16, math.MaxInt16, quietLogger{pebble.DefaultLogger}
	o.EventListener = &pebble.EventListener{
		FlushBegin: func(pebble.FlushInfo) { update(func() { d.isFlushing, d.admitted = true, 0 }) },
		FlushEnd:   func(pebble.FlushInfo) { update(func() { d.isFlushing = false }) },
		BackgroundError: func(err error) {
			update(func() {
				if d.failure == nil {
					d.failure = fmt.Errorf("cannot write to %s; make room there, or use another directory: %w", dir, err)
					close(d.failed)
				}
			})
		},
	}
	o.EnsureDefaults()
	d.bufferBytes = int(o.MemTableSize)
	if d.DB, err = pebble.Open(dir, o); err != nil {
		return nil, err
	}
	return d, nil
}

// admit lets changes get one write buffer ahead of a flush.
func (d *ToolDB) admit(bytes int) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	for d.failure == nil && d.isFlushing && d.admitted > d.bufferBytes {
		d.changed.Wait()
	}
	d.admitted += bytes
	return d.failure
}

// Set is Pebble's.
func (d *ToolDB) Set(key, value []byte, o *pebble.WriteOptions) error {
	return d.change(o, func(b *pebble.Batch) error { return b.Set(key, value, nil) })
}

// Delete is Pebble's.
func (d *ToolDB) Delete(key []byte, o *pebble.WriteOptions) error {
	return d.change(o, func(b *pebble.Batch) error { return b.Delete(key, nil) })
}

// DeleteRange is Pebble's.
func (d *ToolDB) DeleteRange(start, end []byte, o *pebble.WriteOptions) error {
	return d.change(o, func(b *pebble.Batch) error { return b.DeleteRange(start, end, nil) })
}

func (d *ToolDB) change(o *pebble.WriteOptions, fill func(*pebble.Batch) error) error {
	batch := d.NewBatch()
	defer batch.Close()
	if err := fill(batch); err != nil {
		return err
	}
	return d.Apply(batch, o)
}

// Apply is Pebble's.
func (d *ToolDB) Apply(batch *pebble.Batch, o *pebble.WriteOptions) error {
	if err := d.admit(batch.Len()); err != nil {
		return err
	}
	return d.DB.Apply(batch, o)
}

// dropDead rids the write buffer of old versions, and a range of its deletions too. Without an end there is no range.
func (d *ToolDB) dropDead(start, end []byte) error {
	flushed, err := d.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
	case <-d.failed:
	}
	if err := d.admit(0); err != nil || end == nil {
		return err
	}
	return cmp.Or(d.Compact(context.Background(), start, end, false), d.admit(0))
}
