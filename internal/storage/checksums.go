package storage

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/storage/rows"
	"github.com/tarrow/holdfast/internal/wire"
)

// Pebble checks a value as it reads it from the disk, but not while it keeps it in a write buffer
// or the block cache. So in a directory of the third level each value is followed by a checksum of
// itself and its key. That is made when the state machine writes the value, and checked and taken
// off whenever the value is read. See mismatch for what follows if it fails.
//
// No checksum leaves this package. State hashes, digests, snapshots and backups are of the bare
// values, so replicas need not agree on which of their values have one.

const (
	checksumBytes = rows.ChecksumBytes
	// rewriteSteps bounds the keys, deleted ones included, that one call of AddChecksums passes.
	rewriteSteps = 4096
	// rewriteRetry is how long AddChecksums rests while it may not write.
	rewriteRetry = 10 * time.Second
)

// appendChecked appends a value and its checksum.
func appendChecked(b, key, value []byte) []byte {
	return binary.LittleEndian.AppendUint32(append(b, value...), rows.Checksum(key, value))
}

// verified returns the value in what appendChecked wrote.
func verified(key, checked []byte) ([]byte, error) {
	end := len(checked) - checksumBytes
	if end < 0 {
		return nil, mismatch{key: string(key), computed: rows.Checksum(key, checked)}
	}
	if stored, computed := binary.LittleEndian.Uint32(checked[end:]), rows.Checksum(key, checked[:end]); stored != computed {
		return nil, mismatch{string(key), stored, computed}
	}
	return checked[:end:end], nil
}

// coverage says which of a section's values have a checksum. A value may be any bytes, so it
// cannot say that itself. The coverage is in the root, and changes in one batch with the values.
type coverage struct {
	all bool
	// below is the first key that AddChecksums has yet to reach.
	below string
}

func (c coverage) covers(key []byte) bool { return c.all || string(key) < c.below }

// value returns the bare value of a pair that Pebble holds.
func (c coverage) value(key, stored []byte) ([]byte, error) {
	if !c.covers(key) {
		return stored, nil
	}
	return verified(key, stored)
}

// valueAt is value for the pair that an iterator stands at.
func (c coverage) valueAt(at *pebble.Iterator) ([]byte, error) {
	stored, err := at.ValueAndErr()
	if err != nil {
		return nil, err
	}
	return c.value(at.Key()[keyPrefixBytes:], stored)
}

func (c coverage) append(b []byte) []byte {
	return wire.AppendBytes(wire.Append(b, wire.Flags(c.all)), []byte(c.below))
}

func readCoverage(r *wire.Reader) coverage {
	return coverage{all: r.UpTo(1) == 1, below: string(r.Bytes())}
}

// LacksChecksums reports whether the group has values from before its directory reached the third level.
func (g *Group) LacksChecksums() bool {
	return !g.checked.all && g.store.Level() >= level.Third && g.Usable()
}

// AddChecksums rewrites some of those values, and returns how long to rest before the next call.
// Reads of the Group see no change. No change may have followed the last WriteBatch.
func (g *Group) AddChecksums() (rest time.Duration, err error) {
	if g.awaitWrite(); !g.LacksChecksums() || g.store.nearlyFull() || g.store.disk.space.below(stopChecksums) {
		g.reclaimRewritten()
		return rewriteRetry, nil
	}
	g.overlay.discard() // its values are in the form of the old coverage
	rest = rewriteRetry
	err = g.read(func() error {
		stored, found, err := g.storedRoot()
		if err != nil || !found {
			return err
		}
		batch := g.store.db.NewBatch()
		defer batch.Close()
		if stored.checked, err = g.rewriteSome(batch); err != nil {
			return err
		}
		g.check(batch.Set(keysOf(g.id).Start, stored.encode(), nil))
		rest = g.store.scrub.reserve(2 * batch.Len()) // it is read and written
		if err := g.commit(batch); err != nil {
			return err
		}
		if g.checked, g.rewritten = stored.checked, true; g.checked.all {
			g.reclaimRewritten()
			g.store.options.Logger.Info("every stored value of a replica now has a checksum", "group", g.id)
		}
		return nil
	})
	return rest, err
}

// reclaimRewritten has the old copies of rewritten values compacted away. Pebble would leave some
// until later writes came, and those could keep the rewrite from going on.
func (g *Group) reclaimRewritten() {
	if g.rewritten && g.sending.Load() == 0 {
		g.rewritten = false
		g.tooLarge.Store(true)
	}
}

// rewriteSome puts the next values that have no checksum into a batch, and returns the coverage after it.
func (g *Group) rewriteSome(batch *pebble.Batch) (coverage, error) {
	var next, checked []byte
	resume, err := g.scanStored([]byte(g.checked.below), nil, rewriteSteps, func(key, value []byte) bool {
		if batch.Len() >= batchBytes {
			next = slices.Clone(key)
			return false
		}
		checked = appendChecked(checked[:0], key, value)
		g.check(batch.Set(g.dataKey(key), checked, nil))
		return true
	})
	if next == nil {
		next = resume
	}
	return coverage{all: next == nil, below: string(next)}, err
}

// noteLevel raises the directory if a snapshot's group is at the third level, as its state machine
// would once that was installed. A node that started empty can then store it with checksums at once.
func (s *Store) noteLevel(stream *snapshotReader) error {
	first, err := stream.peek()
	if err != nil {
		return err
	}
	for first.More() {
		key, value := first.Bytes(), first.Bytes()
		if bytes.Equal(key, hashKey) && len(value) == 1+hashBytes && level.Level(value[0]) >= level.Third {
			return s.RaiseLevel(level.Third)
		}
	}
	return nil
}
