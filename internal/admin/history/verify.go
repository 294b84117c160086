package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/tarrow/holdfast/internal/admin/files"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/storage"
)

// Survey is what a history holds.
type Survey struct {
	// Spans are the times that can be had, in order.
	Spans []Span
	// Damage has an error for each file that is missing or cannot be read.
	Damage   []error
	Segments int

	dir         Dir
	first, last uint64
	passages    []passage
	known       damage // a file that is taken to be damaged
	copies      map[string]error
	isWhole     func(path string, group int) error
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
func (d Dir) Verify(ctx context.Context) (*Survey, error) {
	first, last, err := d.extent()
	if err != nil {
		return nil, err
	}
	s := &Survey{dir: d, first: first, last: last, passages: d.passages(first, last)}
	s.isWhole = func(path string, group int) error { return checkCopy(ctx, path, group) }
	s.read(ctx, first, last)
	if now, _, err := d.extent(); err == nil && now > first && len(s.Damage) > 0 && ctx.Err() == nil { // the follower has pruned it meanwhile
		return d.Verify(ctx)
	}
	return s, ctx.Err()
}

// find has the judge read the segments about a time, as verify would. It also returns the segment that is nearest to the time.
func (s *Survey) find(ctx context.Context, unixMilli int64) (_ finding, near uint64, refusal error) {
	i := slices.IndexFunc(s.passages, func(p passage) bool { return p.To >= unixMilli })
	if i < 0 {
		return finding{}, s.last, errOutOfRange
	}
	p := s.passages[i]
	if near, refusal = max(p.first, s.dir.pointAt(p, unixMilli-maxLateMilli)), errOutOfRange; i > 0 {
		refusal = errClocks
	}
	if !p.has(unixMilli) {
		return finding{}, near, refusal
	}
	start := s.first // a judge that has seen as many points finds what one that has seen them all does
	if points := s.dir.pointsUpTo(near, s.first, pointsJudged+1); len(points) > pointsJudged {
		start = points[0].Sequence
	} else if len(points) > 0 {
		start = max(start, points[0].Point.Previous)
	}
	var j judge
	var damaged error
	for segment := range s.dir.segments(ctx, start, p.last, true) {
		if segment.err != nil {
			damaged, j = segment.err, judge{}
			continue
		}
		for _, f := range j.see(&segment.Header, segment.tails) {
			switch {
			case segment.Sequence < p.first || !f.has(unixMilli):
			case f.refusal != nil:
				refusal = f.refusal
			case f.firstSegment(f.groups) < s.first:
				return finding{}, near, errOutOfRange
			default:
				f.isDoubted = unixMilli <= p.doubtedUntil
				return f, near, nil
			}
		}
		if n := len(j.points) - 2; n >= 0 && j.points[n].Sequence >= p.first && j.points[n].Point.Began > unixMilli+maxLateMilli {
			break
		}
	}
	return finding{}, near, cmp.Or(ctx.Err(), damaged, refusal)
}

// near surveys ever more segments about one, until it has the nearest times that can be had on each side of a time. It reads no copy.
func (s *Survey) near(ctx context.Context, sequence uint64, unixMilli int64) error {
	names, err := files.List(s.dir.CopiesPath())
	s.isWhole = func(path string, _ int) error {
		if path == s.known.path {
			return s.known.cause
		} else if !slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(path, name) }) {
			return fs.ErrNotExist
		}
		return nil
	}
	for reach := uint64(readAhead); err == nil; reach, err = 4*reach, ctx.Err() {
		low, high := max(s.first, sequence-min(sequence, reach)), min(s.last, sequence+reach)
		s.read(ctx, low, high)
		earlier := len(slices.DeleteFunc(slices.Clone(s.Spans), func(span Span) bool { return span.From > unixMilli }))
		if (earlier > 0 || low == s.first) && (earlier < len(s.Spans) || high == s.last) {
			s.Spans = s.Spans[max(0, earlier-1):min(earlier+1, len(s.Spans))]
			break
		}
	}
	return err
}

// read surveys a range of segments.
func (s *Survey) read(ctx context.Context, low, high uint64) {
	s.Spans, s.Damage, s.Segments, s.copies = nil, nil, 0, map[string]error{}
	var j judge
	var lastBad uint64
	var tooNew error
	for segment := range s.dir.segments(ctx, max(low, 1), high, true) {
		if s.Segments++; segment.err != nil {
			s.Damage, lastBad, j = append(s.Damage, segment.err), segment.Sequence, judge{}
			continue
		}
		for _, f := range j.see(&segment.Header, segment.tails) {
			if errors.Is(f.refusal, level.ErrNotUnderstood) {
				tooNew = damage{s.dir.SegmentPath(segment.Sequence), f.refusal}
			} else if f.refusal == nil && s.hasFiles(f) && f.firstSegment(f.groups) > lastBad {
				s.add(f)
			}
		}
	}
	if tooNew != nil {
		s.Damage = append(s.Damage, tooNew)
	}
}

func (s *Survey) hasFiles(f finding) bool {
	first := f.firstSegment(f.groups)
	has := first >= s.first && (s.known.path < s.dir.SegmentPath(first) || s.known.path > s.dir.SegmentPath(f.ceiling.Sequence))
	for _, group := range f.groups {
		if c := f.before.Tracks[group].Copy; c.After+1 >= s.first && !s.hasCopy(s.dir.CopyPath(group, c), group) {
			has = false
		}
	}
	return has
}

// add lists those of a finding's times that are taken from its stretch.
func (s *Survey) add(f finding) {
	i := slices.IndexFunc(s.passages, func(p passage) bool { return p.first <= f.ceiling.Sequence && f.ceiling.Sequence <= p.last })
	if i < 0 {
		return
	}
	span, n := Span{max(f.From, s.passages[i].From), min(f.To, s.passages[i].To)}, len(s.Spans)-1
	switch {
	case span.From > span.To:
	case n >= 0 && span.From <= s.Spans[n].To+1:
		s.Spans[n].To = span.To
	default:
		s.Spans = append(s.Spans, span)
	}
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
