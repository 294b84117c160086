package sim

import (
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/guard"
)

// faults injects faults at random. Each run draws its own few kinds and its own
// pace, which finds more than a blend of all kinds in every run would.
type faults struct {
	*Cluster
	kinds      []fault
	gap        time.Duration
	stranding  bool
	act        int  // changes when the faults of one act end
	striking   bool // false in an act that only leaves things as they are
	quietUntil time.Duration

	// spared nodes stay up, connected to each other below the timeout, and a majority
	// of the group sparedIn.
	spared   []*Node
	sparedIn cluster.GroupID
	// absent nodes are left alone until they return, whatever acts pass.
	absent []*Node
	// liars may have wrong wall clocks. They are a minority of any group.
	liars    []*Node
	retiring map[*Node]*process

	operators
	losses
}

func newFaults(c *Cluster, theme theme) *faults {
	f := &faults{
		Cluster: c, gap: pick(c.random, 100*time.Millisecond, 300*time.Millisecond, time.Second),
		kinds: theme.drawKinds(c.random), retiring: map[*Node]*process{}, operators: newOperators(c), losses: newLosses(c),
	}
	for range c.random.IntN(4) {
		f.aim()
	}
	for _, i := range c.random.Perm(len(c.nodes))[:(f.fewestVoters-1)/2] {
		f.liars = append(f.liars, c.nodes[i])
	}
	for _, n := range c.nodes {
		n.SetDisk(f.workingDisk())
	}
	return f
}

// begin starts an act in which anything may fail.
func (f *faults) begin() {
	f.act++
	f.spared = nil
	f.keepStriking()
}

// beginSparing starts an act that spares a majority of a group.
func (f *faults) beginSparing(g cluster.GroupID, spared []*Node) {
	f.act++
	f.spared, f.sparedIn = spared, g
	for _, n := range spared {
		f.Tracef("%s is spared", n.Name)
		f.repair(n)
	}
	if f.resetSparedLinks(); f.chance(0.6) {
		f.scramble()
	}
	f.keepStriking()
}

// leaveStill ends the strikes of an act, and leaves each node that is not spared down or
// up for good, on healthy links. New faults could otherwise free a group that is stuck.
func (f *faults) leaveStill() {
	f.act++
	f.striking = false
	f.HealLinks()
	f.resetSparedLinks()
	for _, n := range f.nodes {
		if !f.isSpared(n) {
			pick(f.random, func() {}, n.Crash, func() { f.repair(n) }, func() { n.PowerOff(); f.repair(n) })()
		}
	}
}

func (f *faults) keepStriking() {
	var next func()
	next = func() {
		f.strike()
		f.soon(f.upTo(2*f.gap), next)
	}
	f.striking = true
	f.soon(0, next)
}

func (f *faults) end() {
	f.act++
	f.striking = false
	f.HealLinks()
	for _, n := range f.nodes {
		f.repair(n)
	}
	f.vouchForShortGroups()
}

func (f *faults) repair(n *Node) {
	if f.retiring[n] == n.process {
		n.Crash()
	}
	f.absent = slices.DeleteFunc(f.absent, func(other *Node) bool { return other == n })
	n.SetDisk(HealthyDisk)
	n.Start()
	n.Resume()
}

func (f *faults) strike() {
	victim := pick(f.random, f.nodes...)
	if leader := f.Leader(f.anyReplicated()); leader != nil && f.chance(0.4) {
		victim = leader
	}
	if f.spared != nil && f.chance(0.1) {
		f.resetSparedLinks()
	}
	if f.chance(0.1) {
		f.keepImage(victim)
	}
	if f.mayStrike(victim) && f.Now() >= f.quietUntil {
		pick(f.random, f.kinds...)(f, victim)
	}
}

func (f *faults) anyGroup() cluster.GroupID { return cluster.GroupID(f.random.IntN(f.Config.Groups)) }

// anyReplicated is anyGroup, or else one that was added, or the catalog if the cluster has one.
func (f *faults) anyReplicated() cluster.GroupID {
	if f.options.Catalog && f.chance(0.4) {
		return cluster.CatalogID
	}
	if f.options.AddedGroups > 0 {
		return cluster.GroupID(pick(f.random, f.Described().GroupsThatAre(cluster.GroupOpen)...))
	}
	return f.anyGroup()
}

func (f *faults) isSpared(n *Node) bool { return slices.Contains(f.spared, n) }

func (f *faults) mayStrike(n *Node) bool { return !f.isSpared(n) && !slices.Contains(f.absent, n) }

// soon calls run after a delay, unless the present act has ended by then.
func (f *faults) soon(delay time.Duration, run func()) {
	act := f.act
	f.After(delay, func() {
		if f.act == act {
			run()
		}
	})
}

// later undoes a fault after a while, unless its act has ended by then.
func (f *faults) later(undo func()) {
	f.soon(f.upTo(pick(f.random, 50*time.Millisecond, 600*time.Millisecond, 2*time.Second, 5*time.Second)), undo)
}

// laterUnlessAbsent is later for what would bring a node back.
func (f *faults) laterUnlessAbsent(n *Node, undo func()) {
	f.later(func() {
		if f.mayStrike(n) {
			undo()
		}
	})
}

// halt also freezes the clock, as a suspended virtual machine's may, if the
// cluster claims to tolerate that.
func (f *faults) halt(n *Node) {
	if !f.options.LeaseReads {
		n.Freeze()
	} else {
		n.Pause()
	}
}

func (f *faults) pause(n *Node) {
	f.halt(n)
	f.laterUnlessAbsent(n, n.Resume)
}

// suspend is a pause in which packets are lost.
func (f *faults) suspend(n *Node) {
	f.isolate(n)
	f.pause(n)
}

func (f *faults) crash(n *Node) {
	n.Crash()
	f.laterUnlessAbsent(n, n.Start)
}

func (f *faults) powerOff(n *Node) {
	n.PowerOff()
	f.laterUnlessAbsent(n, n.Start)
}

func (f *faults) crashMany(*Node) {
	fault, share := pick(f.random, f.crash, f.powerOff), pick(f.random, 0.5, 1)
	for _, n := range f.nodes {
		if f.mayStrike(n) && f.chance(share) {
			fault(n)
		}
	}
}

func (f *faults) retire(n *Node) {
	n.tracef("retires")
	n.Do(func(h *core.Core) { h.Replicas.Retire() })
	f.retiring[n] = n.process
	f.laterUnlessAbsent(n, func() { f.crash(n) })
}

func (f *faults) workingDisk() Disk {
	return Disk{
		Sync:  pick(f.random, 200*time.Microsecond, time.Millisecond, 20*time.Millisecond),
		Apply: pick(f.random, 50*time.Microsecond, time.Millisecond), Flush: pick(f.random, 0, 0.05, 1),
	}
}

func (f *faults) spoilDisk(n *Node) {
	d := f.workingDisk()
	d.Sync *= time.Duration(pick(f.random, 1, 10))
	d.LogStalled, d.DataStalled, d.Full = f.chance(0.4), f.chance(0.3), f.chance(0.3)
	n.SetDisk(d)
	f.later(func() { n.SetDisk(f.workingDisk()) })
}

// drift keeps any two clocks' rates within guard.DriftPercent of each other.
func (f *faults) drift(n *Node) {
	n.SetClockRate(1 + pick(f.random, -1.0, 1.0)*guard.DriftPercent/200)
}

func (f *faults) jumpWall(*Node) {
	if len(f.liars) > 0 {
		pick(f.random, f.liars...).SetWallError(pick(f.random, -5*time.Hour, -3*time.Second, 0, 3*time.Second, 5*time.Hour))
	}
}

func (f *faults) moveLeader(to *Node) {
	if g := f.anyReplicated(); f.Leader(g) != nil && f.spared == nil {
		f.Leader(g).Do(func(h *core.Core) { _ = h.Replicas.MoveLeader(g, pick(f.random, 0, to.ID)) })
	}
}
