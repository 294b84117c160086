package history

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/tarrow/holdfast/internal/admin/files"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/storage"
)

// Span is a range of times that can be had, in Unix milliseconds.
type Span struct{ From, To int64 }

// Survey is what a history holds.
type Survey struct {
	Spans []Span
	// Damage has an error for each file that is missing or cannot be read.
	Damage []error

	first    uint64
	copies   map[string]error
	reaches  int64     // when the last point began
	lastBad  uint64    // the latest segment that is damaged
	points   []*Header // the last three, if they follow each other
	extends  bool      // the last window was sound
	isWhole  func(path string, group int) error
	Segments int
}

// Times says which can be had.
func (s *Survey) Times() string {
	var spans []string
	for _, span := range s.Spans {
		spans = append(spans, fmt.Sprintf("from %s to %s", FormatTime(span.From), FormatTime(span.To)))
	}
	if len(spans) == 0 {
		return "no time can be had"
	}
	return "any time " + strings.Join(spans, ", or ") + " can be had"
}

// Verify reads every file that some time needs, and checks it against its checksums.
func (d Dir) Verify(ctx context.Context) (*Survey, error) { return d.survey(ctx, true, damage{}) }

// survey reads everything, or else only the headers. It takes one file to be damaged.
func (d Dir) survey(ctx context.Context, whole bool, known damage) (*Survey, error) {
	first, last, err := d.extent()
	names, unlisted := files.List(d.CopiesPath())
	if err = errors.Join(err, unlisted); err != nil {
		return nil, err
	}
	s := &Survey{first: first, copies: map[string]error{}}
	s.isWhole = func(path string, group int) error {
		switch {
		case path == known.path:
			return known.cause
		case whole:
			return checkCopy(ctx, path, group)
		case !slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(path, name) }):
			return fs.ErrNotExist
		}
		return nil
	}
	for segment := range d.segments(ctx, max(first, 1), last, whole) {
		if s.Segments++; d.SegmentPath(segment.Sequence) == known.path {
			segment.err = known
		}
		if segment.err != nil {
			s.Damage, s.lastBad, s.points, s.extends = append(s.Damage, segment.err), segment.Sequence, nil, false
		} else if segment.isPoint() {
			s.reaches = segment.Point.Began
			s.addPoint(d, &segment.Header)
		}
	}
	if now, _, err := d.extent(); err == nil && now > first && len(s.Damage) > 0 { // the follower has pruned it meanwhile
		return d.survey(ctx, whole, known)
	}
	for i := range s.Spans { // later times were those of clocks that were ahead
		s.Spans[i].To = min(s.Spans[i].To, s.reaches)
	}
	s.Spans = slices.DeleteFunc(s.Spans, func(span Span) bool { return span.From > span.To }) // the bounds of two points may overlap
	return s, ctx.Err()
}

func (s *Survey) addPoint(d Dir, point *Header) {
	if s.points = append(s.points, point); len(s.points) < 3 {
		return
	}
	w := window{s.points[0], s.points[1], s.points[2]}
	s.points = s.points[1:]
	groups, err := w.groups()
	sound := err == nil && w.firstSegment(groups) >= s.first
	for i := 0; err == nil && i < len(groups); i++ {
		if c := w.before.Tracks[groups[i]].Copy; c.After+1 >= s.first && !s.hasCopy(d.CopyPath(groups[i], c), groups[i]) {
			sound = false
		}
	}
	span := Span{min(w.floor.Point.Ended, w.ceiling.Point.Ended), w.ceiling.Point.Began}
	if sound = sound && w.firstSegment(groups) > s.lastBad; sound && s.extends {
		s.Spans[len(s.Spans)-1].To = span.To
	} else if sound {
		s.Spans = append(s.Spans, span)
	}
	s.extends = sound
}

func (s *Survey) hasCopy(path string, group int) bool {
	err, checked := s.copies[path]
	if !checked {
		if err = s.isWhole(path, group); err != nil {
			s.Damage = append(s.Damage, damage{path, err})
		}
		s.copies[path] = err
	}
	return err == nil
}

func checkCopy(ctx context.Context, path string, group int) error {
	file, err := files.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = storage.CheckSnapshot(untilDone{ctx, file}, cluster.GroupID(group))
	return err
}
