package sim

import (
	"io"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// TestDamagedData damages replicas' data again and again, among other faults. No answer
// may be wrong, and in the end every replica must have the right data.
func TestDamagedData(t *testing.T) {
	damage := theme{name: "damaged data", replicas: []int{3, 5}, spares: []int{0, 1, 1, 2}, always: []fault{
		(*faults).damageData, (*faults).damageData, (*faults).damageData, (*faults).damageData,
		(*faults).crash, (*faults).powerOff, (*faults).pause, (*faults).spoilDisk,
		(*faults).partition, (*faults).spoilLink, (*faults).moveLeader, (*faults).changeMembers,
	}}
	run := func(seed int, trace io.Writer, m mode) error {
		c, f, clients := m.newSchedule(seed, trace, damage)
		f.fewestVoters = c.Config.Replicas
		clients.UseAllCommands()
		f.begin()
		c.Run(c.about(10 * time.Second))
		f.end()
		c.ExpectRecovery(SettleWithin)
		clients.Audit()
		return c.Err()
	}
	sweepModes(t, 3000, 20, 500, run)
	sweepUpgrades(t, 1000, inTurns(run))
}

// damageData leaves a majority of the voters with their data. One of those has each
// write, even after the others have trimmed it from their logs.
func (f *faults) damageData(victim *Node) {
	g, others := f.anyGroup(), 0
	for _, n := range f.nodes {
		if n != victim && mayLackData(n, g) {
			others++
		}
	}
	if others < (len(f.Members(g).Voters)-1)/2 {
		victim.DamageData(g)
	}
}

// mayLackData counts damage that is still queued, and data that a crash would lose again.
func mayLackData(n *Node, g cluster.GroupID) bool {
	s := n.image.groups.of(g)
	return s.data.lost || s.data.applied.Index < s.prev.Index || n.Running() && n.process.machine(g).damageDue
}
