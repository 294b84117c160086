package sim

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/knownbug"
)

// slowFall has slow links, and a majority that lacks the leader. Once promise 5 binds, spoil makes the leader fail
// while that majority is sent writes. TestSlowestFailover is the control, in which the leader fails at once.
func slowFall(o Options, delay time.Duration, spoil func(c *Cluster, leader *Node, majority []*Node)) staging {
	return func(number int, trace io.Writer) (symptom, err error) {
		o := o
		o.Seed, o.NoRelay, o.Grain, o.Trace = uint64(number), true, time.Millisecond, trace
		c := New(o)
		if c.ExpectRecovery(SettleWithin); c.Err() != nil {
			return nil, c.Err()
		}
		leader, clients := c.Leader(0), c.StartClients(200*time.Millisecond)
		others := slices.DeleteFunc(voters(c, 0), func(n *Node) bool { return n == leader })
		others[0].Crash()
		c.SetLinks(func(_, _ cluster.NodeID) Link { return Link{Delay: delay} })
		c.Run(SettleWithin)
		spoil(c, leader, others[1:])
		return probeFor(c, others[1:], 3*time.Second, 200*time.Millisecond), healAndAudit(c, clients)
	}
}

// sweepFalls demands that every write of a slowFall is served, with and without leases.
func sweepFalls(t *testing.T, delay time.Duration, spoil func(c *Cluster, leader *Node, majority []*Node)) {
	sweep(t, 120, 6, func(number int, trace io.Writer) error {
		o := Options{LeaseReads: number%2 == 0, TailBytes: []int{0, 1, 4 << 10}[number%3]}
		symptom, err := slowFall(o, delay, spoil)(number, trace)
		if err != nil {
			return err
		}
		return symptom
	})
}

// changeLinksOf changes every link to and from a node.
func changeLinksOf(c *Cluster, n *Node, change func(*Link)) {
	c.SetLinks(func(from, to cluster.NodeID) Link {
		l := c.Link(from, to)
		if from == n.ID || to == n.ID {
			change(&l)
		}
		return l
	})
}

// The leader has long been cut off from a voter that the next will need. Another voter keeps it going until both die.
func TestAVoterThatTheLeaderCannotReachIsReadyForAFailover(t *testing.T) {
	sweepFalls(t, 230*time.Millisecond, func(c *Cluster, leader *Node, majority []*Node) {
		outsiders := slices.DeleteFunc(voters(c, 0), func(n *Node) bool { return slices.Contains(majority, n) })
		for _, n := range outsiders {
			n.Start()
		}
		c.Run(2 * time.Second)
		unreached := pick(c.random, majority...)
		c.SetLink(leader.ID, unreached.ID, Cut)
		c.SetLink(unreached.ID, leader.ID, Cut)
		for range SettleWithin / time.Second {
			c.Probe(0, majority)
			c.Run(time.Second)
		}
		fall := c.upTo(time.Second)
		for _, n := range outsiders {
			c.After(fall, n.Crash)
		}
	})
}

// What the leader sends begins to come late, so its followers hear it again after they have given up on it.
func TestALeaderWhoseHeartbeatsComeLateCostsNoWrite(t *testing.T) {
	sweepFalls(t, maxGoodDelay, func(c *Cluster, leader *Node, majority []*Node) {
		for _, n := range majority {
			c.SetLink(leader.ID, n.ID, Link{Delay: 915 * time.Millisecond})
			c.SetLink(n.ID, leader.ID, Link{Delay: maxGoodDelay, Loss: 0.6})
		}
	})
}

// The leader's links begin to lose packets, and it dies a second later. In about one case of
// ten the votes split, and the first writes are a few milliseconds too late: see L7.
func TestALeaderThatFallsLateSeldomCostsAWrite(t *testing.T) {
	const cases = 24
	stage := slowFall(Options{}, maxGoodDelay, func(c *Cluster, leader *Node, _ []*Node) {
		changeLinksOf(c, leader, func(l *Link) { l.Loss = 0.6 })
		c.After(time.Second, leader.Crash)
	})
	share := meanOf(measureCases(t, cases, func(number int, trace io.Writer) (failed float64, err error) {
		symptom, err := stage(number, trace)
		if symptom != nil {
			failed = 1
		}
		return failed, err
	}))
	if share > 1.0/3 {
		t.Errorf("a write was not served in %.0f of %d cases", share*cases, cases)
	}
}

// The leader's links begin to drop large packets, which its heartbeats do not show, and it dies a little later.
func TestALeaderThatFallsLateCostsNoWrite(t *testing.T) {
	knownbug.Expect(t, "L7", searchSymptom(t, slowFall(Options{}, maxGoodDelay, func(c *Cluster, leader *Node, _ []*Node) {
		changeLinksOf(c, leader, func(l *Link) { l.MTU = 600 })
		c.After(1500*time.Millisecond, leader.Crash)
	})))
}

// The leader's links lose a tenth more of their packets at each step, until they lose all.
func TestALeaderThatFailsByDegreesCostsNoWrite(t *testing.T) {
	knownbug.Expect(t, "K85", searchSymptom(t, slowFall(Options{}, maxGoodDelay, func(c *Cluster, leader *Node, _ []*Node) {
		for step := 1; step <= 10; step++ {
			c.After(time.Duration(step)*250*time.Millisecond, func() {
				changeLinksOf(c, leader, func(l *Link) { l.Loss = float64(step) / 10 })
			})
		}
	})))
}

// The leader needs every link that is left. They are so slow that four lost heartbeats in a row make a follower Late.
// Chance does that twice in a few seconds only seldom, so the test loses them itself.
func TestChanceGapsOnTheSlowestLinksMoveNoLeader(t *testing.T) {
	sweep(t, 48, 6, func(seed int, trace io.Writer) error {
		c := New(Options{Seed: uint64(seed), Replicas: 4, NoRelay: true, Grain: time.Millisecond, Trace: trace})
		if c.ExpectRecovery(SettleWithin); c.Err() != nil {
			return c.Err()
		}
		leader := c.Leader(0)
		term := leader.Leads(0)
		c.Node(leader.ID%4 + 1).Crash()
		lossy, follower := Link{Delay: 299 * time.Millisecond, Loss: 0.3}, (leader.ID+1)%4+1
		c.SetLinks(func(_, _ cluster.NodeID) Link { return lossy })
		c.Run(SettleWithin)
		for range 3 {
			c.SetLink(leader.ID, follower, Cut)
			c.Run(130 * time.Millisecond)
			c.SetLink(leader.ID, follower, lossy)
			c.Run(3 * time.Second)
		}
		c.ExpectToLead(0, leader, term)
		return c.Err()
	})
}
