package storage

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tarrow/holdfast/internal/storage/wal"
	"github.com/tarrow/holdfast/internal/wire"
)

// A change is one of these numbers, a key and a value. The changes of each WriteBatch
// end with its progress, as a value.
const (
	changeSet uint64 = iota
	changeDelete
	changeDeleteRange // the value is the end of the range, or empty for the end of the group
	changeProgress
)

func appendChange(b []byte, kind uint64, key, value []byte) []byte {
	return wire.AppendBytes(wire.AppendBytes(wire.Append(b, kind), key), value)
}

// writeChanges writes a group's batch in as many chunks as it needs.
func writeChanges(stream *chunkWriter, batch *pebble.Batch, checked coverage, at wal.Progress) error {
	var chunk []byte
	for changes := batch.Reader(); ; {
		kind, key, value, more, err := changes.Next()
		switch {
		case err != nil:
			return err
		case !more:
			return stream.write(appendChange(chunk, changeProgress, nil, at.Append(nil)))
		case kind == pebble.InternalKeyKindSet:
			if value, err = checked.value(key[keyPrefixBytes:], value); err != nil {
				return err
			}
			chunk = appendChange(chunk, changeSet, key[keyPrefixBytes:], value)
		case kind == pebble.InternalKeyKindDelete:
			chunk = appendChange(chunk, changeDelete, key[keyPrefixBytes:], nil)
		case bytes.Compare(key, value) < 0: // otherwise the range is empty
			chunk = appendChange(chunk, changeDeleteRange, key[keyPrefixBytes:], value[keyPrefixBytes:])
		}
		if len(chunk) >= chunkBytes {
			if err := stream.write(chunk); err != nil {
				return err
			}
			chunk = chunk[:0]
		}
	}
}

// catchUp applies the changes that follow a snapshot, as they arrive, so that no
// work is left for Install. After an error the snapshot must be discarded.
func (s *Staged) catchUp(stream *chunkReader) error {
	store := s.owner.store
	for {
		chunk, err := stream.nextChunk()
		if err != nil || !chunk.More() {
			return err
		}
		if store.nearlyFull() {
			return errNearlyFull
		}
		var batch pebble.Batch
		for chunk.More() && err == nil {
			err = s.addChange(&batch, chunk)
		}
		if err != nil {
			return err
		}
		s.unflushed = true
		if err := store.use(func() error { return store.db.Apply(&batch, pebble.NoSync) }); err != nil {
			return err
		}
	}
}

func (s *Staged) addChange(batch *pebble.Batch, r *wire.Reader) error {
	kind, key, value := r.UpTo(changeProgress), appendKey(nil, s.Group, s.section, r.Bytes()), r.Bytes()
	switch {
	case r.Failed():
		return errBadSnapshot
	case kind == changeSet:
		return batch.Set(key, s.storedForm(key[keyPrefixBytes:], value), nil)
	case kind == changeDelete:
		return batch.Delete(key, nil)
	case kind == changeDeleteRange && len(value) == 0:
		return batch.DeleteRange(key, keysIn(s.Group, s.section).End, nil)
	case kind == changeDeleteRange:
		return batch.DeleteRange(key, appendKey(nil, s.Group, s.section, value), nil)
	}
	reached := wire.NewReader(value)
	at := wal.ReadProgress(reached)
	s.Applied, s.Members = at.Applied, at.Members
	return reached.Close()
}
