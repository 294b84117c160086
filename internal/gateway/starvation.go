package gateway

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tarrow/holdfast/internal/gateway/session"
)

const (
	// tickEvery is no round number, so that the ticks do not keep step with a scheduler's period.
	tickEvery = 137 * time.Millisecond
	// starvedFrom is the mean wait for a processor at which two waits begin to outlast session.AnswerWithin's slack.
	starvedFrom = 25 * time.Millisecond
)

// starvation measures how long the process waits for a processor. A starved one reads a command
// late and runs its timer late, and the client counts both, so it must give up on a request sooner.
type starvation struct {
	waits  [16]time.Duration // of the latest ticks; they belong to the caller of note
	ticks  int
	margin atomic.Int64
	wanted chan struct{}
}

// measure takes a round of ticks each time that it is wanted, so an idle node has none. It also calls onTick at each.
func (s *starvation) measure(ctx context.Context, onTick func()) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.wanted:
		}
		ticks := time.Tick(tickEvery)
		for range s.waits {
			select {
			case <-ctx.Done():
				return
			case due := <-ticks:
				s.note(time.Since(due))
				onTick()
			}
		}
	}
}

func (s *starvation) want() {
	select {
	case s.wanted <- struct{}{}:
	default:
	}
}

// note takes the time by which a tick was late. The longest wait is left out, since one
// pause says nothing of the next, and a shorter deadline would only put writes in doubt.
func (s *starvation) note(wait time.Duration) {
	s.waits[s.ticks%len(s.waits)] = wait
	s.ticks++
	sorted := s.waits
	slices.Sort(sorted[:])
	usual := sorted[:len(sorted)-1]
	var sum, margin time.Duration
	for _, wait := range usual {
		sum += wait
	}
	if sum/time.Duration(len(usual)) >= starvedFrom {
		margin = 2 * slices.Max(usual)
	}
	s.margin.Store(int64(margin))
}

// allowed is how long a request may take from being read.
func (s *starvation) allowed() time.Duration {
	return max(session.LeastAllowed, session.AnswerWithin-time.Duration(s.margin.Load()))
}
