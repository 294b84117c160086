package proxy

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"time"
)

// Condition is what happens to the packets on one direction of a link. The zero
// value does nothing. Shares run from 0 to 1.
type Condition struct {
	Delay     time.Duration `json:"delay,omitempty" help:"Hold every packet this long."`
	Jitter    time.Duration `json:"jitter,omitempty" help:"Hold each packet up to this much longer, which also reorders."`
	Drop      float64       `json:"drop,omitempty" help:"Lose this share of packets, from 0 to 1."`
	Burst     float64       `json:"burst,omitempty" help:"Lose them in runs of this mean length."`
	Over      int           `json:"over,omitempty" help:"Harm only packets of more than this many bytes."`
	Duplicate float64       `json:"duplicate,omitempty" help:"Send this share of packets twice."`
	Reorder   float64       `json:"reorder,omitempty" help:"Hold this share of packets for 10 ms, so that others pass them."`
	Block     bool          `json:"block,omitempty" help:"Lose every packet."`
	Mbits     float64       `json:"mbits,omitempty" help:"Cap each link at this many Mbit/s, behind a 100 ms buffer."`
	Flap      time.Duration `json:"flap,omitempty" help:"Turn the fault off and on, for this long each."`
}

const (
	reorderHold = 10 * time.Millisecond
	capBuffer   = 100 * time.Millisecond
)

// Check reports whether c makes sense.
func (c Condition) Check() error {
	if min(c.Drop, c.Duplicate, c.Reorder) < 0 || max(c.Drop, c.Duplicate, c.Reorder) > 1 {
		return errors.New("drop, duplicate and reorder are shares; give each from 0 to 1")
	}
	if min(c.Delay, c.Jitter, c.Flap) < 0 || min(c.Burst, c.Mbits) < 0 {
		return errors.New("delay, jitter, flap, burst and mbits cannot be negative")
	}
	return nil
}

// String lists the settings that are not zero.
func (c Condition) String() string {
	var settings []string
	for field, value := range reflect.ValueOf(c).Fields() {
		if !value.IsZero() {
			settings = append(settings, fmt.Sprintf("%s=%v", strings.ToLower(field.Name), value))
		}
	}
	return strings.Join(settings, " ")
}

// stage is one condition at work on one direction of one link.
type stage struct {
	*rule
	inBurst   bool
	busyUntil time.Duration // when the capped link will have sent what it holds
}

// fate is what the stages of a link have decided for a packet so far.
type fate struct {
	due        time.Duration
	lost       bool
	duplicated bool
}

func (s *stage) judge(f *fate, now time.Duration, size int, random *rand.Rand) {
	resting := s.Flap > 0 && (now-s.since)/s.Flap%2 == 1
	if resting || size <= s.Over {
		return
	}
	if s.Block || s.drops(random) || s.overflows(f, size) {
		f.lost = true
		return
	}
	f.due += s.Delay
	if s.Jitter > 0 {
		f.due += time.Duration(random.Int64N(int64(s.Jitter)))
	}
	if s.Reorder > 0 && random.Float64() < s.Reorder {
		f.due += reorderHold
	}
	if s.Duplicate > 0 && random.Float64() < s.Duplicate {
		f.duplicated = true
	}
}

// drops is Gilbert's two-state model: a burst ends with chance 1/Burst, and
// starts just often enough to lose the share Drop in the long run.
func (s *stage) drops(random *rand.Rand) bool {
	switch {
	case s.Drop == 0:
		return false
	case s.Burst <= 1 || s.Drop == 1:
		return random.Float64() < s.Drop
	case s.inBurst:
		s.inBurst = random.Float64() >= 1/s.Burst
	default:
		s.inBurst = random.Float64() < s.Drop/(1-s.Drop)/s.Burst
	}
	return s.inBurst
}

// overflows queues the packet behind the bandwidth cap, if there is room.
func (s *stage) overflows(f *fate, size int) bool {
	if s.Mbits == 0 {
		return false
	}
	if s.busyUntil-f.due > capBuffer {
		return true
	}
	s.busyUntil = max(s.busyUntil, f.due) + time.Duration(float64(size)*8*1000/s.Mbits)
	f.due = s.busyUntil
	return false
}
