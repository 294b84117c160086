package sim

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/heal"
	"github.com/tarrow/holdfast/internal/replica"
)

// TestHealingUnderEveryFault kills a voter, and begins to strike everything else just as healing is due. Other
// nodes stay away for long enough to be replaced too, and the dead one may return with an old or empty disk.
func TestHealingUnderEveryFault(t *testing.T) {
	sweep(t, 400, 8, func(seed int, trace io.Writer) error {
		options := Options{Seed: uint64(seed), Replicas: 3 + 2*(seed%2), Groups: 1 + seed/2%3, Catalog: true, Zones: 3, Spares: 6, TailBytes: seed / 6 % 2, ReplaceAfter: 3 * time.Second}
		options.Nodes = options.Replicas + seed/12%2*4
		c, f, clients := startSchedule(options, whileHealing, trace)
		c.ExpectRecovery(SettleWithin)
		f.followHealing()
		dead := pick(c.random, voters(c, 0)...)
		dead.Crash()
		f.absent = append(f.absent, dead)
		c.Run(3*time.Second + c.upTo(3*time.Second))
		f.begin()
		c.Run(c.upTo(4 * time.Second))
		if c.chance(0.5) {
			f.repair(dead)
			pick(c.random, f.crash, f.powerOff, f.wipe, f.loseData)(dead)
		}
		c.Run(6 * time.Second)
		f.end()

		for g := range c.groups {
			if !c.RunUntil(2*SettleWithin, func() bool { return len(c.Members(g).All()) == c.Config.FullSize(g) }) {
				c.Failf("healing was left half done in group %d: %+v\n%s", g, c.Repairs(), c.Describe(g))
			}
		}
		c.ExpectRecovery(SettleWithin)
		clients.Audit()
		for _, e := range c.Events {
			if state := heal.State(e.Reason); state == heal.Removing || state == heal.Returned || state == heal.SpareDied {
				reached.add("steps of healing: "+e.Reason, 1)
			}
		}
		return c.Err()
	})
}

var whileHealing = theme{name: "healing", main: []fault{(*faults).crash, (*faults).powerOff, (*faults).loseData, (*faults).goAway}, related: trustFaults, variety: 6}

// followHealing keeps operators away, so that every change of members is healing's. It checks that no zone gains or
// loses a vote, and counts the lists that healing may propose next in the budget of lost disks.
func (f *faults) followHealing() {
	f.working = maxOperators
	for g := range f.groups {
		members, founders := f.Members(g), f.records.of(g).lists[0].Voters
		if len(members.Voters) < len(founders) || !slices.Equal(f.zonesOf(members.Voters[:len(founders)]), f.zonesOf(founders)) {
			f.Failf("group %d has moved a vote between zones, or lost one: %+v", g, members)
		}
		f.proposals = slices.DeleteFunc(f.proposals, func(p proposal) bool { return p.group == g })
		for _, s := range members.StandIns {
			promoted := withChange(members, replica.Change{Kind: replica.Promote, Node: s.Node})
			for _, next := range []cluster.Members{promoted, withChange(promoted, replica.Change{Kind: replica.Remove, Node: s.For})} {
				f.proposals = append(f.proposals, proposal{g, f.records.of(g).term, next})
			}
		}
	}
	f.After(20*time.Millisecond, f.followHealing)
}

func (f *faults) zonesOf(ids []cluster.NodeID) (zones []string) {
	for _, id := range ids {
		zones = append(zones, f.Config.Nodes[id-1].Zone)
	}
	slices.Sort(zones)
	return zones
}
