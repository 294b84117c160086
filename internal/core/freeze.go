package core

import (
	"slices"
	"time"
)

// Suspended reports how long the machine was suspended before this turn.
func (c *Core) Suspended(span time.Duration) { c.freeze.Suspended(span) }

// Frozen says what shows that the whole machine has stood still, or is empty. Ask once the turn's packets have been received.
// After a freeze no turn may be flushed. Call Halt, and start the node again without its seal once Disk.Idle is true.
func (c *Core) Frozen() (evidence string) { return c.freeze.Evidence() }

// noteWallGain takes what the wall clock has gained on the monotonic clock since the last turn.
func (c *Core) noteWallGain(gain time.Duration) {
	if c.freeze.WallGained(gain) {
		for _, g := range c.Replicas.held {
			g.WallLeapt()
		}
	}
}

func (c *Core) settleLeap() {
	if !slices.ContainsFunc(c.Replicas.held, func(g *group) bool { return g.Guard.Leader() == 0 }) && c.freeze.AllLed() {
		for _, g := range c.Replicas.held {
			g.LeapSettled()
		}
	}
}

// Halt makes the last writes of a core that was frozen. Call it once.
func (c *Core) Halt() {
	for _, g := range c.Replicas.held {
		g.AbandonOwnEntries(c.freeze.Restored())
	}
	c.Disk.save()
}

// Idle reports whether all that was given to World.Save is durable.
func (d *Disk) Idle() bool { return len(d.unsynced) == 0 }
