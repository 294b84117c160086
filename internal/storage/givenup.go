package storage

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/storage/datadir"
	"github.com/tarrow/holdfast/internal/storage/wal"
	"github.com/tarrow/holdfast/internal/wire"
)

// GivenUp is a copy of a group's data that was set aside. It is a kv.Store whose changes stay in memory, so the copy is only read.
type GivenUp struct {
	Group cluster.GroupID
	Birth cluster.Birth
	// Cluster is zero if it is not known.
	Cluster cluster.ID
	// Applied is the last entry that the data reflects. Whoever applies later ones sets it.
	Applied replica.Position
	// Later are the entries that followed in the replica's log. HasLog is false if they are not known.
	Later  []*raftpb.Entry
	HasLog bool
	// IDRetention and FoundedGroups are as in Options, or zero if an earlier release made the copy.
	IDRetention   time.Duration
	FoundedGroups int

	db      *pebble.DB
	root    root
	changes *batchWriter
	failure error // the first, of a change
}

// OpenGivenUp opens a directory that still has the name which the store gave it.
func OpenGivenUp(dir string) (*GivenUp, error) {
	c := &GivenUp{}
	var err error
	for _, prefix := range []string{datadir.GivenUpPrefix, datadir.DisputedPrefix, datadir.DamagedGroupPrefix} {
		if _, err = fmt.Sscanf(filepath.Base(dir), prefix+"%d-", &c.Group); err == nil {
			break
		}
	}
	if err != nil {
		return nil, fmt.Errorf("%s is not a copy that was set aside; those have names that begin with %s, %s or %s", dir, datadir.GivenUpPrefix, datadir.DisputedPrefix, datadir.DamagedGroupPrefix)
	}
	events := &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}} // the read fails, and Pebble would also end the process
	if c.db, err = pebble.Open(dir, &pebble.Options{EventListener: events, ReadOnly: true, ErrorIfNotExists: true, Logger: quietLogger{pebble.DefaultLogger}}); err != nil {
		return nil, fmt.Errorf("open %s: %w", dir, err)
	}
	if err := c.readRoot(); err != nil {
		return nil, errors.Join(fmt.Errorf("read %s: %w", dir, err), c.Close())
	}
	c.changes = &batchWriter{batch: c.db.NewIndexedBatch(), section: keysIn(c.Group, c.root.section), checked: c.root.checked, check: func(err error) { c.failure = cmp.Or(c.failure, err) }}
	if err := c.readSequel(filepath.Join(dir, sequelFile)); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func (c *GivenUp) readSequel(path string) error {
	content, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	q, sound := decodeSequel(content)
	if !sound {
		return fmt.Errorf("%s, which holds the latest writes, is damaged; salvage another replica's copy, or move that file away to do without them", path)
	}
	c.IDRetention, c.FoundedGroups, c.Cluster, c.HasLog = q.idRetention, q.foundedGroups, q.cluster, q.Holds(c.Applied)
	if c.HasLog {
		c.Later = q.Entries[c.Applied.Index-q.Prev.Index:]
	}
	return nil
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

func (c *GivenUp) readRoot() error {
	first := keysOf(c.Group).Start
	keys, err := c.db.NewIter(&pebble.IterOptions{LowerBound: first})
	if err != nil {
		return err
	}
	if !keys.First() || !bytes.Equal(keys.Key(), first) {
		return errors.Join(fmt.Errorf("it holds no data of group %d", c.Group), keys.Close())
	}
	c.root, err = readRoot(keys)
	c.Applied, c.Birth = c.root.Applied, c.root.Members.Birth
	return errors.Join(err, keys.Close())
}

// Get implements kv.Store.
func (c *GivenUp) Get(key []byte) (value []byte, found bool, err error) {
	err = c.Scan(key, successor(key), func(_, stored []byte) bool {
		value, found = bytes.Clone(stored), true
		return false
	})
	return value, found, err
}

// maxChangedBytes is well below the size at which a Pebble batch panics.
const maxChangedBytes = 3 << 30

func (c *GivenUp) hasRoom() bool {
	if int64(c.changes.batch.Len()) > maxChangedBytes {
		c.changes.check(errors.New("the changes to the copy do not fit in memory"))
	}
	return c.failure == nil
}

// Set implements kv.Store.
func (c *GivenUp) Set(key, value []byte) {
	if c.hasRoom() {
		c.changes.Set(key, appendChecked(nil, key, c.root.mask.flip(key, value)))
	}
}

// Delete implements kv.Store.
func (c *GivenUp) Delete(key []byte) {
	if c.hasRoom() {
		c.changes.Delete(key)
	}
}

// DeleteRange implements kv.Store.
func (c *GivenUp) DeleteRange(start, end []byte) { c.changes.DeleteRange(start, end) }

// Scan implements kv.Store.
func (c *GivenUp) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	return c.scan(start, end, visit, func([]byte) error { return ErrDamaged })
}

// ScanSome implements kv.Store. Nobody waits behind it, so it never gives up.
func (c *GivenUp) ScanSome(start, end []byte, _ int, visit func(key, value []byte) bool) (resume []byte, err error) {
	return nil, c.Scan(start, end, visit)
}

// Each visits in order the pairs that the copy has at the call, so both functions may change
// it. A pair that fails its checksum goes to lost, which may end the visit with an error.
func (c *GivenUp) Each(sound func(key, value []byte), lost func(key []byte) error) error {
	return c.scan(nil, nil, func(key, value []byte) bool { sound(key, value); return true }, lost)
}

func (c *GivenUp) scan(start, end []byte, sound func(key, value []byte) bool, lost func(key []byte) error) error {
	data := c.changes.section
	if end != nil {
		data.End = slices.Concat(data.Start, end)
	}
	keys, err := c.changes.batch.NewIter(&pebble.IterOptions{LowerBound: slices.Concat(data.Start, start), UpperBound: data.End})
	if err != nil {
		return err
	}
	defer keys.Close()
	for more := keys.First(); more; more = more && keys.Next() {
		key := keys.Key()[keyPrefixBytes:]
		value, err := c.root.checked.valueAt(keys)
		if err == nil {
			more = sound(key, c.root.mask.flip(key, value))
		} else if errors.As(err, new(mismatch)) {
			err = lost(key)
		}
		if err != nil {
			return err
		}
	}
	return cmp.Or(keys.Error(), c.failure)
}

// WriteSnapshot writes what Snapshot.WriteTo would have written. Any pairs that fail their checksums must have been deleted.
func (c *GivenUp) WriteSnapshot(w io.Writer) error {
	return WriteSnapshot(w, c.Group, wal.Progress{Applied: c.Applied, Members: c.root.Members}, c)
}

// WriteSnapshot writes any store as a snapshot of a group.
func WriteSnapshot(w io.Writer, group cluster.GroupID, at wal.Progress, data kv.Store) error {
	stream, chunk := &chunkWriter{w: w}, []byte(nil)
	flush := func() error {
		err := stream.write(chunk)
		chunk = chunk[:0]
		return err
	}
	var err error
	if found, _ := kv.LevelOf(data); found >= level.Sixth { // the scan meets any error again
		err = stream.beginPacked(group, at)
	} else {
		err = stream.write(appendSnapshotHeader(nil, group, at))
	}
	if err != nil {
		return err
	}
	var unwritten error
	err = data.Scan(nil, nil, func(key, value []byte) bool {
		if chunk = wire.AppendBytes(wire.AppendBytes(chunk, key), value); len(chunk) >= chunkBytes {
			unwritten = flush()
		}
		return unwritten == nil
	})
	if err = cmp.Or(err, unwritten); err == nil && len(chunk) > 0 {
		err = flush()
	}
	if err != nil {
		return err
	}
	return flush() // an empty chunk ends the snapshot
}

// Close releases the directory.
func (c *GivenUp) Close() error { return c.db.Close() }
