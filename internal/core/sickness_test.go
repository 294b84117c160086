package core_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/sim"
)

// A hostFault harms a node until the function that it returns is called.
type hostFault func(*sim.Cluster, *sim.Node) (heal func())

func spoilingLinks(l sim.Link) hostFault {
	return func(c *sim.Cluster, n *sim.Node) func() {
		for _, other := range c.Nodes() {
			c.SetLink(other.ID, n.ID, l)
		}
		return c.HealLinks
	}
}

func spoilingDisk(spoil func(*sim.Disk)) hostFault {
	return func(_ *sim.Cluster, n *sim.Node) func() {
		disk := sim.HealthyDisk
		spoil(&disk)
		n.SetDisk(disk)
		return func() { n.SetDisk(sim.HealthyDisk) }
	}
}

var (
	lateHost       = spoilingLinks(sim.Link{Delay: 40 * time.Millisecond})
	starvedHost    = func(_ *sim.Cluster, n *sim.Node) func() { return n.Stutter(100*time.Millisecond, 500*time.Millisecond) }
	sicknessOfEach = map[string]struct {
		fault hostFault
		kind  string
	}{
		"late":         {lateHost, "slow-host"},
		"stuttering":   {starvedHost, "starved-host"},
		"half deaf":    {spoilingLinks(sim.Link{Delay: time.Millisecond, Loss: 0.5}), "lossy-host"},
		"slow disk":    {spoilingDisk(func(d *sim.Disk) { d.Sync = 80 * time.Millisecond }), "slow-disk"},
		"stalled disk": {spoilingDisk(func(d *sim.Disk) { d.LogStalled = true }), "slow-disk"},
	}
)

// busyCluster has three zones, and a steady trickle of writes.
func busyCluster(t *testing.T, o sim.Options) *sim.Cluster {
	o.Zones = 3
	c := sim.New(o)
	c.Run(5 * time.Second)
	var write func()
	write = func() {
		c.Node(3).Submit("INCR", fmt.Sprint(c.Now()))
		c.After(40*time.Millisecond, write)
	}
	write()
	c.Run(time.Second)
	t.Cleanup(func() {
		if err := c.Err(); err != nil {
			t.Error(err)
		}
	})
	return c
}

func sicknessOf(n *sim.Node) (own core.Sickness, sick, refuges []cluster.NodeID) {
	n.Resume()
	n.Do(func(c *core.Core) {
		sickNodes, refugeNodes := c.SickNodes()
		own, sick, refuges = c.Sickness(), slices.Sorted(maps.Keys(sickNodes)), slices.Sorted(maps.Keys(refugeNodes))
	})
	return own, sick, refuges
}

func expectNoneSick(t *testing.T, c *sim.Cluster, during time.Duration) {
	t.Helper()
	for end := c.Now() + during; c.Now() <= end && c.Err() == nil; c.Run(time.Second) {
		for _, n := range c.Nodes() {
			if own, sick, _ := sicknessOf(n); len(sick) > 0 {
				t.Fatalf("at %v, %s takes %v for sick, and says %+v of itself", c.Now(), n.Name, sick, own)
			}
		}
	}
}

func electionsSince(c *sim.Cluster, since time.Duration) (count int) {
	for _, e := range c.Events {
		if e.Kind == "elected" && e.At >= since {
			count++
		}
	}
	return count
}

func TestAZoneLearnsOfASickNodeInFiveSecondsAndForgetsSlowly(t *testing.T) {
	for layout, o := range map[string]sim.Options{"peers": {}, "strangers": {Nodes: 6, Replicas: 3, Groups: 2}} {
		for name, test := range sicknessOfEach {
			t.Run(layout+", "+name, func(t *testing.T) {
				t.Parallel()
				c := busyCluster(t, o)
				began, heal := c.Now(), test.fault(c, c.Node(2))
				c.Run(4900 * time.Millisecond)
				for _, n := range c.Nodes() {
					own, sick, refuges := sicknessOf(n)
					got := fmt.Sprint(own.Kind, sick, refuges)
					if want := map[cluster.NodeID]string{2: test.kind + "[2] [5]", 5: "[2] []"}[n.ID]; got != want && (want != "" || got != "[] []") {
						t.Errorf("%s says %q, want %q", n.Name, got, want)
					}
				}
				heal()
				c.Run(12 * time.Second)
				if own, _, _ := sicknessOf(c.Node(2)); !own.Passed {
					t.Errorf("soon after its cure, n2 says %+v", own)
				}
				c.Run(10 * time.Second)
				if expectNoneSick(t, c, 0); electionsSince(c, began) > 0 && name != "stalled disk" {
					t.Error("a leader changed")
				}
			})
		}
	}
}

func TestNoNodeIsSickWhenAllAreAlike(t *testing.T) {
	for name, test := range sicknessOfEach {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := busyCluster(t, sim.Options{})
			var heals []func()
			for _, n := range c.Nodes() {
				heals = append(heals, test.fault(c, n))
				c.Run(70 * time.Millisecond)
			}
			expectNoneSick(t, c, 8*time.Second)
			for _, heal := range heals {
				heal()
			}
			expectNoneSick(t, c, 7*time.Second)
		})
	}
}

func TestNoNodeIsSickWhenOnlyLinesAreBad(t *testing.T) {
	for layout, o := range map[string]sim.Options{"peers": {}, "strangers": {Nodes: 6, Replicas: 3, Groups: 2}} {
		for _, bad := range []sim.Link{{Delay: 40 * time.Millisecond}, {Delay: time.Millisecond, Loss: 0.3}, {Jitter: 124 * time.Millisecond, Loss: 0.1}} {
			t.Run(fmt.Sprint(layout, ", ", bad), func(t *testing.T) {
				t.Parallel()
				c := busyCluster(t, o)
				c.SetLinks(func(from, to cluster.NodeID) sim.Link {
					if (from%3 == 1) != (to%3 == 1) { // both lines of the first zone
						return bad
					}
					return sim.Healthy
				})
				expectNoneSick(t, c, 10*time.Second)
			})
		}
	}
}

// The peers of two nodes of a zone may be behind different lines.
func TestNoNodeIsSickWhileItsLinksWithinTheZoneAreSound(t *testing.T) {
	for _, bad := range []sim.Link{{Delay: 40 * time.Millisecond}, {Delay: time.Millisecond, Loss: 0.3}} {
		c := busyCluster(t, sim.Options{NoRelay: true})
		spoilingLinks(bad)(c, c.Node(2))
		c.SetLink(5, 2, sim.Healthy)
		expectNoneSick(t, c, 7*time.Second)
	}
}

func TestANodeThatIsFarBehindIsSick(t *testing.T) {
	c := busyCluster(t, sim.Options{})
	c.Node(2).Kill()
	for i := range 40 {
		c.Node(1).Ask("SET", fmt.Sprint(i), string(make([]byte, 100_000)))
	}
	c.SetLines(func(_, to string) sim.Line {
		if to == "z2" {
			return sim.Line{Mbits: 2, Buffer: 50 * time.Millisecond}
		}
		return sim.Line{}
	})
	c.Node(2).Start()
	c.Run(5 * time.Second)
	if own, _, _ := sicknessOf(c.Node(2)); own.Kind != "far-behind" {
		t.Errorf("n2 says %+v", own)
	}
}

func TestTwoSickNodesThatCannotTalkAreNotEachOthersRefuge(t *testing.T) {
	c := busyCluster(t, sim.Options{NoRelay: true})
	c.SetLinks(func(_, _ cluster.NodeID) sim.Link { return sim.Link{Delay: 20 * time.Millisecond} })
	c.Run(6 * time.Second) // so each has lately heard that the other is well
	c.SetLink(2, 5, sim.Cut)
	c.SetLink(5, 2, sim.Cut)
	starvedHost(c, c.Node(2))
	starvedHost(c, c.Node(5))
	c.Run(5 * time.Second)
	for _, id := range []cluster.NodeID{2, 5} {
		if own, _, refuges := sicknessOf(c.Node(id)); own.Kind == "" || len(refuges) > 0 {
			t.Errorf("n%d says %+v, and has the refuges %v", id, own, refuges)
		}
	}
}

func TestASickLeaderHandsOverOnceAndOnlyIfAskedTo(t *testing.T) {
	for _, fault := range []hostFault{lateHost, starvedHost} {
		for want, yield := range []bool{false, true} {
			c := busyCluster(t, sim.Options{})
			c.Config.YieldWhenSlow = yield
			began, heal := c.Now(), fault(c, c.Node(1))
			c.Run(5 * time.Second)
			soon := electionsSince(c, began)
			c.Run(5 * time.Second)
			heal()
			if c.Run(22 * time.Second); soon != want || electionsSince(c, began) != want {
				t.Errorf("with yield_when_slow %v there were %d elections in 5 s, and %d in all", yield, soon, electionsSince(c, began))
			}
		}
	}
}

func TestALeadThatMakesEveryHostSickDoesNotGoRound(t *testing.T) {
	c := busyCluster(t, sim.Options{})
	c.Config.YieldWhenSlow = true
	began := c.Now()
	for range 36 {
		heal := func() {}
		if leader := c.Leader(0); leader != nil {
			heal = starvedHost(c, leader)
		}
		c.Run(499 * time.Millisecond)
		heal()
	}
	if count := electionsSince(c, began); count != 1 {
		t.Errorf("there were %d elections in 18 s", count)
	}
}

func TestALeaderDoesNotYieldForLossWhichItsLinksMakeUpFor(t *testing.T) {
	c := busyCluster(t, sim.Options{})
	c.Config.YieldWhenSlow = true
	began := c.Now()
	spoilingLinks(sim.Link{Delay: time.Millisecond, Loss: 0.3})(c, c.Node(1))
	c.Run(7 * time.Second)
	if own, _, _ := sicknessOf(c.Node(1)); own.Kind != "lossy-host" || electionsSince(c, began) > 0 {
		t.Errorf("the leader says %+v, after %d elections", own, electionsSince(c, began))
	}
}
