package sim

import (
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// L203. These links are as slow and as lossy as a connected majority's may be.
func TestSteadyLossOnTheSlowestLinksMovesNoLeader(t *testing.T) {
	sweep(t, 48, 8, func(seed int, trace io.Writer) error {
		const ms = time.Millisecond
		c := New(Options{Seed: uint64(seed), NoRelay: seed%2 == 1, Grain: ms, Trace: trace})
		if c.ExpectRecovery(SettleWithin); c.Err() != nil {
			return c.Err()
		}
		leader := c.Leader(0)
		term, followers := leader.Leads(0), slices.DeleteFunc(voters(c, 0), func(n *Node) bool { return n == leader })
		sound := Link{Delay: 200*ms + c.upTo(70*ms), Jitter: pick(c.random, 0, 20*ms)}
		lossy := sound
		lossy.Loss = 0.3
		// Either the leader needs every link that is left, or its own are the only ones that lose packets.
		bare := seed%4 < 2
		if bare {
			followers[0].Crash()
			followers[1].Crash()
		}
		c.SetLinks(func(from, to cluster.NodeID) Link {
			if bare || from == leader.ID || to == leader.ID {
				return lossy
			}
			return sound
		})
		c.Run(SettleWithin)
		for range 8 { // the writes come and go
			c.ExpectServed(0, watchMajority(c, 0, append(followers[2:], leader), 8*time.Second))
			c.Run(8 * time.Second)
		}
		c.ExpectToLead(0, leader, term)
		return c.Err()
	})
}

// L204. A voter that is too slow to take part must cost a failover no more than one that is cut off.
func TestOneSlowVoterDoesNotDelayAFailover(t *testing.T) {
	sweep(t, 80, 8, func(seed int, trace io.Writer) error {
		const ms = time.Millisecond
		c := New(Options{Seed: uint64(seed), NoRelay: seed%4 < 2, Grain: ms, Trace: trace})
		if c.ExpectRecovery(SettleWithin); c.Err() != nil {
			return c.Err()
		}
		leader := c.Leader(0)
		followers := slices.DeleteFunc(voters(c, 0), func(n *Node) bool { return n == leader })
		slow, delay, usualVacancy := pick(c.random, followers...), ms, 600*ms
		if seed%2 == 0 {
			delay, usualVacancy = 285*ms, 2*time.Second
		}
		c.SetLinks(func(from, to cluster.NodeID) Link {
			if from == slow.ID || to == slow.ID {
				return Link{Delay: time.Second}
			}
			return Link{Delay: delay}
		})
		c.Run(SettleWithin)
		majority := slices.DeleteFunc(followers, func(n *Node) bool { return n == slow })
		leader.Crash()
		probes := c.Probe(0, majority)
		if !c.RunUntil(usualVacancy, func() bool { return c.Leader(0) != nil }) {
			c.Missf("on links of %v, the group has had no leader for %v", delay, usualVacancy)
		}
		c.ExpectServed(0, probes)
		return c.Err()
	})
}

// L301. That voter hears the dead leader for longer than the others do, and is quick to tell them so.
func TestOneSlowLinkToTheLeaderDoesNotDelayAFailover(t *testing.T) {
	sweep(t, 80, 8, func(seed int, trace io.Writer) error {
		const ms = time.Millisecond
		c := New(Options{Seed: uint64(seed), NoRelay: true, Grain: ms, Trace: trace})
		if c.ExpectRecovery(SettleWithin); c.Err() != nil {
			return c.Err()
		}
		leader := c.Leader(0)
		followers := slices.DeleteFunc(voters(c, 0), func(n *Node) bool { return n == leader })
		slow, slowLink := pick(c.random, followers...), Link{Delay: 350*ms + c.upTo(1200*ms)}
		c.SetLinks(func(_, _ cluster.NodeID) Link { return Link{Delay: 270 * ms} })
		if c.SetLink(leader.ID, slow.ID, slowLink); seed%2 == 0 {
			c.SetLink(slow.ID, leader.ID, slowLink)
		}
		majority := slices.DeleteFunc(followers, func(n *Node) bool { return n == slow })
		for _, i := range c.random.Perm(len(majority))[:max(0, seed%4-1)] { // it may be far from some of those too
			c.SetLink(slow.ID, majority[i].ID, Link{Delay: time.Second})
			c.SetLink(majority[i].ID, slow.ID, Link{Delay: time.Second})
		}
		c.Run(SettleWithin)
		c.After(500*ms, leader.Crash)
		return errors.Join(probeFor(c, majority, time.Second, 50*ms), c.Err())
	})
}

// N236. The leader's links lose a tenth, and their delay keeps jumping by 230 ms and falling back.
func TestJumpsOnLossyLinksMoveNoLeader(t *testing.T) {
	sweep(t, 60, 6, func(seed int, trace io.Writer) error {
		const ms = time.Millisecond
		c := New(Options{Seed: uint64(seed), NoRelay: seed%2 == 1, Grain: ms, Trace: trace})
		if c.ExpectRecovery(SettleWithin); c.Err() != nil {
			return c.Err()
		}
		leader := c.Leader(0)
		term := leader.Leads(0)
		c.Run(c.upTo(time.Second))
		c.StartClients(200 * ms)
		for step := range 16 {
			changeLinksOf(c, leader, func(l *Link) { *l = Link{Delay: 55*ms + time.Duration(step%2)*230*ms, Loss: 0.1} })
			c.Run(c.about(1500 * ms))
		}
		c.ExpectToLead(0, leader, term)
		return c.Err()
	})
}

// The slow link of a voter of the majority leads to the fifth voter, which reaches no other but perhaps the leader.
func TestASlowLinkToAnotherVoterCostsNoCandidateItsTurn(t *testing.T) {
	sweep(t, 60, 12, func(seed int, trace io.Writer) error {
		const ms = time.Millisecond
		c := New(Options{Seed: uint64(seed), NoRelay: true, Grain: ms, Trace: trace})
		if c.ExpectRecovery(SettleWithin); c.Err() != nil {
			return c.Err()
		}
		leader, majority, fifth := c.nodes[0], c.nodes[1:4], c.nodes[4]
		c.SetLinks(func(_, _ cluster.NodeID) Link { return Link{Delay: 280 * ms} })
		changeLinksOf(c, fifth, func(l *Link) { *l = Cut })
		for _, n := range []*Node{majority[0], leader}[:1+seed%2] {
			c.SetLink(fifth.ID, n.ID, Link{Delay: 500 * ms})
			c.SetLink(n.ID, fifth.ID, Link{Delay: 500 * ms})
		}
		c.Run(SettleWithin)
		c.After(500*ms, leader.Crash)
		return errors.Join(probeFor(c, majority, time.Second, 50*ms), c.Err())
	})
}

// Q306. The delay jumps while the votes are on their way, so the winner's first support is later than any round trip that it knows.
func TestAJumpInDelayDuringAnElectionCostsNoLeader(t *testing.T) {
	sweep(t, 40, 8, func(seed int, trace io.Writer) error {
		const ms = time.Millisecond
		c := New(Options{Seed: uint64(seed), NoRelay: seed%2 == 1, Grain: ms, Trace: trace})
		c.SetLinks(func(_, _ cluster.NodeID) Link { return Link{Delay: 20 * ms} })
		if c.ExpectRecovery(SettleWithin); c.Err() != nil {
			return c.Err()
		}
		c.Leader(0).Crash()
		c.RunUntil(SettleWithin, func() bool {
			return slices.ContainsFunc(c.nodes, func(n *Node) bool { return standsForElection(n, 0) })
		})
		c.Run(28*ms + c.upTo(10*ms))
		c.SetLinks(func(_, _ cluster.NodeID) Link { return Link{Delay: maxGoodDelay} })
		if !c.RunUntil(20*ms, func() bool { return c.Leader(0) != nil }) {
			return errors.New("the votes were not on their way when the delay jumped")
		}
		winner := c.Leader(0)
		term := winner.Leads(0)
		c.Run(3 * time.Second)
		c.ExpectToLead(0, winner, term)
		return c.Err()
	})
}

// Q306. Two voters reach only each other and the leader, and each takes the other for the better way
// to it. The first one's own link passes nothing but heartbeats.
func TestAVoterWithAPoorPathPassesOnAnothersWrites(t *testing.T) {
	sweep(t, 20, 4, func(seed int, trace io.Writer) error {
		c := New(Options{Seed: uint64(seed), NoRelay: true, Grain: time.Millisecond, Trace: trace})
		if c.ExpectRecovery(SettleWithin); c.Err() != nil {
			return c.Err()
		}
		leader := c.Leader(0)
		pair := slices.DeleteFunc(voters(c, 0), func(n *Node) bool { return n == leader })[seed%3:][:2]
		c.SetLinks(func(from, to cluster.NodeID) Link {
			switch {
			case slices.Contains(pair, c.Node(from)) == slices.Contains(pair, c.Node(to)):
				return Healthy
			case from == pair[0].ID && to == leader.ID:
				return Link{Delay: 400 * time.Millisecond, MTU: 160}
			case from == leader.ID || to == leader.ID:
				return Link{Delay: 400 * time.Millisecond}
			}
			return Cut
		})
		c.Run(SettleWithin)
		return errors.Join(probeFor(c, pair, 2*time.Second, 200*time.Millisecond), c.Err())
	})
}
