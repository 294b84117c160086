package sim

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/knownbug"
)

// TestGrayGraphs checks promise 5 where it is hardest. A majority is connected,
// perhaps only slowly, and every other link is bad in its own way and stays so.
// Unlike a cut, that can leave a leader outside the majority that half works.
func TestGrayGraphs(t *testing.T) {
	sweepModes(t, 6000, 40, 1500, func(seed int, trace io.Writer, m mode) error {
		if seed != graphWithNoPathForData {
			return playGrayGraph(seed, 0, trace, m, nil)
		}
		var symptom error
		err := playGrayGraph(seed, 0, trace, m, &symptom)
		knownbug.Allow(t, "P610", symptom) // the next test demands that it shows
		return err
	})
}

// In this graph a leader outside the majority reaches it only over slow links, and one member's data would need two relays.
const graphWithNoPathForData = 6528

func TestALeaderWithOnlySlowPathsForDataCostsNoWrite(t *testing.T) {
	knownbug.Expect(t, "P610", searchSymptom(t, func(number int, trace io.Writer) (symptom, err error) {
		err = playGrayGraph(graphWithNoPathForData, number, trace, mode{}, &symptom)
		return symptom, err
	}))
}

// playGrayGraph varies the timing within one graph by skipping random numbers. Unless inDoubt
// is nil, a few writes that end as UNKNOWN are described there, and do not fail the run.
func playGrayGraph(seed, skipped int, trace io.Writer, m mode, inDoubt *error) error {
	c := New(Options{Seed: uint64(seed), NoRelay: seed%2 == 1, Replicas: []int{5, 5, 3}[seed%3], Grain: time.Millisecond, LeaseReads: m.leases, Trace: trace})
	c.ExpectRecovery(SettleWithin)
	clients, faults := c.StartClients(200*time.Millisecond), &faults{Cluster: c, spared: chooseMajority(c, 0)}
	faults.resetSparedLinks()
	faults.scramble()
	for range skipped {
		c.random.Uint64()
	}
	c.Run(SettleWithin)
	probes := watchMajority(c, 0, faults.spared, 8*time.Second)
	if all := len(probes); inDoubt != nil {
		probes = slices.DeleteFunc(probes, func(p *Call) bool {
			c.RunUntil(AnswerWithin, func() bool { return p.Ended })
			return strings.HasPrefix(p.Reply, "-UNKNOWN")
		})
		if count := all - len(probes); count > 0 {
			*inDoubt = knownbug.UpTo(6, count, fmt.Errorf("%d of %d writes to a connected majority ended as UNKNOWN", count, all))
		}
	}
	c.ExpectServed(0, probes)
	c.HealLinks()
	c.ExpectRecovery(SettleWithin)
	clients.Audit()
	return c.Err()
}

// TestLossOnSlowLinksMovesNoLeader is the other side of TestGrayGraphs. These links
// are bad, but copies carry every write over them in good time.
func TestLossOnSlowLinksMovesNoLeader(t *testing.T) {
	sweepModes(t, 120, 4, 60, func(seed int, trace io.Writer, m mode) error {
		c := New(Options{Seed: uint64(seed), Grain: time.Millisecond, LeaseReads: m.leases, Trace: trace})
		c.ExpectRecovery(SettleWithin)
		leader := c.Leader(0)
		term := leader.Leads(0)
		c.SetLinks(func(from, _ cluster.NodeID) Link {
			switch {
			case seed%2 == 0:
				return Link{Jitter: 250 * time.Millisecond, Loss: 0.15}
			case from == leader.ID:
				return Link{Delay: 60 * time.Millisecond, Loss: 0.45}
			}
			return Link{Delay: 60 * time.Millisecond}
		})
		c.StartClients(20 * time.Millisecond)
		c.Run(15 * time.Second)
		c.ExpectToLead(0, leader, term)
		return c.Err()
	})
}

// TestTwoSlowFailovers loses a second leader soon after the first, under load. The
// third then has a backlog of writes to send at once, on links that were idle.
func TestTwoSlowFailovers(t *testing.T) {
	sweepModes(t, 200, 4, 100, func(seed int, trace io.Writer, m mode) error {
		c := New(Options{Seed: uint64(seed), NoRelay: seed%2 == 1, Grain: time.Millisecond, LeaseReads: m.leases, Trace: trace})
		c.ExpectRecovery(SettleWithin)
		c.SetLinks(func(_, _ cluster.NodeID) Link { return Link{Delay: maxGoodDelay} })
		c.StartClients(10 * time.Millisecond)
		c.Run(SettleWithin)
		first := c.Leader(0)
		first.Crash()
		c.Run(3 * time.Second)
		second := c.Leader(0)
		spared := slices.DeleteFunc(voters(c, 0), func(n *Node) bool { return n == first || n == second })
		if second == nil {
			c.Failf("no leader followed the first")
			return c.Err()
		}
		c.After(500*time.Millisecond+c.upTo(time.Second), second.Crash)
		c.ExpectServed(0, watchMajority(c, 0, spared, 3*time.Second))
		return c.Err()
	})
}

// TestSlowestFailover checks the three seconds of promise 5 where they are
// tightest. Every link is as slow as it may be, so promises are at their longest,
// and a leader outside the majority dies without warning while writes arrive.
func TestSlowestFailover(t *testing.T) {
	sweepModes(t, 500, 6, 250, func(seed int, trace io.Writer, m mode) error {
		c := New(Options{Seed: uint64(seed), NoRelay: seed%2 == 1, Replicas: []int{5, 5, 3}[seed%3], Grain: time.Millisecond, LeaseReads: m.leases, Trace: trace})
		c.ExpectRecovery(SettleWithin)
		leader := c.Leader(0)
		others := slices.DeleteFunc(voters(c, 0), func(n *Node) bool { return n == leader })
		spared := others[len(others)-c.Members(0).Quorum():]
		c.SetLinks(func(_, _ cluster.NodeID) Link { return Link{Delay: maxGoodDelay} })
		c.StartClients(200 * time.Millisecond)
		c.Run(SettleWithin)
		bare := c.chance(0.5)
		c.After(time.Second+c.upTo(time.Second), func() {
			for _, n := range c.nodes {
				if n == leader || bare && !slices.Contains(spared, n) {
					n.Crash()
				}
			}
		})
		c.ExpectServed(0, watchMajority(c, 0, spared, 3*time.Second))
		return c.Err()
	})
}

// TestJumpsInDelayCostNoWrite moves the delay within a majority about, below the timeout.
// A jump looks like a queue, but these links carry any load, so nothing may be shed.
func TestJumpsInDelayCostNoWrite(t *testing.T) {
	sweepModes(t, 400, 10, 200, func(seed int, trace io.Writer, m mode) error {
		c := New(Options{Seed: uint64(seed), NoRelay: seed%2 == 1, Replicas: 3, Grain: time.Millisecond, LeaseReads: m.leases, Trace: trace})
		c.ExpectRecovery(SettleWithin)
		faults := &faults{Cluster: c, spared: chooseMajority(c, 0, c.Leader(0))}
		c.SetLinks(func(from, to cluster.NodeID) Link {
			return linkIf(seed%4 < 2 && !(faults.isSpared(c.Node(from)) && faults.isSpared(c.Node(to))), Cut)
		})
		c.StartClients(pick(c.random, 20*time.Millisecond, 100*time.Millisecond)).UseAllCommands()
		for _, n := range c.nodes[:seed%3] {
			faults.drift(n) // which makes a one-way delay seem to grow
		}
		var jump func()
		jump = func() {
			faults.resetSparedLinks()
			c.After(c.upTo(3*time.Second), jump)
		}
		jump()
		c.ExpectServed(0, watchMajority(c, 0, faults.spared, 10*time.Second))
		return c.Err()
	})
}
