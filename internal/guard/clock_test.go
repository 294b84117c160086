package guard

import (
	"testing"
	"time"
)

// The monotonic clock has missed a minute, so it cannot say how old the last heartbeats are.
func TestANodeThatHasThawedDatesNothingUntilItHearsTheTimeAgain(t *testing.T) {
	g := pollingFollower()
	n, voters := g.node, g.others[:4]
	n.MayFreeze = true
	n.Advance(n.now, time.Unix(1e9, 0))
	tellTime(g, 0, voters...)
	if _, _, known := g.Clock.Date(); !known {
		t.Fatal("it does not know the time that every voter has told")
	}

	n.Advance(n.now+time.Millisecond, n.Wall().Add(time.Minute))
	if unixMilli, uncertainty, known := g.Clock.Date(); known {
		t.Fatalf("it is sure of a date that is %d ms old", n.Wall().UnixMilli()-unixMilli-uncertainty)
	}
	tellTime(g, 0, voters...)
	if _, _, known := g.Clock.Date(); !known {
		t.Error("it does not know the time that every voter has told since")
	}
}
