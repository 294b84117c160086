package sim

import (
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/guard"
	"github.com/tarrow/holdfast/internal/host"
	"github.com/tarrow/holdfast/internal/replica"
)

// faults injects faults at random. Each run draws its own few kinds and its own
// pace, which finds more than a blend of all kinds in every run would.
type faults struct {
	*Cluster
	kinds     []func(*faults, *Node)
	gap       time.Duration
	stranding bool
	act       int // changes when the faults of one act end

	// spared nodes stay up, and connected to each other below the timeout.
	spared []*Node
	// Only a minority may have forgotten something, or have a wrong wall clock.
	minority        int
	amnesiac, liars []*Node
	images          map[*Node]Image
	retiring        map[*Node]*process
}

var faultKinds = []func(*faults, *Node){
	(*faults).spoilLink, (*faults).spoilNodeLinks, (*faults).spoilAllLinks, (*faults).partition, (*faults).isolate,
	(*faults).pause, (*faults).crash, (*faults).powerOff, (*faults).crashMany, (*faults).retire,
	(*faults).loseData, (*faults).spoilDisk, (*faults).drift, (*faults).jumpWall,
	(*faults).changeMembers, (*faults).moveLeader, (*faults).changeMembers, (*faults).strand, (*faults).strand, (*faults).deafen,
}

func newFaults(c *Cluster) *faults {
	f := &faults{
		Cluster: c, gap: pick(c.random, 100*time.Millisecond, 300*time.Millisecond, time.Second),
		minority: (c.Config.Replicas - 1) / 2, images: map[*Node]Image{}, retiring: map[*Node]*process{},
	}
	for range 2 + c.random.IntN(8) {
		f.kinds = append(f.kinds, pick(c.random, faultKinds...))
	}
	for _, i := range c.random.Perm(len(c.nodes))[:f.minority] {
		f.liars = append(f.liars, c.nodes[i])
	}
	for _, n := range c.nodes {
		f.images[n] = n.Image()
		n.SetDisk(f.workingDisk())
	}
	return f
}

// begin starts an act, in which the given nodes are spared.
func (f *faults) begin(spared []*Node) {
	f.act, f.spared = f.act+1, spared
	for _, n := range spared {
		f.Tracef("%s is spared", n.Name)
		f.repair(n)
	}
	if f.resetSparedLinks(); spared != nil && f.chance(0.6) {
		f.scramble()
	}
	act := f.act
	var next func()
	next = func() {
		if f.act == act {
			f.strike()
			f.After(f.upTo(2*f.gap), next)
		}
	}
	f.After(0, next)
}

func (f *faults) end() {
	f.act++
	f.HealLinks()
	for _, n := range f.nodes {
		f.repair(n)
	}
}

func (f *faults) repair(n *Node) {
	if f.retiring[n] == n.process {
		n.Crash()
	}
	n.SetDisk(HealthyDisk)
	n.Start()
	n.Resume()
}

func (f *faults) strike() {
	victim := pick(f.random, f.nodes...)
	if leader := f.Leader(f.anyGroup()); leader != nil && f.chance(0.4) {
		victim = leader
	}
	if f.spared != nil && f.chance(0.1) {
		f.resetSparedLinks()
	}
	if f.chance(0.1) {
		f.images[victim] = victim.Image()
	}
	if !f.isSpared(victim) {
		pick(f.random, f.kinds...)(f, victim)
	}
}

func (f *faults) anyGroup() cluster.GroupID { return cluster.GroupID(f.random.IntN(f.Config.Groups)) }

func (f *faults) isSpared(n *Node) bool { return slices.Contains(f.spared, n) }

// later undoes a fault after a while, unless its act has ended by then.
func (f *faults) later(undo func()) {
	act := f.act
	f.After(f.upTo(pick(f.random, 50*time.Millisecond, 600*time.Millisecond, 2*time.Second, 5*time.Second)), func() {
		if f.act == act {
			undo()
		}
	})
}

// pause also freezes the clock, as a suspended virtual machine's may, if the
// cluster claims to tolerate that.
func (f *faults) pause(n *Node) {
	if f.options.QuorumReads {
		n.Freeze()
	} else {
		n.Pause()
	}
	f.later(n.Resume)
}

func (f *faults) crash(n *Node) {
	n.Crash()
	f.later(n.Start)
}

func (f *faults) powerOff(n *Node) {
	n.PowerOff()
	f.later(n.Start)
}

func (f *faults) crashMany(*Node) {
	fault, share := pick(f.random, f.crash, f.powerOff), pick(f.random, 0.5, 1)
	for _, n := range f.nodes {
		if !f.isSpared(n) && f.chance(share) {
			fault(n)
		}
	}
}

func (f *faults) retire(n *Node) {
	n.tracef("retires")
	n.Do(func(h *host.Host) { h.Retire() })
	f.retiring[n] = n.process
	f.later(func() { f.crash(n) })
}

func (f *faults) loseData(n *Node) {
	f.amnesiac = slices.DeleteFunc(f.amnesiac, func(other *Node) bool { return other == n || f.proven(other) })
	if f.amnesiac = append(f.amnesiac, n); len(f.amnesiac) > f.minority {
		f.amnesiac = f.amnesiac[:f.minority]
		return
	}
	pick(f.random, n.Wipe, n.Damage, func() { n.RollBack(f.images[n]) })()
	pick(f.random, f.crash, f.powerOff)(n)
}

// proven reports whether a node has caught up in every group since it lost data.
func (f *faults) proven(n *Node) bool {
	for i := range f.Config.Groups {
		g := cluster.GroupID(i)
		if s, _ := n.Status(g); f.Members(g).Has(n.ID) && !(s.Ready && trusted(n, g)) {
			return false
		}
	}
	return n.Running()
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
	pick(f.random, f.liars...).SetWallError(pick(f.random, -5*time.Hour, -3*time.Second, 0, 3*time.Second, 5*time.Hour))
}

// changeMembers asks for any step that leaves at least the founding number of
// voters, without the waiting that an operator's tools do.
func (f *faults) changeMembers(n *Node) {
	g := f.anyGroup()
	if leader := f.Leader(g); leader != nil {
		leader.Do(func(*host.Host) {}) // what it has yet to read may commit a change
	}
	members, leader := f.Members(g), f.Leader(g)
	change := replica.Change{Kind: replica.Remove, Node: pick(f.random, f.nodes...).ID}
	switch {
	case leader == nil || f.spared != nil:
		return
	case len(members.Learners) > 0 && f.chance(0.8):
		change = replica.Change{Kind: replica.Promote, Node: members.Learners[0]}
	case len(members.Voters) > f.Config.Replicas && f.chance(0.7):
		change.Node = pick(f.random, members.Voters...)
	case !members.Has(change.Node):
		change.Kind = replica.AddLearner
	case members.IsVoter(change.Node) && len(members.Voters) == f.Config.Replicas:
		change.Kind = replica.Promote // which changes nothing
	}
	leader.Do(func(h *host.Host) {
		_, err := h.Change(g, change)
		leader.tracef("g%d is asked for change %+v: error %v", g, change, err)
	})
	if act := f.act; f.chance(0.9) {
		f.After(f.upTo(pick(f.random, 5*time.Millisecond, 300*time.Millisecond)), func() {
			if f.act == act {
				f.changeMembers(n)
			}
		})
	}
}

func (f *faults) moveLeader(to *Node) {
	if g := f.anyGroup(); f.Leader(g) != nil && f.spared == nil {
		f.Leader(g).Do(func(h *host.Host) { _ = h.MoveLeader(g, pick(f.random, 0, to.ID)) })
	}
}
