package sim

import (
	"io"
	"testing"
	"time"
)

// These are the acts of TestSchedules, on clusters with several users. The clients whose answers are checked
// share their gates with bursts of heavy writes, so they too wait there.
func TestUsersShareAClusterThroughFaults(t *testing.T) {
	sweep(t, 120, 6, func(seed int, trace io.Writer) error {
		o, theme := drawSchedule(seed, anything, anything, changingMembers)
		o.Users, o.LeaseReads = NewUsers("other"), false
		c, faults, clients := startSchedule(o, theme, trace)
		var burst func()
		burst = func() {
			n, user, args := pick(c.random, c.nodes...), pick(c.random, "", "other"), []string{"MSET"}
			for range 64 {
				args = append(args, "{burst}k", "")
			}
			for range 40 {
				n.SubmitAs(user, args...)
			}
			if !clients.stopped {
				c.After(c.about(3*time.Second), burst)
			}
		}
		clients.SlotsMove = true // which rules out the clients that count a group's keys
		c.After(time.Second, burst)
		playSchedule(c, faults, clients)
		return c.Err()
	})
}
