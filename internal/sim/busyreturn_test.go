package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/knownbug"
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

// Clients that come back to a node then add their connections and reads to the work of catching up. The time that this
// costs them shows only on real processors, in the lab's full-rate-return.
func TestAReturningNodeLeavesItsClientsToOthersUntilItHasCaughtUp(t *testing.T) {
	const perSecond = 400
	c := New(Options{Seed: 1, Nodes: 6, Zones: 3, Groups: 2, ArchiveBytes: 1 << 30, Grain: time.Millisecond})
	c.ExpectRecovery(SettleWithin)
	c.SetLinks(func(_, _ cluster.NodeID) Link { return Link{Delay: 10 * time.Millisecond} })
	late := c.Node(5)
	late.Crash()
	c.startWriters(perSecond, 10000)
	for _, n := range c.nodes {
		if n != late {
			reportLongTurns(n)
		}
	}
	c.Run(4 * time.Second)
	late.Start()
	if c.Run(1500 * time.Millisecond); c.Err() != nil {
		t.Fatal(c.Err())
	}
	lacks := 0
	for g := range c.groups {
		lacks += int(c.records.of(g).lastApplied()) - int(late.image.groups.of(g).last().Index)
	}
	if lacks < perSecond/4 {
		t.Fatalf("it lacks only %d entries, so nothing is staged", lacks)
	}
	var symptom error
	late.Do(func(h *core.Core) {
		_, down := h.Directory.Snapshot()
		if sick, _ := h.SickNodes(); !down[late.ID] && !sick[late.ID] {
			symptom = fmt.Errorf("%s lacks %d entries, and its slot map invites clients", late.Name, lacks)
		}
	})
	knownbug.Expect(t, "H821", symptom)
}
