package sim

import (
	"io"
	"testing"
)

func TestCombinedCommandsAnswerRightlyUnderFaults(t *testing.T) {
	sweep(t, 60, 4, func(seed int, trace io.Writer) error {
		c, faults, clients := mode{}.newSchedule(seed, trace, anything, lostState)
		clients.Combines = true
		clients.UseAllCommands()
		c.ExpectRecovery(SettleWithin)
		spareNothing(c, faults)
		faults.end()
		c.ExpectRecovery(SettleWithin)
		clients.Audit()
		return c.Err()
	})
}
