package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/storage"
)

// Verify reads the whole backup in dir, and names every file that is missing or damaged. It writes
// nothing there, and needs no cluster.
func Verify(ctx context.Context, dir string, out io.Writer) error {
	m, err := readManifest(dir)
	if err != nil {
		return err
	}
	p, failures := &progress{out: out, groups: len(m.Groups)}, make([]error, len(m.Groups))
	var readers errgroup.Group
	readers.SetLimit(runtime.GOMAXPROCS(0))
	for group, want := range m.Groups {
		readers.Go(func() error {
			if failures[group] = verifyGroup(ctx, dir, group, want); failures[group] == nil {
				p.groupDone(group, "verified", want.Bytes)
			}
			return ctx.Err()
		})
	}
	if err := readers.Wait(); err != nil {
		return err
	}
	if err := errors.Join(failures...); err != nil {
		return fmt.Errorf("only %d of the %d groups in %s are whole:\n%w", p.done, p.groups, dir, err)
	}
	_, err = fmt.Fprintf(out, "done: %s, begun at %s, is whole\n", m.founding(), m.Begun.Format(time.RFC3339))
	return err
}

// verifyGroup holds a file against its SHA-256 and against its leader's checksums, in one pass.
func verifyGroup(ctx context.Context, dir string, group int, want contents) error {
	path := groupPath(dir, group)
	return verify(path, want, func(file io.Reader) error {
		if err := storage.CheckSnapshot(observed{file, func(int) error { return ctx.Err() }}, cluster.GroupID(group)); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		return nil
	})
}

// verify holds a file against its SHA-256. On the way, inspect may read as much of it as it likes.
func verify(path string, want contents, inspect func(io.Reader) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	read := newMeter()
	if err := inspect(io.TeeReader(file, read)); err != nil {
		return err
	}
	if _, err := io.Copy(read, file); err != nil {
		return err
	}
	if read.contents() != want {
		return fmt.Errorf("%s does not match the manifest's checksum; use another copy of the backup", path)
	}
	return nil
}
