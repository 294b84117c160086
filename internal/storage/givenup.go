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

// GivenUp is a copy that Group.GiveUp set aside, or that was made as a dispute began, open for reading.
type GivenUp struct {
	Group   cluster.GroupID
	Applied replica.Position

	db   *pebble.DB
	root root
}

// OpenGivenUp opens a directory that still has the name which the store gave it.
func OpenGivenUp(dir string) (*GivenUp, error) {
	c := &GivenUp{}
	_, err := fmt.Sscanf(filepath.Base(dir), givenUpPrefix+"%d-", &c.Group)
	if err != nil {
		_, err = fmt.Sscanf(filepath.Base(dir), disputedPrefix+"%d-", &c.Group)
	}
	if err != nil {
		return nil, fmt.Errorf("%s is not a copy that was set aside; those have names that begin with %s or %s", dir, givenUpPrefix, disputedPrefix)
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

// WriteSnapshot writes what Snapshot.WriteTo would have written.
func (c *GivenUp) WriteSnapshot(w io.Writer) error {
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
			value, err := c.root.checked.valueAt(keys)
			if err != nil {
				return err
			}
			chunk = wire.AppendBytes(wire.AppendBytes(chunk, keys.Key()[keyPrefixBytes:]), value)
		}
		if err := keys.Error(); err != nil {
			return err
		}
	}
}

// Close releases the directory.
func (c *GivenUp) Close() error { return c.db.Close() }
