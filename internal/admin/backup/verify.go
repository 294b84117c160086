package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tarrow/holdfast/internal/admin/files"
	"github.com/tarrow/holdfast/internal/admin/history"
)

// Verify reads the whole backup or history in dir, and names every file that is missing or damaged. It writes
// nothing there, and needs no cluster.
func Verify(ctx context.Context, dir string, out io.Writer) error {
	if history.Dir(dir).Exists() {
		return verifyHistory(ctx, history.Dir(dir), out)
	}
	m, err := readManifest(dir)
	if err != nil {
		return err
	}
	p, failures := &progress{out: out, groups: len(m.parts)}, make([]error, len(m.parts))
	var readers errgroup.Group
	readers.SetLimit(runtime.GOMAXPROCS(0))
	for i, listed := range m.parts {
		readers.Go(func() error {
			found := *listed
			if failures[i] = found.verify(ctx, dir, m.foundedGroups); failures[i] != nil {
				return ctx.Err()
			}
			if found.slots.Shared(&listed.slots) < listed.slots.Len() {
				failures[i] = fmt.Errorf("%s does not hold the slots that the manifest gives it", listed.path(dir))
			} else {
				p.groupDone(listed.group, "verified", listed.Bytes)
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
	p.say("%s", m.moments())
	_, err = fmt.Fprintf(out, "done: %s, begun at %s, is whole\n", m.founding(), m.begun.Format(time.RFC3339))
	return err
}

// verify holds the part's file against its SHA-256 and against its leader's checksums, and describes it, in one pass.
func (p *part) verify(ctx context.Context, dir string, foundedGroups int) error {
	return verify(p.path(dir), p.contents, func(file io.Reader) error {
		if err := p.inspect(observed{file, func(int) error { return ctx.Err() }}, foundedGroups); err != nil {
			return fmt.Errorf("%s: %w", p.path(dir), err)
		}
		return nil
	})
}

var errChecksum = errors.New("does not match the manifest's checksum")

// verify holds a file against its SHA-256. On the way, inspect may read as much of it as it likes.
func verify(path string, want contents, inspect func(io.Reader) error) error {
	file, err := files.Open(path)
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
		return fmt.Errorf("%s %w; use another copy of the backup", path, errChecksum)
	}
	return nil
}
