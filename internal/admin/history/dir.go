package history

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"slices"
	"strings"

	"github.com/tarrow/holdfast/internal/admin/files"
	"github.com/tarrow/holdfast/internal/storage/wal"
)

const (
	// segmentsPerDir keeps a listing to one request.
	segmentsPerDir = 1000
	// readAhead is how many segments are fetched at once, to hide the latency of object storage.
	readAhead = 16

	segmentName = "%09d.segment"
	copyName    = "group-%05d-after-%09d.snapshot"
)

// Dir is the directory or URL of a history.
type Dir string

func (d Dir) path(names ...string) string { return files.Join(string(d), names...) }

// SegmentPath is where a segment is saved.
func (d Dir) SegmentPath(sequence uint64) string {
	return files.Join(d.folderPath(sequence/segmentsPerDir), fmt.Sprintf(segmentName, sequence))
}

func (d Dir) folderPath(number uint64) string { return d.path("log", fmt.Sprintf("%06d", number)) }

// CopiesPath is the directory of the copies.
func (d Dir) CopiesPath() string { return d.path("copies") }

// CopyPath is where a copy is saved.
func (d Dir) CopyPath(group int, c Copy) string {
	return d.path("copies", fmt.Sprintf(copyName, group, c.After))
}

// Exists reports whether a directory is a history's.
func (d Dir) Exists() bool {
	names, _ := files.List(string(d)) // whatever is done with it next fails too, and says why
	return slices.Contains(names, "log")
}

// extent returns the first and the last segment, or zeros.
func (d Dir) extent() (first, last uint64, _ error) {
	dirs, err := files.List(d.path("log"))
	dirs = slices.DeleteFunc(dirs, func(name string) bool { return strings.Trim(name, "0123456789") != "" }) // as a file browser leaves
	for i := 0; i < len(dirs) && first == 0 && err == nil; i++ {
		first, _, err = d.extentOf(dirs[i])
	}
	for i := len(dirs) - 1; i >= 0 && last == 0 && err == nil; i-- {
		_, last, err = d.extentOf(dirs[i])
	}
	return first, last, err
}

func (d Dir) extentOf(dir string) (first, last uint64, _ error) {
	names, err := files.List(d.path("log", dir))
	for _, name := range names {
		if sequence, named := numberIn(name); named && strings.HasSuffix(name, ".segment") {
			if last = sequence; first == 0 {
				first = sequence
			}
		}
	}
	return first, last, err
}

func numberIn(name string) (number uint64, found bool) {
	_, err := fmt.Sscanf(name, "%d", &number)
	return number, err == nil
}

// Last returns the header of the last segment, which is zero if there is none.
func (d Dir) Last() (Header, error) {
	_, last, err := d.extent()
	if err != nil || last == 0 {
		return Header{}, err
	}
	s := d.read(last, true)
	return s.Header, s.err
}

// damage is a file of the history that cannot be used.
type damage struct {
	path  string
	cause error
}

func (e damage) Error() string {
	if errors.Is(e.cause, fs.ErrNotExist) {
		return e.path + " is missing"
	} else if _, named := errors.AsType[*fs.PathError](e.cause); named {
		return e.cause.Error()
	}
	return fmt.Sprintf("%s is damaged: %v", e.path, e.cause)
}

type segment struct {
	Header
	tails []wal.Tail
	err   error // a damage
}

// read reads a segment's header, or the whole of it.
func (d Dir) read(sequence uint64, whole bool) (s segment) {
	file, err := files.Open(d.SegmentPath(sequence))
	if err == nil {
		defer file.Close()
		records := newRecordReader(file)
		switch err = records.head(&s.Header); {
		case err != nil:
		case s.Format != format:
			err = fmt.Errorf("it has format %d and this binary reads %d; use the version that made it", s.Format, format)
		case s.Sequence != sequence:
			err = fmt.Errorf("it is segment %d", s.Sequence)
		case whole:
			s.tails, err = records.tails(len(s.Tails))
		}
	}
	if err != nil {
		return segment{Header: Header{Sequence: sequence}, err: damage{d.SegmentPath(sequence), err}}
	}
	return s
}

// segments yields a range of them in order, until ctx ends.
func (d Dir) segments(ctx context.Context, first, last uint64, whole bool) iter.Seq[segment] {
	return func(yield func(segment) bool) {
		var coming []chan segment
		for next := first; ctx.Err() == nil && (next <= last || len(coming) > 0); coming = coming[1:] {
			for ; next <= last && len(coming) < readAhead; next++ {
				arrival, sequence := make(chan segment, 1), next
				coming = append(coming, arrival)
				go func() { arrival <- d.read(sequence, whole) }()
			}
			if !yield(<-coming[0]) {
				return
			}
		}
	}
}

// Prune deletes what no time from since on needs, and returns the last segment that it found.
// It also keeps the times of so many of the last segments, since clocks that jump ahead make all times seem old.
func (d Dir) Prune(ctx context.Context, since int64, segments uint64) (last uint64, _ error) {
	first, last, err := d.extent()
	if err != nil || last <= first+segments {
		return last, err
	}
	kept := d.read(last-segments, false)
	if kept.err != nil {
		return last, kept.err
	}
	return last, d.prune(ctx, first, kept.Sequence, min(since, kept.Point.Began))
}

func (d Dir) prune(ctx context.Context, first, last uint64, since int64) error {
	w, err := d.windowAt(first, last, since)
	if errors.Is(err, errOutOfRange) {
		return nil
	} else if err != nil {
		return err
	}
	needed := w.before.Sequence
	for _, t := range w.before.Tracks {
		needed = min(needed, max(t.Run, t.Copy.After+1))
	}
	for dir := first / segmentsPerDir; dir <= needed/segmentsPerDir && err == nil; dir++ {
		path := d.folderPath(dir)
		err = removeSome(ctx, path, func(name string) bool { sequence, named := numberIn(name); return named && sequence < needed })
		if dir < needed/segmentsPerDir {
			_ = files.Remove(path) // it may hold files that are not ours
		}
	}
	if err != nil {
		return err
	}
	return removeSome(ctx, d.CopiesPath(), func(name string) bool {
		var group, after uint64
		_, err := fmt.Sscanf(name, "group-%d-after-%d.snapshot", &group, &after)
		return err == nil && after+1 < needed
	})
}

// RemovePartialCopies deletes those that a crash has left.
func (d Dir) RemovePartialCopies(ctx context.Context) error {
	return removeSome(ctx, d.CopiesPath(), func(name string) bool { return strings.HasSuffix(name, files.PartialSuffix) })
}

func removeSome(ctx context.Context, dir string, chosen func(name string) bool) error {
	names, err := files.List(dir)
	for _, name := range names {
		if err == nil && chosen(name) {
			err = errors.Join(ctx.Err(), files.Remove(files.Join(dir, name)))
		}
	}
	return err
}
