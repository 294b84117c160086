package sim

import (
	"cmp"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// TestADivergentReplicaIsRebuilt gives one or two replicas a past of their own, among other faults.
// Snapshots may spread that, even to a majority. Every replica must raise the alarm, and none may give
// up its data. An operator then keeps a right copy, and in the end all must have the right data.
func TestADivergentReplicaIsRebuilt(t *testing.T) {
	divergence := theme{name: "divergence", replicas: []int{5}, spares: []int{0}, always: []fault{
		(*faults).pause, (*faults).partition, (*faults).spoilLink, (*faults).moveLeader,
	}}
	run := func(seed int, trace io.Writer) error {
		c, f, clients := newSchedule(seed, trace, divergence)
		c.Run(3 * time.Second)
		g := f.anyGroup()
		voters := slices.Clone(f.Members(g).Voters)
		c.random.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
		for _, id := range voters[:1+seed%2] {
			c.nodes[id-1].Diverge(g)
		}
		f.begin()
		c.Run(c.about(5 * time.Second))
		f.end()
		c.settleDispute(g, c.appliedAnywhere)
		c.awaitRebuilding()
		c.judgeCopies(g)
		clients.Audit()
		return c.Err()
	}
	sweep(t, 500, 10, run)
	sweepUpgrades(t, 200, run)
}

// TestADisputeIsSettledAmongFaults gives the order while nodes crash and the network fails, and
// repeats it at random. Up to three copies are wrong, each in its own way, so there may be no majority.
// The lead must reach the named copy, whatever happens to it on the way.
func TestADisputeIsSettledAmongFaults(t *testing.T) {
	settling := theme{name: "settling", replicas: []int{5}, spares: []int{0}, always: []fault{
		(*faults).crash, (*faults).powerOff, (*faults).pause, (*faults).partition, (*faults).spoilLink, (*faults).moveLeader,
	}}
	run := func(seed int, trace io.Writer) error {
		c, f, clients := newSchedule(seed, trace, settling)
		c.Run(3 * time.Second)
		g := f.anyGroup()
		voters := slices.Clone(f.Members(g).Voters)
		c.random.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
		for _, id := range voters[:1+seed%3] {
			c.nodes[id-1].Diverge(g)
		}
		c.Run(3 * time.Second)
		f.begin()
		for range 10 {
			c.Run(c.about(500 * time.Millisecond))
			if right := c.nodes[voters[3+c.random.IntN(2)]-1]; c.isRightAndCurrent(right, g, c.reportedCommit(g)) {
				_, _ = cmp.Or(c.Leader(g), right).Order(g, right.ID, 1) // it may be refused, as when it has been given before
			}
		}
		f.end()
		c.Run(5 * time.Second)
		if slices.ContainsFunc(c.nodes, func(n *Node) bool { s, _ := n.Status(g); return s.Dispute != nil && s.Dispute.Number == 1 }) {
			c.settleDispute(g, c.reportedCommit)
		}
		c.expectRightCopies(g)
		clients.Audit()
		return c.Err()
	}
	sweep(t, 700, 20, run)
	sweepUpgrades(t, 400, run)
}

func (c *Cluster) expectRightCopies(g cluster.GroupID) {
	c.awaitRebuilding()
	c.judgeCopies(g)
}

func (c *Cluster) awaitRebuilding() {
	c.ExpectRecovery(SettleWithin)
	c.Run(5 * time.Second)
}

func (c *Cluster) judgeCopies(g cluster.GroupID) {
	for _, n := range c.nodes {
		if !c.Members(g).Has(n.ID) {
			continue
		}
		if status, _ := n.Status(g); n.Diverged(g) {
			c.Failf("group %d: %s still has wrong data", g, n.Name)
		} else if status.Dispute != nil || len(status.Unchecked) > 0 {
			c.Failf("group %d: %s has the right data, and still raises an alarm: %+v", g, n.Name, status)
		}
	}
}

func (c *Cluster) appliedAnywhere(g cluster.GroupID) uint64 { return c.records.of(g).lastApplied() }

// reportedCommit is all that an operator can know. It may be less, if reboots have stopped the group.
func (c *Cluster) reportedCommit(g cluster.GroupID) (commit uint64) {
	for _, n := range c.nodes {
		status, _ := n.Status(g)
		commit = max(commit, status.Commit)
	}
	return commit
}

func (c *Cluster) isRightAndCurrent(n *Node, g cluster.GroupID, committed uint64) bool {
	status, running := n.Status(g)
	return running && !n.Diverged(g) && status.Applied >= committed
}

// settleDispute plays an operator who knows which copies are right. Like the keep command, it
// names only one that has every committed entry.
func (c *Cluster) settleDispute(g cluster.GroupID, commit func(cluster.GroupID) uint64) {
	wrong := func(n *Node) bool { return n.Diverged(g) }
	aware := func(n *Node) bool { status, _ := n.Status(g); return status.Dispute != nil }
	unaware := func(n *Node) bool { return c.Members(g).Has(n.ID) && !aware(n) }
	c.RunUntil(SettleWithin, func() bool { return !slices.ContainsFunc(c.nodes, unaware) })
	if i := slices.IndexFunc(c.nodes, unaware); i >= 0 {
		// A snapshot may have replaced the wrong copy before it was ever compared.
		if slices.ContainsFunc(c.nodes, wrong) || slices.ContainsFunc(c.nodes, aware) {
			c.Failf("group %d: its copies have differed, and %s raises no alarm", g, c.nodes[i].Name)
		}
		return
	}
	for _, n := range c.nodes {
		if n.unupgraded { // keep refuses until this is done
			n.Crash()
			n.Start()
			c.Run(time.Second)
		}
	}
	committed := commit(g)
	current := func(n *Node) bool { return c.Members(g).IsVoter(n.ID) && c.isRightAndCurrent(n, g, committed) }
	if !c.RunUntil(SettleWithin, func() bool { return slices.ContainsFunc(c.nodes, current) }) {
		c.Failf("group %d: no right copy has every committed entry\n%s", g, c.Describe(g))
		return
	}
	right := c.nodes[slices.IndexFunc(c.nodes, current)]
	err := right.Keep(g, right.ID, 1)
	for end := c.now + SettleWithin; err != nil && c.now < end && c.err == nil; err = right.Keep(g, right.ID, 1) {
		c.Run(200 * time.Millisecond) // the command, too, repeats an order that is refused
	}
	if err != nil {
		c.Failf("group %d: %v", g, err)
	}
}
