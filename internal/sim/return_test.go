package sim

import (
	"testing"
	"time"
)

// A leader that has just started does not know how much an absent member held. That member's own
// commit index is a little behind its log, and so behind the beginning of the archive. The archive
// must also have been completed in the five seconds between the load and the restart.
func TestTheArchiveServesAMemberThatWasAwayWhileAllRestarted(t *testing.T) {
	for _, restart := range []bool{false, true} {
		for seed := range uint64(4) {
			c := New(Options{Seed: seed, Groups: 1, TailBytes: 1, ArchiveBytes: 1 << 30, Grain: time.Millisecond})
			c.ExpectRecovery(SettleWithin)
			load := c.startWriters(200, 1000)
			c.Run(time.Second)
			away := c.nodes[int(c.Leader(0).ID)%len(c.nodes)]
			away.Crash()
			c.Run(5 * time.Second)
			load.stopped = true
			c.Run(5 * time.Second)
			for _, n := range c.nodes {
				if restart && n != away {
					n.Crash()
					n.Start()
				}
			}
			c.Run(5 * time.Second)
			away.Start()
			c.Run(5 * time.Second)
			lacks := c.records[0].lastApplied() - away.image.groups[0].last().Index
			if c.Err() != nil || lacks > 0 || len(c.snapshots) > 0 {
				t.Errorf("seed %d, restart %v: it lacks %d entries after %d snapshots; error: %v", seed, restart, lacks, len(c.snapshots), c.Err())
			}
		}
	}
}

// The disk has room to spare, but each sync takes so long that every acknowledgement is late.
func TestAFollowerWithSlowSyncsCatchesUp(t *testing.T) {
	const perSecond = 300
	for _, absence := range []time.Duration{0, 4 * time.Second} {
		c := New(Options{Seed: 1, Groups: 1, TailBytes: 64 << 10, ArchiveBytes: 1 << 30, Grain: time.Millisecond})
		c.ExpectRecovery(SettleWithin)
		slow, disk := c.nodes[int(c.Leader(0).ID)%len(c.nodes)], HealthyDisk
		disk.Sync = 250 * time.Millisecond
		slow.SetDisk(disk)
		c.startWriters(perSecond, 1500)
		if c.Run(3 * time.Second); absence > 0 {
			slow.Crash()
			c.Run(absence)
			slow.Start()
		}
		c.Run(20 * time.Second)
		if lacks := int(c.records[0].lastApplied()) - int(slow.image.groups[0].last().Index); c.Err() != nil || lacks > perSecond {
			t.Errorf("20 s after an absence of %v the follower lacks %d entries; error: %v", absence, lacks, c.Err())
		}
	}
}
