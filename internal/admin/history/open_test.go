package history

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"testing"

	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/knownbug"
)

func TestARewindLacksNoWriteAfterAJumpThatTheFollowerDidNotSee(t *testing.T) {
	for name, c := range map[string]struct {
		jump, to  int64
		comesBack bool
	}{
		"it was under a second":          {900, 15_500, false},
		"it came first, and stands":      {20_000, 28_500, false},
		"it came first, and it recurred": {20_000, 33_500, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			s.redate = func(h *entry.Header) { h.UnixMilli += c.jump }
			s.run(30, ahead(c.jump))
			if c.comesBack {
				s.run(10, corrected(c.jump))
				s.run(4, ahead(c.jump))
			}
			var symptom error
			got, _, err := s.rewind(c.to)
			if last, _ := strconv.ParseInt(got, 10, 64); err == nil && last < c.to {
				symptom = knownbug.UpTo(c.jump, c.to-last, fmt.Errorf("a rewind to %d holds the writes up to %d", c.to, last))
			}
			knownbug.Expect(t, "H1154", symptom)
		})
	}
}

func TestAGroupThatHasSlotsLongBeforeItsFirstCopyLeavesNoHole(t *testing.T) {
	s := newSketch(2)
	s.log(0, 3500, releaseTo(2))
	s.Tracks[2] = &Track{Run: 4, Mark: 9}
	s.pointsAt(15_000, 16_000, 17_000)
	var symptom error
	if !slices.Equal(s.spans, []Span{{2010, 17_000}}) {
		if !slices.Equal(s.spans, []Span{{2010, 3499}, {16_010, 17_000}}) {
			t.Fatalf("the times are %v", s.spans)
		}
		symptom = errors.New("no time can be had from the release to the second point after the copy")
	}
	knownbug.Expect(t, "H1156", symptom)
}
