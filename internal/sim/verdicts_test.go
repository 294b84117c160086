package sim

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// TestRivalOrdersAmongFaults has operators name different copies at whichever node believes that it leads, and
// breaks most orders off by cutting, pausing or killing that node. Some disks are wiped, and members are added.
// Remember checks that a quorum had stored each verdict before anyone put it in force, and that no dispute gets two.
func TestRivalOrdersAmongFaults(t *testing.T) {
	rivalry := theme{name: "rivalry", replicas: []int{5}, spares: []int{0, 2}, always: []fault{
		(*faults).crash, (*faults).powerOff, (*faults).partition, (*faults).spoilLink, (*faults).moveLeader, (*faults).changeMembers,
	}}
	run := func(seed int, trace io.Writer) error {
		c, f, clients := newSchedule(seed, trace, rivalry)
		c.Run(3 * time.Second)
		g := f.anyGroup()
		voters := slices.Clone(f.Members(g).Voters)
		c.random.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
		wrong, right := c.Node(voters[0]), voters[1:]
		wrong.Diverge(g)
		c.Run(3 * time.Second)
		if seed%2 == 1 {
			f.soon(c.about(time.Second), func() { f.wipe(c.Node(pick(c.random, voters...))) })
		}
		f.begin()
		for range 8 {
			c.Run(c.about(500 * time.Millisecond))
			f.giveOrders(g, right)
		}
		f.end()
		c.Run(SettleWithin)
		if len(c.records.of(g).verdicts) == 0 {
			c.settleDispute(g, c.reportedCommit)
		}
		c.expectRightCopies(g)
		clients.Audit()
		return c.Err()
	}
	sweep(t, 300, 10, run)
	sweepUpgrades(t, 100, run)
}

// giveOrders asks each node that believes that it leads to keep one of the right copies, and may then strike it.
func (f *faults) giveOrders(g cluster.GroupID, right []cluster.NodeID) {
	interruptions := []fault{(*faults).isolate, (*faults).muffle, (*faults).deafen, (*faults).pause, (*faults).crash, (*faults).powerOff}
	for _, n := range f.nodes {
		named := f.Node(right[f.random.IntN(len(right))])
		if n.Leads(g) == 0 || !f.isRightAndCurrent(named, g, f.reportedCommit(g)) {
			continue
		}
		if done, err := n.Order(g, named.ID, 1); !done && err == nil && f.random.IntN(4) > 0 {
			f.Run(time.Duration(f.random.Int64N(int64(f.about(5*time.Millisecond)) + 1)))
			if n.process != nil && f.mayStrike(n) {
				interruptions[f.random.IntN(len(interruptions))](f, n)
			}
		}
	}
}
