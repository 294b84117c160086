package sim

import (
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// The leader falls silent on fast links. Before the two others have missed it, the link between them becomes slow.
func TestADelayThatJumpsDuringAFailoverCostsNoWrite(t *testing.T) {
	sweep(t, 10, 4, func(number int, trace io.Writer) error {
		c := New(Options{Seed: uint64(number), Replicas: 3, NoRelay: true, Grain: time.Millisecond, Trace: trace})
		if c.ExpectRecovery(SettleWithin); c.Err() != nil {
			return c.Err()
		}
		leader, clients := c.Leader(0), c.StartClients(100*time.Millisecond)
		others := slices.DeleteFunc(voters(c, 0), func(n *Node) bool { return n == leader })
		c.Run(SettleWithin + c.upTo(time.Second))
		c.SetLinks(func(from, _ cluster.NodeID) Link { return linkIf(from == leader.ID, Cut) })
		c.Run(250 * time.Millisecond)
		c.SetLinks(func(from, to cluster.NodeID) Link {
			if from == leader.ID || to == leader.ID {
				return c.Link(from, to)
			}
			return Link{Delay: maxGoodDelay}
		})
		return errors.Join(probeFor(c, others, 2*time.Second, 200*time.Millisecond), healAndAudit(c, clients))
	})
}
