package sim

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/guard"
)

// A machineImage is a machine with its memory and its monotonic clock. It is taken in a second cluster with the same history.
type machineImage struct {
	hibernation
	clock clock
}

func (n *Node) snapshot() machineImage {
	n.Freeze()
	return machineImage{n.hibernate(), n.clock}
}

// restore sets the monotonic clock back, as a hypervisor does. It leaves the wall clock alone.
func (n *Node) restore(s machineImage) {
	n.Crash()
	s.clock.wrongBy = n.clock.wrongBy
	n.clock = s.clock
	s.process.log.busy = false // what its disk had begun is on the other cluster's agenda
	for _, m := range s.process.machines {
		m.worker = worker{}
	}
	n.awaken(s.hibernation)
}

func cutOff(c *Cluster, ids ...cluster.NodeID) {
	c.SetLinks(func(from, to cluster.NodeID) Link {
		return linkIf(slices.Contains(ids, from) || slices.Contains(ids, to), Cut)
	})
}

// No witness can help here, since n4 and n5 were cut off before the snapshot. Only their clocks show what n3 has missed.
func TestAMachineThatIsRestoredAfterSomeSecondsCountsAsRebooted(t *testing.T) {
	const gap = 12 * time.Second
	for name, staging := range map[string]struct{ beforeSnapshot, beforeRestore func(*Cluster) }{
		"its wall clock is right":   {},
		"its wall clock stands too": {beforeRestore: func(c *Cluster) { c.Node(3).SetWallError(-gap) }},
		"the others restart": {beforeRestore: func(c *Cluster) {
			c.Node(3).SetWallError(-gap)
			for _, n := range c.nodes[3:] {
				n.Crash()
				n.Start()
			}
		}},
		"the others have rebooted, and been proven unseen": {beforeSnapshot: func(c *Cluster) {
			cutOff(c, 3)
			for _, n := range c.nodes[3:] {
				n.PowerOff()
				n.Start()
				c.Run(2 * time.Second)
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			c, copied := idleCluster(), idleCluster()
			if staging.beforeSnapshot != nil {
				staging.beforeSnapshot(c)
				staging.beforeSnapshot(copied)
			}
			cutOff(c, 4, 5)
			c.Run(gap / 2)
			mustWrite(t, c)
			c.Run(gap / 2)
			c.Node(1).Crash()
			c.Node(2).Crash()
			if staging.beforeRestore != nil {
				staging.beforeRestore(c)
			}
			c.Node(3).restore(copied.Node(3).snapshot())
			c.HealLinks()
			if err := electsNobody(t, c); err != nil {
				t.Fatal(err)
			}
			c.Node(1).Start()
			c.Node(2).Start()
			c.ExpectRecovery(SettleWithin)
			if read := c.Node(3).Ask("GET", "key"); c.Err() != nil || read.Reply != "$1\r\n1\r\n" {
				t.Errorf("the key holds %q; error: %v", read.Reply, c.Err())
			}
		})
	}
}

// fork is a leader that is restored, and gives one index a second entry in the same term, before any heartbeat can reach it.
type fork struct {
	wallLeaps      bool
	heardByHolders bool // the first peers that it hears have heard its forgotten life
	ownWrites      int
	forwarded      bool // a follower's write then arrives from before the snapshot, and so it offers its log for an early commit
	holdersReboot  bool // so there is no quorum without it
	restartsTwice  bool
	needsSnapshot  bool
	loneHolder     time.Duration // only n2 has the first entry of that index, and it returns so long after the others
}

func (f fork) cluster() *Cluster {
	if !f.needsSnapshot {
		return idleCluster()
	}
	c := New(Options{Seed: 1, LeaseReads: true, TailBytes: 1})
	c.ExpectRecovery(SettleWithin)
	c.Run(time.Second)
	return c
}

func (f fork) play(t *testing.T) error {
	c, copied := f.cluster(), f.cluster()
	copied.Node(1).Freeze()
	copied.Node(4).Submit("SET", "other", "1")
	copied.Run(5 * time.Millisecond)
	leader, image := c.Node(1), copied.Node(1).snapshot()
	delayed := image.process.packets
	image.process.packets = nil

	value := "$1\r\n1\r\n"
	if f.loneHolder > 0 {
		cutOff(c, 3, 4, 5)
		leader.Submit("SET", "key", "1")
		value = "_\r\n"
	} else {
		cutOff(c, 4, 5)
		mustWrite(t, c)
	}
	c.Run(12 * time.Second)
	for _, n := range c.nodes[1:3] {
		if f.holdersReboot {
			n.PowerOff()
		} else if !f.heardByHolders {
			n.Crash()
		}
	}
	if !f.wallLeaps {
		leader.SetWallError(-12 * time.Second)
	}
	leader.restore(image)
	c.SetLinks(func(_, to cluster.NodeID) Link { return linkIf(to == 1, Cut) })
	for range f.ownWrites {
		leader.Submit("SET", "key", "2")
		c.Run(5 * time.Millisecond)
	}
	for i := 0; f.forwarded && i < len(delayed); i++ {
		leader.receive(delayed[i])
	}
	c.Run(time.Second)
	c.SetLinks(func(from, _ cluster.NodeID) Link { return linkIf(f.heardByHolders && from > 3, Cut) })
	if c.Run(time.Second); f.restartsTwice {
		leader.PowerOff()
		leader.Start()
	}
	c.HealLinks()
	if c.Node(3).Start(); f.loneHolder > 0 {
		c.SetLinks(func(_, _ cluster.NodeID) Link { return Link{Delay: 50 * time.Millisecond} })
		c.Run(f.loneHolder)
	}
	if c.Node(2).Start(); f.holdersReboot && f.needsSnapshot && !f.wallLeaps { // the holders have trimmed what it must compare, so the group waits
		c.Run(3 * time.Second)
		if status, _ := leader.Status(0); !strings.Contains(status.Waiting, "holdfast vouch") {
			t.Errorf("the group waits, and the restored node says %q", status.Waiting)
		}
		c.Node(2).Crash()
		c.Node(2).Vouch(0)
		c.Node(2).Start()
	}
	c.ExpectRecovery(SettleWithin)
	if read := c.Node(4).Ask("GET", "key"); c.Err() == nil && read.Reply != value {
		t.Errorf("the key holds %q", read.Reply)
	}
	if c.Err() != nil && !rewritesHistory.MatchString(c.Err().Error()) {
		t.Errorf("the checks found something other than a rewritten history: %v", c.Err())
	}
	return c.Err()
}

func TestARestoredLeaderKeepsNoEntryThatItMadeTwice(t *testing.T) {
	for _, f := range []fork{
		{ownWrites: 1, wallLeaps: true},
		{ownWrites: 1, heardByHolders: true},
		{ownWrites: 1},
		{ownWrites: 3, holdersReboot: true},
		{ownWrites: 3, forwarded: true},
		{ownWrites: 3, forwarded: true, restartsTwice: true},
		{ownWrites: 3, forwarded: true, needsSnapshot: true},
		{ownWrites: 3, forwarded: true, loneHolder: 300 * time.Millisecond},
		{ownWrites: 3, forwarded: true, holdersReboot: true, needsSnapshot: true},
		{ownWrites: 0, forwarded: true, holdersReboot: true},
		{ownWrites: 3, forwarded: true, holdersReboot: true, wallLeaps: true},
		{ownWrites: 3, forwarded: true, holdersReboot: true, wallLeaps: true, needsSnapshot: true}, // it has offered none, so nothing needs comparing
		{ownWrites: 3, forwarded: true, holdersReboot: true},                                       // only the entries' contents tell it from a leader that was frozen
	} {
		if err := f.play(t); err != nil {
			t.Errorf("%+v: %v", f, err)
		}
	}
}

// TestRestoredMachinesUnderFaults restores any voter, the leader included, beside peers that were cut off, paused or
// restarted since the snapshot. The links then return in any order, so its messages may well come before its heartbeats.
func TestRestoredMachinesUnderFaults(t *testing.T) {
	sweep(t, 150, 6, func(seed int, trace io.Writer) error {
		untilSnapshot := func(trace io.Writer) (*Cluster, *Clients, []*Node) {
			c, clients := startUnderExpiringKeys(seed, trace, mode{})
			c.Run(c.upTo(time.Second))
			all := voters(c, 0)
			c.random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
			return c, clients, all
		}
		_, _, copies := untilSnapshot(nil)
		c, clients, all := untilSnapshot(trace)
		restored, laggards, holders := all[0], all[1:1+len(all)/2], all[1+len(all)/2:]

		var ids []cluster.NodeID
		for _, n := range laggards {
			ids = append(ids, n.ID)
			pick(c.random, (*Node).Pause, (*Node).Crash, (*Node).Start)(n)
		}
		cutOff(c, ids...)
		gap := 12*time.Second + c.upTo(3*time.Second)
		c.Run(gap)
		for _, n := range holders {
			pick(c.random, (*Node).Pause, (*Node).Crash, (*Node).Crash, (*Node).Start)(n)
		}
		restored.SetWallError(pick(c.random, 0, -gap))
		restored.restore(copies[0].snapshot())
		for _, n := range laggards {
			n.Start()
			n.Resume()
		}
		for range 4 {
			c.SetLinks(func(_, _ cluster.NodeID) Link {
				return pick(c.random, Cut, Link{Delay: time.Millisecond, Loss: 0.5}, Link{Delay: c.upTo(200 * time.Millisecond)})
			})
			c.Run(c.upTo(time.Second))
		}
		c.HealLinks()
		c.Run(3 * time.Second)
		for _, n := range holders {
			n.Start()
			n.Resume()
		}
		return mendClocks(c, clients)
	})
}

// TestPausesAndStepsAreNoFreeze leaves only a bare majority, which one needless restart would stop.
func TestPausesAndStepsAreNoFreeze(t *testing.T) {
	sweep(t, 150, 6, func(seed int, trace io.Writer) error {
		c := New(Options{Seed: uint64(seed), Replicas: 3 + seed%2*2})
		c.ExpectRecovery(SettleWithin)
		majority := c.nodes[:len(c.nodes)/2+1]
		for _, n := range c.nodes[len(majority):] {
			n.PowerOff()
		}
		for range 6 {
			for _, n := range majority {
				n.SetClockRate(1 + pick(c.random, -1.0, 0, 1.0)*guard.DriftPercent/200)
				pick(c.random, (*Node).Pause, (*Node).Crash, (*Node).Start)(n)
				c.After(c.upTo(time.Second), func() { n.SetWallError(pick(c.random, -time.Hour, 0, 15*time.Second, time.Hour)) })
			}
			c.SetLinks(func(_, _ cluster.NodeID) Link { return pick(c.random, Cut, Link{}, Link{Delay: 12 * time.Second}) })
			c.Run(c.upTo(25 * time.Second))
			for _, n := range majority {
				n.Start()
				n.Resume()
			}
			c.Run(c.upTo(time.Second))
		}
		c.HealLinks()
		if c.Run(20 * time.Second); c.Err() == nil && !majority[0].Ask("SET", "key", "1").Served() {
			return fmt.Errorf("the majority takes no write\n%s", c.Describe(0))
		}
		return c.Err()
	})
}

// TestFrozenMachinesLoseNothing freezes any voters but one under load, and restores none.
func TestFrozenMachinesLoseNothing(t *testing.T) {
	sweep(t, 100, 4, func(seed int, trace io.Writer) error {
		c, clients := startUnderExpiringKeys(seed, trace, mode{})
		c.SetLinks(func(_, _ cluster.NodeID) Link { return Link{Delay: c.upTo(40 * time.Millisecond)} })
		c.Run(c.about(time.Second))
		all := voters(c, 0)
		c.random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
		for _, n := range all[1+c.random.IntN(len(all)-1):] {
			n.Freeze()
			c.After(12*time.Second+pick(c.random, 0, c.upTo(time.Second)), n.Resume)
		}
		c.Run(14 * time.Second)
		return mendClocks(c, clients)
	})
}

// The write is made just before the freeze, or else just after it. Once n2 is wiped, the leader has its only copy.
func TestAFrozenLeaderKeepsEveryAcknowledgedWrite(t *testing.T) {
	for _, test := range []struct {
		afterFreeze bool
		hubs        []cluster.NodeID // each in turn is the only one to hear all the voters, and lacks the write
	}{{false, nil}, {true, nil}, {false, []cluster.NodeID{3}}, {false, []cluster.NodeID{2, 0, 3}}} {
		afterFreeze := test.afterFreeze
		c := New(Options{Seed: 1, Replicas: 3, NoRelay: true})
		c.ExpectRecovery(SettleWithin)
		leader, origin := c.Node(1), c.Node(2)
		c.SetLinks(func(from, to cluster.NodeID) Link {
			if from == 3 || to == 3 {
				return Cut
			}
			return linkIf(to == 1, Link{Delay: 100 * time.Millisecond})
		})
		c.Run(time.Second)
		freeze := func() {
			leader.Freeze()
			origin.Freeze()
			c.Run(12 * time.Second)
			leader.Resume()
			origin.Resume()
		}
		if afterFreeze {
			freeze()
			c.Run(500 * time.Millisecond)
		}
		write := origin.Submit("SET", "key", "1")
		c.Run(50 * time.Millisecond)
		c.SetLink(2, 1, Cut) // the write is on its way, and its acknowledgement will be lost
		if c.Run(100 * time.Millisecond); !afterFreeze {
			freeze()
		}
		origin.Wipe()
		c.HealLinks()
		c.Run(time.Second)
		origin.Start()
		for _, hub := range test.hubs {
			c.SetLinks(func(from, to cluster.NodeID) Link { return linkIf(from != hub && to != hub, Cut) })
			c.Run(3 * time.Second)
		}
		c.HealLinks()
		c.ExpectRecovery(SettleWithin)
		if read := leader.Ask("GET", "key"); c.Err() != nil || (write.Served() || !afterFreeze) && read.Reply != "$1\r\n1\r\n" {
			t.Errorf("the write got %q, and the key holds %q; error: %v", write.Reply, read.Reply, c.Err())
		}
	}
}

// n3 has the first of the leader's doubtful entries, with the text of a message that the leader's disk has not kept.
func TestAFrozenLeaderKeepsAWriteThatFollowsAnotherVotersLog(t *testing.T) {
	c := New(Options{Seed: 1, Replicas: 3, NoRelay: true})
	c.ExpectRecovery(SettleWithin)
	leader, origin := c.Node(1), c.Node(2)
	c.SetLinks(func(_, to cluster.NodeID) Link { return linkIf(to == 1, Link{Delay: 100 * time.Millisecond}) })
	c.Node(3).subscribe("SUBSCRIBE", "offers")
	c.Run(time.Second)
	write := origin.Submit("SET", "key", "1")
	c.Run(30 * time.Millisecond)
	c.SetLink(2, 1, Cut)
	c.Run(40 * time.Millisecond)
	c.SetLink(3, 1, Cut)
	leader.Submit("PUBLISH", "offers", "<m1>")
	c.Run(20 * time.Millisecond)
	c.SetLink(1, 3, Cut)
	c.SetLink(2, 3, Cut)
	if c.Run(50 * time.Millisecond); !write.Served() {
		t.Fatalf("the write got %q", write.Reply)
	}
	leader.Freeze()
	origin.Wipe()
	c.Run(12 * time.Second)
	c.HealLinks()
	leader.Resume()
	c.Run(time.Second)
	origin.Start()
	c.ExpectRecovery(SettleWithin)
	if read := leader.Ask("GET", "key"); c.Err() != nil || read.Reply != "$1\r\n1\r\n" {
		t.Errorf("the key holds %q; error: %v", read.Reply, c.Err())
	}
}
