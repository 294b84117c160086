package storage

import (
	"cmp"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/storage/wal"
)

// scratchBufferBytes is the size of a Scratch's write buffer, and of its block cache.
const scratchBufferBytes = 64 << 20

// ErrBadSnapshot is the fault of a stream, and not of the disk that it is loaded onto.
var ErrBadSnapshot = errBadSnapshot

// Scratch is a kv.Store on disk that no replica uses, in which a log is replayed. Nothing in it outlasts a crash.
type Scratch struct {
	Group cluster.GroupID
	// Progress is the snapshot's. Whoever applies later entries sets Applied.
	wal.Progress

	db      *pebble.DB
	value   []byte
	failure error // the first, of a change
}

func openScratch(dir string) (*pebble.DB, error) {
	return pebble.Open(dir, &pebble.Options{
		DisableWAL: true, ErrorIfExists: true, MemTableSize: scratchBufferBytes, CacheSize: 3 * scratchBufferBytes, Logger: quietLogger{pebble.DefaultLogger},
	})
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
		return batch.Commit(pebble.NoSync)
	})
	if err = cmp.Or(err, batch.Commit(pebble.NoSync)); err != nil {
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
func (s *Scratch) Set(key, value []byte) {
	s.failure = cmp.Or(s.failure, s.db.Set(key, value, pebble.NoSync))
}

// Delete implements kv.Store.
func (s *Scratch) Delete(key []byte) { s.failure = cmp.Or(s.failure, s.db.Delete(key, pebble.NoSync)) }

// DeleteRange implements kv.Store.
func (s *Scratch) DeleteRange(start, end []byte) {
	s.failure = cmp.Or(s.failure, s.db.DeleteRange(start, end, pebble.NoSync))
}

// Scan implements kv.Store.
func (s *Scratch) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	keys, err := s.db.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return err
	}
	for more := keys.First(); more && visit(keys.Key(), keys.Value()); {
		more = keys.Next()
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
