package sim

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/replica"
)

// TestFormerMembersAreRolledBackWhileAMachineIsDead replaces voters while a minority sleeps. Then the power fails, every
// former member and a minority of the present ones return from before the changes, and one machine, or every new
// member, stays down. No write may be lost, and the group must recover once all are back.
func TestFormerMembersAreRolledBackWhileAMachineIsDead(t *testing.T) {
	sweep(t, 1000, 20, func(seed int, trace io.Writer) error {
		c := New(Options{Seed: uint64(seed), Replicas: 3 + 2*(seed%2), Spares: 1 + seed/2%4, Trace: trace})
		c.ExpectRecovery(SettleWithin)
		c.Run(time.Second)
		mayLose := minority(c.Config.Replicas)
		sleepers := shuffled(c, voters(c, 0)[1:])[:pick(c.random, mayLose, mayLose, mayLose-1)]
		for _, n := range sleepers {
			n.Crash()
		}
		founders, images := voters(c, 0), map[*Node]Image{}
		for _, n := range founders {
			images[n] = n.Image()
		}
		for _, spare := range c.nodes[len(founders):] {
			replaceAnyVoter(c, spare)
		}
		c.ExpectServed(0, c.Probe(0, c.nodes[:1]))

		for _, n := range shuffled(c, c.nodes) {
			n.PowerOff()
			if isMember := c.Members(0).Has(n.ID); slices.Contains(founders, n) && !slices.Contains(sleepers, n) && (!isMember || mayLose > 0) {
				if n.RollBack(images[n]); isMember {
					mayLose--
				}
			}
		}
		dead := pick(c.random, shuffled(c, c.nodes)[:1], c.nodes[len(founders):])
		for _, n := range shuffled(c, c.nodes) {
			if !slices.Contains(dead, n) {
				n.Start()
				c.Run(c.upTo(pick(c.random, time.Millisecond, time.Second)))
			}
		}
		if c.Run(5 * time.Second); c.Leader(0) != nil {
			c.Failf("a leader was elected, although %s has answered no census", dead[0].Name)
		}
		for _, n := range dead {
			n.Start()
		}
		c.ExpectRecovery(SettleWithin)
		return c.Err()
	})
}

func shuffled(c *Cluster, nodes []*Node) []*Node {
	nodes = slices.Clone(nodes)
	c.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

// replaceAnyVoter has n1 put a spare in the place of the first voter, in a random order, that it will let go.
func replaceAnyVoter(c *Cluster, spare *Node) {
	candidates := slices.DeleteFunc(shuffled(c, voters(c, 0)), func(n *Node) bool { return n.ID == 1 })
	for _, change := range joining(spare.ID) {
		if err := c.Node(1).Change(0, change); err != nil {
			c.Failf("%+v was not made: %v", change, err)
		}
	}
	removes := func(id cluster.NodeID) bool {
		return c.Node(1).Change(0, replica.Change{Kind: replica.Remove, Node: id}) == nil
	}
	if !slices.ContainsFunc(candidates, func(n *Node) bool { return removes(n.ID) }) {
		c.Failf("no voter of %+v could be removed", c.Members(0))
	}
}
