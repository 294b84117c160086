package storage

import (
	"cmp"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/storage/wal"
)

// scratchBufferBytes is the size of a Scratch's write buffer, and of its block cache.
const scratchBufferBytes = 64 << 20

// deadKeyTime is about how long a scan takes to pass an old version of a key, or a deletion.
const deadKeyTime = 50 * time.Nanosecond

// ErrBadSnapshot is the fault of a stream, and not of the disk that it is loaded onto.
var ErrBadSnapshot = errBadSnapshot

// Scratch is a kv.Store on disk that no replica uses, in which a log is replayed. Nothing in it outlasts a crash.
type Scratch struct {
	Group cluster.GroupID
	// Progress is the snapshot's. Whoever applies later entries sets Applied.
	wal.Progress

	db      *ToolDB
	value   []byte
	failure error // the first, of a change

	// wasted is about how long scans have spent on dead keys since those were last dropped, which took dropping.
	wasted, dropping time.Duration
	crowded          *pebble.KeyRange // that of the scan which made the first exceed the second
}

func openScratch(dir string) (*ToolDB, error) {
	return OpenToolDB(dir, &pebble.Options{DisableWAL: true, ErrorIfExists: true, MemTableSize: scratchBufferBytes, CacheSize: 3 * scratchBufferBytes})
}

// GatherScratch fills a new directory as Regroup fills a group.
func GatherScratch(dir string, pieces []Piece) (*Scratch, error) {
	db, err := openScratch(dir)
	if err != nil {
		return nil, err
	}
	s := &Scratch{db: db}
	regrouping := kv.NewRegrouping(s, cluster.DefaultIDRetention)
	for _, piece := range pieces {
		if err := piece.read(func(stream *snapshotReader) error { return regrouping.Take(piece.Slots, stream.old, stream.each) }); err != nil {
			return nil, errors.Join(err, s.Close())
		}
	}
	regrouping.Finish()
	if err := cmp.Or(kv.MendCounts(s), kv.ResumeByDate(s), s.failure); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// LoadScratch fills a new directory from a snapshot.
func LoadScratch(dir string, snapshot io.Reader) (*Scratch, error) {
	stream, err := newSnapshotReader(snapshot)
	if err != nil {
		return nil, err
	}
	db, err := openScratch(dir)
	if err != nil {
		return nil, err
	}
	s, batch := &Scratch{Group: stream.group, Progress: stream.Progress, db: db}, db.NewBatch()
	err = stream.each(func(key, value []byte) error {
		if err := batch.Set(key, value, nil); err != nil || batch.Len() < chunkBytes {
			return err
		}
		defer batch.Reset()
		return db.Apply(batch, pebble.NoSync)
	})
	if err = cmp.Or(err, db.Apply(batch, pebble.NoSync)); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// Get implements kv.Store.
func (s *Scratch) Get(key []byte) (value []byte, found bool, _ error) {
	value, held, err := s.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false, s.failure
	} else if err != nil {
		return nil, false, err
	}
	s.value = append(s.value[:0], value...)
	return s.value, true, held.Close()
}

// Set implements kv.Store.
func (s *Scratch) Set(key, value []byte) { s.changed(s.db.Set(key, value, pebble.NoSync)) }

// Delete implements kv.Store.
func (s *Scratch) Delete(key []byte) { s.changed(s.db.Delete(key, pebble.NoSync)) }

// DeleteRange implements kv.Store.
func (s *Scratch) DeleteRange(start, end []byte) {
	s.changed(s.db.DeleteRange(start, end, pebble.NoSync))
}

// changed drops dead keys once they have cost scans as much time as that last took, so it at most doubles their cost.
// Pebble keeps every version of a key in its write buffer, and a log that lists what it updates would take the square of its length.
func (s *Scratch) changed(err error) {
	if s.failure = cmp.Or(s.failure, err); s.failure == nil && s.crowded != nil {
		began := time.Now()
		s.failure = s.db.dropDead(s.crowded.Start, s.crowded.End)
		s.wasted, s.dropping, s.crowded = 0, time.Since(began), nil
	}
}

// Scan implements kv.Store.
func (s *Scratch) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	keys, err := s.db.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return err
	}
	live := uint64(1) // the last that it meets
	for more := keys.First(); more && visit(keys.Key(), keys.Value()); live++ {
		more = keys.Next()
	}
	if met := keys.Stats().InternalStats.PointCount; met > live {
		if s.wasted += time.Duration(met-live) * deadKeyTime; s.wasted > max(s.dropping, 10*time.Millisecond) && s.crowded == nil {
			s.crowded = &pebble.KeyRange{Start: slices.Clone(start), End: slices.Clone(end)}
		}
	}
	return cmp.Or(keys.Close(), s.failure)
}

// ScanSome implements kv.Store. Nobody waits behind it, so it never gives up.
func (s *Scratch) ScanSome(start, end []byte, _ int, visit func(key, value []byte) bool) (resume []byte, err error) {
	return nil, s.Scan(start, end, visit)
}

// WriteSnapshot writes what Snapshot.WriteTo would have written.
func (s *Scratch) WriteSnapshot(w io.Writer) error { return WriteSnapshot(w, s.Group, s.Progress, s) }

// Close leaves the directory for the caller to remove.
func (s *Scratch) Close() error { return s.db.Close() }
