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

// WriteSnapshot writes what Snapshot.WriteTo would have written. It leaves out each pair that fails
// its checksum, unless skip, which is given the key, returns an error.
func (c *GivenUp) WriteSnapshot(w io.Writer, skip func(key []byte) error) error {
	data, stream := keysIn(c.Group, c.root.section), &chunkWriter{w: w}
	keys, err := c.db.NewIter(&pebble.IterOptions{LowerBound: data.Start, UpperBound: data.End})
	if err != nil {
		return err
	}
	defer keys.Close()
	keys.First()
	for chunk := appendSnapshotHeader(nil, c.Group, c.root.progress); ; {
		if err := stream.write(chunk); err != nil || len(chunk) == 0 {
			return err
		}
		for chunk = chunk[:0]; len(chunk) < chunkBytes && keys.Valid(); keys.Next() {
			key := keys.Key()[keyPrefixBytes:]
			value, err := c.root.checked.valueAt(keys)
			if err == nil {
				chunk = wire.AppendBytes(wire.AppendBytes(chunk, key), c.root.mask.flip(key, value))
			} else if errors.As(err, new(mismatch)) {
				err = skip(key)
			}
			if err != nil {
				return err
			}
		}
		if err := keys.Error(); err != nil {
			return err
		}
	}
}

// Close releases the directory.
func (c *GivenUp) Close() error { return c.db.Close() }
