package sim

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// Simulated work takes no time, so this shows the pace of catching up, and not what it spares the clients.
func TestCatchingUpOnBusyHostsIsPacedByTheWrites(t *testing.T) {
	const absence = 2 * time.Second
	for name, want := range map[string]struct {
		busy, needed, unloaded bool
		least, most            time.Duration
	}{
		"idle hosts":        {most: absence / 2},
		"busy hosts":        {busy: true, least: absence / 2, most: 2*absence + time.Second},
		"a needed follower": {busy: true, needed: true, most: absence / 2},
		"no writes":         {busy: true, unloaded: true, most: absence / 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := New(Options{Seed: 1, Groups: 2, ArchiveBytes: 1 << 30, Grain: time.Millisecond})
			c.ExpectRecovery(SettleWithin)
			c.SetLinks(func(_, _ cluster.NodeID) Link { return Link{Delay: 10 * time.Millisecond} })
			late := c.Node(5)
			late.Crash()
			load := c.startWriters(400, 10000)
			if want.busy {
				for id := range cluster.NodeID(4) {
					reportLongTurns(c.Node(id + 1))
				}
			}
			c.Run(absence)
			load.stopped = want.unloaded
			if late.Start(); want.needed {
				c.Node(3).Crash()
				c.Node(4).Crash()
			}
			caughtUp := func() bool {
				lacks := 0
				for g := range c.groups {
					lacks += int(c.records.of(g).lastApplied()) - int(late.image.groups.of(g).last().Index)
				}
				return lacks <= 20
			}
			began := c.now
			if done, took := c.RunUntil(want.most, caughtUp), c.now-began; !done || took < want.least {
				t.Errorf("after %v, caught up is %v; want that between %v and %v; error: %v", took, done, want.least, want.most, c.Err())
			}
			t.Log(c.now - began)
		})
	}
}
