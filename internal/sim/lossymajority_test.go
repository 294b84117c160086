package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/knownbug"
)

// lossyMajority gives the leader's majority slow links that lose 30%, and makes other links bad in some way. Relays are on.
// A graph keeps its links through changes of timing, and the number of a case varies only the timing.
func lossyMajority(graph int) staging {
	return func(number int, trace io.Writer) (symptom, err error) {
		c := New(Options{Seed: uint64(number), Grain: time.Millisecond, Trace: trace})
		if c.ExpectRecovery(SettleWithin); c.Err() != nil {
			return nil, c.Err()
		}
		clients, leader := c.StartClients(50*time.Millisecond), c.Leader(0)
		*c.random = *rand.New(rand.NewPCG(uint64(graph), 2))
		faults := &faults{Cluster: c, spared: chooseMajority(c, 0, leader)}
		faults.scramble()
		for _, from := range faults.spared {
			for _, to := range faults.spared {
				c.SetLink(from.ID, to.ID, Link{Delay: 150 * time.Millisecond, Loss: 0.3})
			}
		}
		c.Run(SettleWithin)
		events := len(c.Events)
		c.Run(15 * time.Second)
		for _, e := range c.Events[events:] {
			if e.Kind == "resigned" && faults.isSpared(c.Node(e.Node)) {
				symptom = fmt.Errorf("n%d resigned at %.3f s: %s", e.Node, e.At.Seconds(), e.Evidence)
			}
		}
		return symptom, healAndAudit(c, clients)
	}
}

// About two draws in five show it.
func TestGrayLinksDeposeNoLeaderOfALossyMajority(t *testing.T) {
	knownbug.Expect(t, "L720", searchSymptom(t, lossyMajority(168)))
}

// This is the staging of L710, which it has never shown. One node is dead, the leader is cut off,
// and the hosts of the other three keep stalling.
func TestABareMajorityOnSlowLinksElectsOnce(t *testing.T) {
	sweep(t, 44, 4, func(seed int, trace io.Writer) error {
		c := New(Options{Seed: uint64(seed), NoRelay: true, Groups: 3, Nodes: 5, Grain: time.Millisecond, Trace: trace})
		if c.ExpectRecovery(SettleWithin); c.Err() != nil {
			return c.Err()
		}
		leader, slow := c.Leader(0), Link{Delay: 250 * time.Millisecond, Jitter: pick(c.random, 0, 30*time.Millisecond)}
		left := slices.DeleteFunc(voters(c, 0), func(n *Node) bool { return n == leader })
		c.SetLinks(func(_, _ cluster.NodeID) Link { return slow })
		pick(c.random, left...).Crash()
		c.StartClients(pick(c.random, 10*time.Millisecond, 100*time.Millisecond))
		for _, n := range left {
			if n.Running() {
				stallNowAndThen(n, 44*time.Millisecond)
				stallNowAndThen(n, 80*time.Millisecond)
			}
		}
		c.Run(c.about(4 * time.Second))
		events := len(c.Events)
		c.SetLinks(func(from, to cluster.NodeID) Link {
			if from == leader.ID || to == leader.ID {
				return Cut
			}
			return slow
		})
		c.Run(6 * time.Second)
		for _, e := range c.Events[events:] {
			if e.Kind == "resigned" && e.Node != leader.ID {
				c.Missf("group %d: n%d resigned at %.3f s: %s", e.Group, e.Node, e.At.Seconds(), e.Evidence)
			}
		}
		return c.Err()
	})
}
