package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/knownbug"
)

// failuresOfAMove sends every node requests all through a move, and so just as their slot is released.
func failuresOfAMove(t *testing.T, oneWay time.Duration) (failed []string) {
	m := newCalmMove(t, Link{Delay: oneWay})
	m.Leader(0).Ask("FLUSHALL") // so that the move is soon at its end
	m.Run(SettleWithin)
	var calls []*Call
	for m.begin(); m.Err() == nil && m.Now() < 2*time.Minute && !m.AreOver(); m.Run(100 * time.Millisecond) {
		for _, n := range m.nodes {
			calls = append(calls, n.Submit("INCR", m.key), n.Submit("GET", m.key), n.Submit("SET", m.key+"life", "v", "EX", "60"))
		}
	}
	if m.Run(AnswerWithin); m.Adopted != 1 {
		t.Fatal("the slots did not move")
	}
	for _, c := range calls {
		if !c.Served() {
			failed = append(failed, fmt.Sprintf("%s %.9s", c.Node.Name, c.Reply))
		}
	}
	return failed
}

func TestTheEndOfAMoveOnSlowLinksFailsNoWrite(t *testing.T) {
	t.Parallel()
	if failed := failuresOfAMove(t, 230*time.Millisecond); failed != nil {
		t.Error("these requests failed:", failed)
	}
}

func TestTheEndOfAMoveOnTheSlowestLinksFailsNoWrite(t *testing.T) {
	t.Parallel()
	const ceiling = 50
	var symptom error
	if failed := failuresOfAMove(t, 290*time.Millisecond); len(failed) > ceiling {
		t.Fatal("these requests failed:", failed)
	} else if failed != nil {
		symptom = fmt.Errorf("these requests failed: %v", failed)
	}
	knownbug.Expect(t, "N235", symptom)
}
