package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/wire"
)

// GivenUp is a copy that Group.GiveUp set aside, that was made as a dispute began, or that was found damaged, open for reading.
type GivenUp struct {
	Group   cluster.GroupID
	Applied replica.Position

	db   *pebble.DB
	root root
}

// OpenGivenUp opens a directory that still has the name which the store gave it.
func OpenGivenUp(dir string) (*GivenUp, error) {
	c := &GivenUp{}
	var err error
	for _, prefix := range []string{givenUpPrefix, disputedPrefix, damagedGroupPrefix} {
		if _, err = fmt.Sscanf(filepath.Base(dir), prefix+"%d-", &c.Group); err == nil {
			break
		}
	}
	if err != nil {
		return nil, fmt.Errorf("%s is not a copy that was set aside; those have names that begin with %s, %s or %s", dir, givenUpPrefix, disputedPrefix, damagedGroupPrefix)
	}
	if c.db, err = pebble.Open(dir, &pebble.Options{ReadOnly: true, ErrorIfNotExists: true, Logger: quietLogger{pebble.DefaultLogger}}); err != nil {
		return nil, fmt.Errorf("open %s: %w", dir, err)
	}
	if err := c.readRoot(); err != nil {
		return nil, errors.Join(fmt.Errorf("read %s: %w", dir, err), c.Close())
	}
	return c, nil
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
	c.Applied = c.root.applied
	return errors.Join(err, keys.Close())
}

// Scan visits the pairs in order, until a call returns an error. One that fails its checksum goes to lost.
func (c *GivenUp) Scan(sound func(key, value []byte) error, lost func(key []byte) error) error {
	data := keysIn(c.Group, c.root.section)
	keys, err := c.db.NewIter(&pebble.IterOptions{LowerBound: data.Start, UpperBound: data.End})
	if err != nil {
		return err
	}
	defer keys.Close()
	for keys.First(); keys.Valid(); keys.Next() {
		key := keys.Key()[keyPrefixBytes:]
		value, err := c.root.checked.valueAt(keys)
		if err == nil {
			err = sound(key, c.root.mask.flip(key, value))
		} else if errors.As(err, new(mismatch)) {
			err = lost(key)
		}
		if err != nil {
			return err
		}
	}
	return keys.Error()
}

// WriteSnapshot writes what Snapshot.WriteTo would have written, but with each value as correct returns it.
// It leaves out the pairs that correct does not keep, and those that fail their checksums.
func (c *GivenUp) WriteSnapshot(w io.Writer, correct func(key, value []byte) (corrected []byte, kept bool)) error {
	stream, chunk := &chunkWriter{w: w}, []byte(nil)
	flush := func() error {
		err := stream.write(chunk)
		chunk = chunk[:0]
		return err
	}
	if err := stream.write(appendSnapshotHeader(nil, c.Group, c.root.progress)); err != nil {
		return err
	}
	err := c.Scan(func(key, value []byte) error {
		if value, kept := correct(key, value); kept {
			chunk = wire.AppendBytes(wire.AppendBytes(chunk, key), value)
		}
		if len(chunk) < chunkBytes {
			return nil
		}
		return flush()
	}, func([]byte) error { return nil })
	if err == nil && len(chunk) > 0 {
		err = flush()
	}
	if err != nil {
		return err
	}
	return flush() // an empty chunk ends the snapshot
}

// Close releases the directory.
func (c *GivenUp) Close() error { return c.db.Close() }
