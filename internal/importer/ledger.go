package importer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tarrow/holdfast/internal/cluster"
)

// A ledger records what the import has written to each key. The import changes a key only if it is absent,
// or holds what the ledger says, or was being written when the import stopped.
type ledger struct {
	db   *pebble.DB
	open sync.Map // the keys whose writes were left unfinished; it spares a lookup for each key that is verified
}

const (
	headerRecord    = "header"
	historiesRecord = "histories"
	keyPrefix       = "k" // with a key's slot and name; the record holds a digest, or nothing during a write
	keysEnd         = "l"
)

// recordName begins with the slot, since keys are written in that order, and the store takes sorted writes fastest.
func recordName(key string) []byte {
	name := append(append(make([]byte, 0, len(keyPrefix)+2+len(key)), keyPrefix+"\x00\x00"...), key...)
	binary.BigEndian.PutUint16(name[len(keyPrefix):], uint16(cluster.Slot(name[len(keyPrefix)+2:])))
	return name
}

func keyOf(recordName []byte) string { return string(recordName[len(keyPrefix)+2:]) }

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

// openLedger opens or makes the ledger of an import from source. Only one process can have it open.
// If it is of another source, that is an error, unless the new one is to take over.
func openLedger(dir, source string, takeOver bool) (*ledger, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	// A directory of its own keeps the store away from whatever else dir holds.
	db, err := pebble.Open(dir+"/ledger", &pebble.Options{Logger: quietLogger{pebble.DefaultLogger}})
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
		err = l.findOpen()
	}
	if err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return l, nil
}

func (l *ledger) records() (*pebble.Iterator, error) {
	return l.db.NewIter(&pebble.IterOptions{LowerBound: []byte(keyPrefix), UpperBound: []byte(keysEnd)})
}

func (l *ledger) findOpen() error {
	records, err := l.records()
	if err != nil {
		return err
	}
	for records.First(); records.Valid(); records.Next() {
		if len(records.Value()) == 0 {
			l.open.Store(keyOf(records.Key()), true)
		}
	}
	return records.Close()
}

func (l *ledger) isOpen(key string) bool {
	_, open := l.open.Load(key)
	return open
}

func (l *ledger) get(name string) (record string, found bool, _ error) {
	data, closer, err := l.db.Get([]byte(name))
	if errors.Is(err, pebble.ErrNotFound) {
		return "", false, nil
	} else if err != nil {
		return "", false, err
	}
	record = string(data)
	return record, true, closer.Close()
}

func recordOf(v *value) []byte { return binary.BigEndian.AppendUint64(nil, v.lastingDigest()) }

// owns says whether the import wrote what the target has at key.
func (l *ledger) owns(key string, have *value) (bool, error) {
	record, found, err := l.get(string(recordName(key)))
	return found && (record == "" || record == string(recordOf(have))), err
}

// begin records that keys are about to be written.
func (l *ledger) begin(rewrites []*rewrite) error {
	return l.update(rewrites, func(b *pebble.Batch, name []byte, _ *rewrite) error { return b.Set(name, nil, nil) })
}

// abandon notes that their writes failed.
func (l *ledger) abandon(rewrites []*rewrite) {
	for _, w := range rewrites {
		l.open.Store(w.key, true)
	}
}

// finish records what they hold now.
func (l *ledger) finish(rewrites []*rewrite) error {
	return l.update(rewrites, func(b *pebble.Batch, name []byte, w *rewrite) error {
		l.open.Delete(w.key)
		if w.want.absent() || w.refusal != nil {
			return b.Delete(name, nil)
		}
		return b.Set(name, recordOf(w.want), nil)
	})
}

func (l *ledger) update(rewrites []*rewrite, edit func(b *pebble.Batch, name []byte, w *rewrite) error) error {
	batch := l.db.NewBatch()
	defer batch.Close()
	for _, w := range rewrites {
		if err := edit(batch, recordName(w.key), w); err != nil {
			return err
		}
	}
	return batch.Commit(pebble.Sync)
}

// histories gives the run and replication IDs of the primaries that were last copied from.
func (l *ledger) histories() ([]string, error) {
	record, _, err := l.get(historiesRecord)
	return strings.Fields(record), err
}

func (l *ledger) setHistories(ids []string) error {
	return l.db.Set([]byte(historiesRecord), []byte(strings.Join(ids, " ")), pebble.Sync)
}

// scan gives the recorded keys in batches.
func (l *ledger) scan(take func(keys []string) error) error {
	records, err := l.records()
	if err != nil {
		return err
	}
	for records.First(); records.Valid() && err == nil; {
		var keys []string
		for ; records.Valid() && len(keys) < batchKeys; records.Next() {
			keys = append(keys, keyOf(records.Key()))
		}
		err = take(keys)
	}
	return errors.Join(err, records.Close())
}
