package importer

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/storage"
)

// A ledger has a record for each key that the import has met on both sides, and an intent for each write that
// may be in flight. The import changes a key only if its record explains what the target holds.
// It has a tombstone for each key that it has seen leave both sides. A later record overrides that.
type ledger struct{ db *storage.ToolDB }

const (
	headerRecord    = "header"
	historiesRecord = "histories"
	keyPrefix       = "r" // with a key's slot and name, for its record
	tombstonePrefix = "t" // likewise, for its tombstone
	intentPrefix    = "w" // with a scratch key, for a request ID
	digestPrefix    = "k" // with a key's name, for the digest that the last release kept in place of a record
)

// entryName begins with the slot, since keys are written in that order, and the store takes sorted writes fastest.
func entryName(prefix, key string) []byte {
	name := append(append(make([]byte, 0, len(prefix)+2+len(key)), prefix+"\x00\x00"...), key...)
	binary.BigEndian.PutUint16(name[len(prefix):], uint16(cluster.Slot(name[len(prefix)+2:])))
	return name
}

func recordName(key string) []byte { return entryName(keyPrefix, key) }

func keyOf(prefix string, name []byte) string { return string(name[len(prefix)+2:]) }

// openLedger opens or makes the ledger of an import from source. Only one process can have it open.
// If it is of another source, that is an error, unless the new one is to take over.
func openLedger(dir, source string, takeOver bool) (*ledger, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	// A directory of its own keeps the store away from whatever else dir holds.
	db, err := storage.OpenToolDB(dir+"/ledger", &pebble.Options{})
	if err != nil {
		return nil, fmt.Errorf("cannot open the state in %s, which another import may be using: %w", dir, err)
	}
	l := &ledger{db: db}
	was, found, err := l.get(headerRecord)
	if err == nil && (!found || takeOver) {
		err = db.Set([]byte(headerRecord), []byte(source), pebble.Sync)
	} else if err == nil && was != source {
		err = fmt.Errorf("%s is the state of an import from %s; give each source its own --state, or add --new-source if this one has taken its place", dir, was)
	}
	if err == nil {
		err = l.convertDigests()
	}
	if err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return l, nil
}

// each visits the entries under a prefix, which is one byte long.
func (l *ledger) each(prefix string, visit func(name, content []byte) error) error {
	entries, err := l.db.NewIter(&pebble.IterOptions{LowerBound: []byte(prefix), UpperBound: []byte{prefix[0] + 1}})
	if err != nil {
		return err
	}
	for entries.First(); entries.Valid() && err == nil; entries.Next() {
		err = visit(entries.Key(), entries.Value())
	}
	return errors.Join(err, entries.Close())
}

// convertDigests resumes the last release's import. A key that it left half written has no digest, and is disowned.
func (l *ledger) convertDigests() error {
	return l.each(digestPrefix, func(name, digest []byte) error {
		r := recordOf(new(value))
		if len(digest) == 8 {
			r = append(record{}.with(formerDigestMark, binary.BigEndian.Uint64(digest)), r...)
		}
		if err := l.db.Set(recordName(string(name[len(digestPrefix):])), r, pebble.NoSync); err != nil {
			return err
		}
		return l.db.Delete(name, pebble.NoSync)
	})
}

func (l *ledger) get(name string) (content string, found bool, _ error) {
	data, closer, err := l.db.Get([]byte(name))
	if errors.Is(err, pebble.ErrNotFound) {
		return "", false, nil
	} else if err != nil {
		return "", false, err
	}
	content = string(data)
	return content, true, closer.Close()
}

// record is nil for a key that has none.
func (l *ledger) record(key string) (record, error) {
	content, found, err := l.get(string(recordName(key)))
	if !found {
		return nil, err
	}
	return append(record{}, content...), err
}

func (l *ledger) hasTombstone(key string) (bool, error) {
	_, found, err := l.get(string(entryName(tombstonePrefix, key)))
	return found, err
}

// setRecord does not wait for the disk; sync does. A nil record leaves a tombstone in place of the key's.
func (l *ledger) setRecord(key string, r record) error {
	if r == nil {
		if err := l.db.Set(entryName(tombstonePrefix, key), nil, pebble.NoSync); err != nil {
			return err
		}
		return l.db.Delete(recordName(key), pebble.NoSync)
	}
	return l.db.Set(recordName(key), r, pebble.NoSync)
}

func (l *ledger) sync() error { return l.db.LogData(nil, pebble.Sync) }

// begin records that transactions are about to be sent. Each key will then hold its old value or its new one.
func (l *ledger) begin(transactions []*transaction) (err error) {
	for _, t := range transactions {
		err = cmp.Or(err, l.db.Set([]byte(intentPrefix+t.scratch), []byte(t.id), pebble.NoSync))
		for _, w := range t.rewrites {
			err = cmp.Or(err, l.setRecord(w.key, append(recordOf(w.have), recordOf(w.want)...)))
		}
	}
	return cmp.Or(err, l.sync())
}

// finish records what became of them.
func (l *ledger) finish(transactions []*transaction) (err error) {
	for _, t := range transactions {
		for _, w := range t.rewrites {
			if w.applied && w.want.absent() {
				err = cmp.Or(err, l.setRecord(w.key, nil))
			} else if w.applied {
				err = cmp.Or(err, l.setRecord(w.key, recordOf(w.want)))
			}
		}
		err = cmp.Or(err, l.dropIntent(t.scratch))
	}
	return cmp.Or(err, l.sync())
}

func (l *ledger) setIntent(i intent) error {
	return l.db.Set([]byte(intentPrefix+i.scratch), []byte(i.id), pebble.Sync)
}

// dropIntent need not reach the disk, since revoking a write twice does no harm.
func (l *ledger) dropIntent(scratch string) error {
	return l.db.Delete([]byte(intentPrefix+scratch), pebble.NoSync)
}

func (l *ledger) intents() (all []intent, _ error) {
	err := l.each(intentPrefix, func(name, id []byte) error {
		all = append(all, intent{string(id), string(name[len(intentPrefix):])})
		return nil
	})
	return all, err
}

// histories gives those of the primaries that were last copied from.
func (l *ledger) histories() (all []history, _ error) {
	content, found, err := l.get(historiesRecord)
	if found && err == nil {
		err = json.Unmarshal([]byte(content), &all)
	}
	return all, err
}

func (l *ledger) setHistories(all []history) error {
	content, err := json.Marshal(all)
	if err != nil {
		return err
	}
	return l.db.Set([]byte(historiesRecord), content, pebble.Sync)
}

// scanDeleted gives the keys that have a tombstone and no record, in batches.
func (l *ledger) scanDeleted(take func(keys []string) error) error {
	return l.scan(tombstonePrefix, func(keys []string) error {
		var deleted []string
		for _, key := range keys {
			if known, err := l.record(key); err != nil {
				return err
			} else if known == nil {
				deleted = append(deleted, key)
			}
		}
		return take(deleted)
	})
}

// scan gives the keys that have an entry under a prefix, in batches.
func (l *ledger) scan(prefix string, take func(keys []string) error) error {
	var keys []string
	err := l.each(prefix, func(name, _ []byte) error {
		if keys = append(keys, keyOf(prefix, name)); len(keys) < batchKeys {
			return nil
		}
		batch := keys
		keys = nil
		return take(batch)
	})
	if err != nil || len(keys) == 0 {
		return err
	}
	return take(keys)
}
