package core_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/sim"
)

// ledCluster returns a cluster whose only group is led by n1, and in which n6 is no member.
func ledCluster(t *testing.T, o sim.Options) *sim.Cluster {
	t.Helper()
	o.Spares, o.Zones = 1, 3
	c := sim.New(o)
	if c.Run(4*time.Second + time.Duration(o.Seed)*time.Millisecond); c.Leader(0) != c.Node(1) {
		t.Fatalf("n1 does not lead:\n%s", c.Describe(0))
	}
	t.Cleanup(func() {
		if err := c.Err(); err != nil {
			t.Error(err)
		}
	})
	return c
}

// timeWrite returns how long a node takes to serve a write.
func timeWrite(t *testing.T, n *sim.Node) time.Duration {
	t.Helper()
	call := n.Ask("INCR", "counter")
	if !call.Served() {
		t.Fatalf("%s answered a write with %q", n.Name, call.Reply)
	}
	return call.EndedAt - call.BeganAt
}

func setLinksOf(c *sim.Cluster, id cluster.NodeID, l sim.Link) {
	for _, other := range c.Nodes() {
		c.SetLink(id, other.ID, l)
		c.SetLink(other.ID, id, l)
	}
}

func TestAKilledLeaderIsReplacedAtOnce(t *testing.T) {
	for loss, limits := range map[float64][2]time.Duration{0: {12, 15}, 0.3: {30, 100}} {
		var took []time.Duration
		for seed := range uint64(30) {
			c, lossy := ledCluster(t, sim.Options{Seed: seed}), sim.Healthy
			lossy.Loss = loss
			c.SetLinks(func(_, _ cluster.NodeID) sim.Link { return lossy })
			c.Run(2 * time.Second)
			c.Node(1).Kill()
			took = append(took, timeWrite(t, c.Node(3)))
			if last := c.Events[len(c.Events)-1]; last.Kind != "elected" || last.Reason != "died" {
				t.Errorf("seed %d: the last event is %+v", seed, last)
			}
		}
		slices.Sort(took)
		median, worst := took[len(took)/2], took[len(took)-1]
		if t.Logf("loss %v: median %v, worst %v", loss, median, worst); median > limits[0]*time.Millisecond || worst > limits[1]*time.Millisecond {
			t.Errorf("with loss of %v, writes took %v", loss, took)
		}
	}
}

func TestOneMemberThatHearsOfADeathTellsTheOthers(t *testing.T) {
	c := ledCluster(t, sim.Options{})
	for _, id := range []cluster.NodeID{2, 3, 4} {
		c.SetLink(1, id, sim.Cut)
	}
	if c.Node(1).Kill(); timeWrite(t, c.Node(3)) > 20*time.Millisecond {
		t.Error("the write waited for the support to run out")
	}
}

func TestLatePacketsOfADeadLeaderGetItNoSupport(t *testing.T) {
	c := ledCluster(t, sim.Options{NoRelay: true})
	setLinksOf(c, 1, sim.Link{Delay: 100 * time.Millisecond})
	c.Run(time.Second)
	setLinksOf(c, 1, sim.Healthy) // so the notice overtakes three heartbeats
	c.Node(1).Kill()
	c.Node(2).Kill()
	c.Node(3).Kill()
	c.Run(150 * time.Millisecond)
	if reply := c.Node(4).Ask("INCR", "counter").Reply; !strings.HasPrefix(reply, "-CLUSTERDOWN") {
		t.Errorf("a write got %q, so it was sent to the dead leader", reply)
	}
}

func TestForgedAndOldNoticesChangeNothing(t *testing.T) {
	c := ledCluster(t, sim.Options{})
	old := c.Node(2).Notice()
	c.Node(2).Kill()
	c.Run(200 * time.Millisecond)
	c.Node(2).Start()
	c.Run(4 * time.Second)
	c.Node(1).Kill()
	if c.Run(time.Second); c.Leader(0) != c.Node(2) {
		t.Fatal("n2 did not take over")
	}
	forged, renamed, events := c.Node(2).Notice(), c.Node(3).Notice(), len(c.Events)
	forged.Packet[len(forged.Packet)-1] ^= 1
	renamed.Packet[2] = 2
	for _, notice := range []sim.Notice{old, forged, renamed} {
		notice.Send()
	}
	if c.Run(time.Second); len(c.Events) > events {
		t.Errorf("they caused %+v", c.Events[events:])
	}
}

func TestAFalseNoticeIsHeededOnlyOnce(t *testing.T) {
	c := ledCluster(t, sim.Options{})
	sendAll := func() {
		for _, n := range c.Nodes() {
			n.Notice().Send()
		}
		c.Run(3 * time.Second)
	}
	sendAll()
	for _, n := range c.Nodes() {
		timeWrite(t, n)
	}
	events := len(c.Events)
	if sendAll(); len(c.Events) > events {
		t.Errorf("their replay caused %+v", c.Events[events:])
	}
}

// The old leader is paused, so it wakes with every reason to think that it still leads.
func TestAFalseNoticeGivesNoStaleRead(t *testing.T) {
	for seed := range uint64(20) {
		c := ledCluster(t, sim.Options{Seed: seed, LeaseReads: seed%4 == 0})
		c.Node(1).Ask("SET", "x", "old")
		c.Node(1).Notice().Send()
		c.Node(1).Pause()
		c.Run(2 * time.Millisecond)
		setLinksOf(c, 1, sim.Cut)
		c.Node(3).Ask("SET", "x", "new")
		setLinksOf(c, 1, sim.Link{Delay: time.Millisecond, Jitter: 20 * time.Millisecond, Loss: 0.4})
		c.Node(1).Resume()
		if reply := c.Node(1).Ask("GET", "x").Reply; strings.Contains(reply, "old") {
			t.Errorf("seed %d: the old leader read %q", seed, reply)
		}
	}
}

func TestANodeOutsideAGroupLosesLittleTimeToADeath(t *testing.T) {
	const nearest = 3 // the member in the zone of n6
	for name, test := range map[string]struct {
		dead  cluster.NodeID
		die   func(*sim.Node)
		after time.Duration
		limit time.Duration
	}{
		"its nearest member is killed":          {nearest, (*sim.Node).Kill, 0, 10 * time.Millisecond},
		"that member's machine has gone silent": {nearest, (*sim.Node).Crash, 500 * time.Millisecond, 10 * time.Millisecond},
		"the leader is killed":                  {1, (*sim.Node).Kill, 0, 45 * time.Millisecond},
	} {
		for seed := range uint64(10) {
			c := ledCluster(t, sim.Options{Seed: 3 * seed})
			timeWrite(t, c.Node(6))
			test.die(c.Node(test.dead))
			c.Run(test.after)
			if took := timeWrite(t, c.Node(6)); took > test.limit {
				t.Errorf("%s, seed %d: a write took %v", name, seed, took)
			}
		}
	}
}

// A node that has not yet learned who leads sends through a member, which passes the write on to the dead leader.
func TestAWriteThatAMemberPassedOnToADeadLeaderIsRepeatedAtOnce(t *testing.T) {
	for seed := range uint64(10) {
		for after := time.Duration(0); after < 2*time.Millisecond; after += 500 * time.Microsecond {
			c := ledCluster(t, sim.Options{Seed: 3 * seed})
			c.After(after, c.Node(1).Kill)
			if took := timeWrite(t, c.Node(6)); took > 45*time.Millisecond {
				t.Errorf("seed %d, killed after %v: a write took %v", seed, after, took)
			}
		}
	}
}

// On slow links it takes the member's news of the death to repeat the write before a timeout.
func TestAWriteThatAFarMemberPassedOnToADeadLeaderIsRepeatedAtOnce(t *testing.T) {
	const delay = 20 * time.Millisecond
	for seed := range uint64(5) {
		for after := 2 * delay; after <= 4*delay; after += delay / 2 {
			c := ledCluster(t, sim.Options{Seed: seed})
			c.SetLinks(func(_, _ cluster.NodeID) sim.Link { return sim.Link{Delay: delay} })
			c.Run(2 * time.Second)
			c.After(after, c.Node(1).Kill)
			if took := timeWrite(t, c.Node(6)); took > 17*delay {
				t.Errorf("seed %d, killed after %v: a write took %v", seed, after, took)
			}
		}
	}
}

func TestTheFirstWriteFromOutsideAGroupWithNoMajorityIsRefused(t *testing.T) {
	for name, die := range map[string]func(*sim.Node){"killed": (*sim.Node).Kill, "silent": (*sim.Node).Crash} {
		for _, dead := range [][]cluster.NodeID{{1, 2, 3}, {1, 2, 4}, {3, 4, 5}} {
			c := ledCluster(t, sim.Options{})
			timeWrite(t, c.Node(6))
			for _, id := range dead {
				die(c.Node(id))
			}
			c.Run(500 * time.Millisecond)
			if reply := c.Node(6).Ask("INCR", "counter").Reply; !strings.HasPrefix(reply, "-CLUSTERDOWN") {
				t.Errorf("with %v %s, a write got %q", dead, name, reply)
			}
		}
	}
}
