package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/sim"
)

// startShared has disks that take about 12,000 increments a second.
func startShared(t *testing.T, users ...string) *sim.Cluster {
	return startSharedGroups(t, 1, users...)
}

func startSharedGroups(t *testing.T, groups int, users ...string) *sim.Cluster {
	c := sim.New(sim.Options{Seed: 1, Groups: groups, Users: sim.NewUsers(users...)})
	c.Run(2 * time.Second)
	changeDisks(c, func(d *sim.Disk) { d.BytesPerSecond = 700 << 10 })
	t.Cleanup(func() {
		if c.Err() != nil {
			t.Error(c.Err())
		}
	})
	return c
}

func changeDisks(c *sim.Cluster, change func(*sim.Disk)) {
	for _, n := range c.Nodes() {
		disk := n.Disk()
		change(&disk)
		n.SetDisk(disk)
	}
}

// tenant is a user's load at one node: so many clients that never pause, and so many new ones in each millisecond.
type tenant struct {
	user           string
	node           *sim.Node
	busy, arriving int
	scattered      bool // over all slots

	last, calls []*sim.Call
}

func runTenants(c *sim.Cluster, length time.Duration, tenants ...*tenant) {
	for end := c.Now() + length; c.Now() < end; c.Run(time.Millisecond) {
		for _, t := range tenants {
			t.last = slices.DeleteFunc(t.last, func(call *sim.Call) bool { return call.Ended })
			for range max(t.busy-len(t.last), t.arriving) {
				key := "x"
				if t.scattered {
					key = fmt.Sprint(len(t.calls) % 1000)
				}
				call := t.node.SubmitAs(t.user, "INCR", key)
				t.last, t.calls = append(t.last, call), append(t.calls, call)
			}
		}
	}
}

// waits returns the median and the 99th percentile of the calls that have ended.
func (t *tenant) waits() (median, p99 time.Duration) {
	var all []time.Duration
	for _, call := range t.calls {
		if call.Ended {
			all = append(all, call.EndedAt-call.BeganAt)
		}
	}
	slices.Sort(all)
	return all[len(all)/2], all[len(all)*99/100]
}

func TestALightUserPassesAFlood(t *testing.T) {
	measure := func(c *sim.Cluster, flooder string, lightAt int) (median, p99 time.Duration, flooded int) {
		light := &tenant{user: "default", node: c.Nodes()[lightAt], arriving: 1}
		tenants := []*tenant{light, {user: flooder, node: c.Node(2), busy: 900}, {user: flooder, node: c.Node(3), busy: 900}}
		runTenants(c, 500*time.Millisecond, tenants...)
		light.calls, tenants[1].calls, tenants[2].calls = nil, nil, nil
		runTenants(c, 2*time.Second, tenants...)
		c.Run(time.Second)
		if e := endingsOf(light.calls); e.served != len(light.calls) {
			t.Errorf("the light user's writes ended as %+v", e)
		}
		median, p99 = light.waits()
		return median, p99, endingsOf(tenants[1].calls).served + endingsOf(tenants[2].calls).served
	}
	unshared, _, most := measure(startShared(t), "default", 3)
	for _, lightAt := range []int{1, 3} { // one of the flood's nodes, and another
		median, p99, flooded := measure(startShared(t, "flood"), "flood", lightAt)
		t.Logf("the median is %v and the p99 %v, beside %d writes; as one user, the median is %v beside %d", median, p99, flooded, unshared, most)
		if median > 20*time.Millisecond || p99 > 50*time.Millisecond || unshared < 80*time.Millisecond || flooded < most*3/4 {
			t.Error("the light user waited, the flood was starved, or it was no flood")
		}
	}
}

func TestAUserGainsNothingByMoreClients(t *testing.T) {
	c := startShared(t, "few", "many")
	few, many := &tenant{user: "few", node: c.Node(2), busy: 150}, &tenant{user: "many", node: c.Node(3), busy: 1000}
	runTenants(c, time.Second, many)
	runTenants(c, time.Second, few, many)
	few.calls, many.calls = nil, nil
	runTenants(c, 2*time.Second, few, many)
	if a, b := endingsOf(few.calls).served, endingsOf(many.calls).served; a < b/2 || b < a/2 {
		t.Errorf("150 clients made %d writes, and 1,000 made %d", a, b)
	}
}

func TestAUserGainsNothingAtTheLeadersNode(t *testing.T) {
	c := startShared(t, "near", "far")
	near, far := &tenant{user: "near", node: c.Leader(0), busy: 900}, &tenant{user: "far", node: c.Node(3), busy: 900}
	runTenants(c, time.Second, near, far)
	near.calls, far.calls = nil, nil
	runTenants(c, 2*time.Second, near, far)
	a, b := endingsOf(near.calls).served, endingsOf(far.calls).served
	if t.Logf("%d writes were made at the leader, and %d at a follower", a, b); a < b/2 || b < a/2 {
		t.Error("the shares were unequal")
	}
}

// expectPrompt runs a light user beside a flood.
func expectPrompt(t *testing.T, c *sim.Cluster, light, flood *tenant) {
	t.Helper()
	runTenants(c, 500*time.Millisecond, light, flood)
	light.calls = nil
	runTenants(c, 2*time.Second, light, flood)
	c.Run(3 * time.Second)
	median, p99 := light.waits()
	e := endingsOf(light.calls)
	if t.Logf("the median is %v and the p99 %v; the writes ended as %+v", median, p99, e); median > 20*time.Millisecond || p99 > 50*time.Millisecond || e.served != len(light.calls) {
		t.Error("the light user waited, or was refused")
	}
}

// startSharedWithSlowLeader has a leader that applies about half of what the disks take.
func startSharedWithSlowLeader(t *testing.T) *sim.Cluster {
	c := startShared(t, "flood")
	disk := c.Leader(0).Disk()
	disk.JobBytes = 20
	c.Leader(0).SetDisk(disk)
	return c
}

// The flood's first writes, which no gate holds back yet, make the leader shed.
func TestASuddenFloodGetsNoLightUserRefused(t *testing.T) {
	c := startSharedWithSlowLeader(t)
	light := &tenant{user: "default", node: c.Node(2), arriving: 1}
	runTenants(c, 600*time.Millisecond, light, &tenant{user: "flood", node: c.Node(2), busy: 3000}, &tenant{user: "flood", node: c.Node(3), busy: 3000})
	c.Run(3 * time.Second)
	if e := endingsOf(light.calls); e.served != len(light.calls) || readCounters(c.Leader(0)).Shed == 0 {
		t.Errorf("the leader shed %d requests, and the light user's writes ended as %+v", readCounters(c.Leader(0)).Shed, e)
	}
	var symptom error
	if _, p99 := light.waits(); p99 > 50*time.Millisecond {
		symptom = knownbug.UpTo(time.Second, p99, fmt.Errorf("the light user's p99 was %v", p99))
	}
	knownbug.Expect(t, "S959", symptom)
}

func TestALightUserAtASlowLeaderPassesAFloodAtAFollower(t *testing.T) {
	c := startSharedWithSlowLeader(t)
	expectPrompt(t, c, &tenant{user: "default", node: c.Leader(0), arriving: 1}, &tenant{user: "flood", node: c.Node(2), busy: 900})
}

func TestALightUserPassesAFloodWhileOneNodeIsFar(t *testing.T) {
	c := startShared(t, "flood")
	c.SetLinks(func(from, to cluster.NodeID) sim.Link {
		if from == 5 || to == 5 {
			return sim.Link{Delay: 50 * time.Millisecond}
		}
		return sim.Link{Delay: time.Millisecond}
	})
	expectPrompt(t, c, &tenant{user: "default", node: c.Node(3), arriving: 1}, &tenant{user: "flood", node: c.Node(2), busy: 900})
}

func TestAFloodGainsNoLongerQueueByManyGroups(t *testing.T) {
	c := startSharedGroups(t, 16, "flood")
	light, flood := &tenant{user: "default", node: c.Node(3), arriving: 1}, &tenant{user: "flood", node: c.Node(2), busy: 900, scattered: true}
	runTenants(c, time.Second, light, flood)
	light.calls = nil
	runTenants(c, 2*time.Second, light, flood)
	var symptom error
	if median, _ := light.waits(); median > 20*time.Millisecond {
		symptom = knownbug.UpTo(100*time.Millisecond, median, fmt.Errorf("the light user's median was %v", median))
	}
	knownbug.Expect(t, "S959", symptom)
}

func TestSlowSyncsGetNoUserOfManyGroupsRefused(t *testing.T) {
	for _, sync := range []time.Duration{15 * time.Millisecond, 100 * time.Millisecond} {
		c := startSharedGroups(t, 16, "app")
		app := &tenant{user: "app", node: c.Node(2), arriving: 3, scattered: true}
		runTenants(c, 300*time.Millisecond, app)
		changeDisks(c, func(d *sim.Disk) { d.Sync = sync })
		runTenants(c, 2*time.Second, app)
		c.Run(3 * time.Second)
		median, p99 := app.waits()
		if t.Logf("with syncs of %v, the median is %v and the p99 %v", sync, median, p99); endingsOf(app.calls).served != len(app.calls) {
			t.Errorf("with syncs of %v, the writes ended as %+v", sync, endingsOf(app.calls))
		}
	}
}

// A user that wants a third of what the group can do must not be taken for a flood.
func TestAFaultIsNoReasonToRefuseAUser(t *testing.T) {
	for name, fault := range map[string]func(*sim.Cluster){
		"slow syncs":      func(c *sim.Cluster) { changeDisks(c, func(d *sim.Disk) { d.Sync = 15 * time.Millisecond }) },
		"very slow syncs": func(c *sim.Cluster) { changeDisks(c, func(d *sim.Disk) { d.Sync = 100 * time.Millisecond }) },
		"slow links":      func(c *sim.Cluster) { setAllLinks(c, sim.Link{Delay: 100 * time.Millisecond}) },
		"lossy links":     func(c *sim.Cluster) { setAllLinks(c, sim.Link{Delay: time.Millisecond, Loss: 0.3}) },
		"an election":     func(c *sim.Cluster) { c.Leader(0).PowerOff() },
	} {
		c := startShared(t, "app")
		app := &tenant{user: "app", node: c.Node(2), arriving: 4}
		runTenants(c, 500*time.Millisecond, app)
		fault(c)
		runTenants(c, 3*time.Second, app)
		c.Run(3 * time.Second)
		median, p99 := app.waits()
		if t.Logf("%s: the median is %v, and the p99 %v", name, median, p99); endingsOf(app.calls).served != len(app.calls) {
			t.Errorf("%s: the writes ended as %+v", name, endingsOf(app.calls))
		}
	}
}

// The disks slow down too late for one probe to find it, and long before the next.
func TestAUserIsNotRefusedWhileItsGateAwaitsAProbe(t *testing.T) {
	c := startShared(t, "app")
	app := &tenant{user: "app", node: c.Node(2), arriving: 4}
	runTenants(c, 300*time.Millisecond, app)
	changeDisks(c, func(d *sim.Disk) { d.Sync = 15 * time.Millisecond })
	runTenants(c, 1500*time.Millisecond, app)
	c.Run(2 * time.Second)
	if e := endingsOf(app.calls); e.served != len(app.calls) {
		t.Errorf("the writes ended as %+v", e)
	}
}

func setAllLinks(c *sim.Cluster, link sim.Link) {
	c.SetLinks(func(_, _ cluster.NodeID) sim.Link { return link })
}

func TestAFloodThatFillsANodeLeavesRoomForOthers(t *testing.T) {
	c := startShared(t, "flood")
	flood := &tenant{user: "flood", node: c.Node(2), busy: 40_000}
	runTenants(c, 3*time.Millisecond, flood)
	if call := c.Node(2).Ask("INCR", "x"); !call.Served() || endingsOf(flood.calls).refused == 0 {
		t.Errorf("the other user got %q, while the flood stood at %+v", call.Reply, endingsOf(flood.calls))
	}
}
