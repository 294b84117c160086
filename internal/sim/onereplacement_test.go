package sim

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/replica"
)

// TestOneReplacementNeedsNoCensus has n6 replace a founder, while others miss each step. That founder and two
// members are then rolled back, each to any earlier step, and the five start with cluster files that lack n6.
// The simulator fails a run in which anyone leads without a committed entry.
func TestOneReplacementNeedsNoCensus(t *testing.T) {
	sweep(t, 1000, 20, func(seed int, trace io.Writer) error {
		c := New(Options{Seed: uint64(seed), Spares: 1, NoRelay: true, TailBytes: seed % 2, Trace: trace})
		c.ExpectRecovery(SettleWithin)
		founders, fresh := shuffled(c, c.nodes[:5]), c.Node(6)
		former, stayers := founders[0], founders[1:]
		steps := slices.Insert(joining(fresh.ID), pick(c.random, 0, 2, 2), leaving(former.ID))
		images := map[*Node][]Image{}
		for _, step := range steps {
			for _, n := range founders {
				images[n] = append(images[n], n.Image())
			}
			// The last two are the least likely to be rolled back, and so are kept as ignorant as the leader allows.
			for absent := pick(c.random, 2, 2, 2, 1); absent >= 0; absent-- {
				cutOffOnly(c, stayers[len(stayers)-absent:])
				if changeAtLeader(c, step) {
					break
				}
			}
		}
		if c.Members(0).Has(former.ID) || !c.Members(0).IsVoter(fresh.ID) {
			c.Failf("the replacement was not made:\n%s", c.Describe(0))
		}
		stayers[0].Ask("SET", "key", "1")

		for _, n := range c.nodes {
			n.PowerOff()
		}
		if c.chance(0.2) {
			stayers = shuffled(c, stayers)
		}
		for _, n := range []*Node{former, stayers[0], stayers[1]} {
			n.RollBack(pick(c.random, images[n][0], pick(c.random, images[n]...)))
		}
		c.HealLinks()
		for _, n := range founders {
			withOldFiles(c, n.VouchForFile)
		}
		startFoundersWithOldFiles(c)
		c.Run(8 * time.Second)
		return c.Err()
	})
}

func cutOffOnly(c *Cluster, absent []*Node) {
	c.SetLinks(func(from, to cluster.NodeID) Link {
		return linkIf(slices.Contains(absent, c.Node(from)) || slices.Contains(absent, c.Node(to)), Cut)
	})
}

// changeAtLeader asks whoever leads for a change, and reports whether it was made within three seconds.
// A leader that is to be removed is restarted.
func changeAtLeader(c *Cluster, change replica.Change) (done bool) {
	for end := c.now + 3*time.Second; !done && c.now < end && c.err == nil; c.Run(10 * time.Millisecond) {
		if leader := c.Leader(0); leader != nil && change.Kind == replica.Remove && leader.ID == change.Node {
			leader.Crash()
			leader.Start()
		} else if leader != nil {
			leader.Do(func(h *core.Core) { done, _ = h.Replicas.Change(0, change) })
		}
	}
	return done
}
