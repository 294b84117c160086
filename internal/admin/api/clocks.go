package api

import (
	"fmt"
	"time"
)

// ClockLimit is far more than NTP leaves, and more than any link's delay explains.
const ClockLimit = 2 * time.Second

// AcceptClock has the node that is asked take its wall clock for right. It is about no group.
const AcceptClock Action = "accept-clock"

// DescribeJump says what follows from a group's ClockJump, and the way on. It is empty if the jump is too small to matter.
func (g Group) DescribeJump() string {
	if g.ClockJump.Abs() <= ClockLimit {
		return ""
	}
	direction := "ahead"
	if g.ClockJump < 0 {
		direction = "back"
	}
	return fmt.Sprintf("most of its wall clocks have jumped %s %s, so absolute deadlines may come that much late; "+
		"if the clocks are wrong, mend them; if they are right, run holdfast accept-clocks", g.ClockJump.Abs().Round(time.Second), direction)
}
