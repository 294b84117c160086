package sim

import (
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/guard"
	"github.com/tarrow/holdfast/internal/host"
	"github.com/tarrow/holdfast/internal/replica"
)

// maxGoodDelay is the longest delay that a connected majority must put up with.
const maxGoodDelay = 290 * time.Millisecond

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

// resetSparedLinks makes the delays within the spared majority jump.
func (f *faults) resetSparedLinks() {
	ceiling := pick(f.random, 0, 20*time.Millisecond, maxGoodDelay, maxGoodDelay)
	uniform := f.chance(0.5)
	for _, from := range f.spared {
		for _, to := range f.spared {
			l := Healthy
			if ceiling > 0 && uniform {
				l = Link{Delay: ceiling}
			} else if ceiling > 0 {
				l = Link{Delay: f.upTo(ceiling)}
				l.Jitter = f.upTo(ceiling - l.Delay)
			}
			f.SetLink(from.ID, to.ID, l)
		}
	}
}

func (f *faults) badLink() Link {
	l := Healthy
	for range 1 + f.random.IntN(2) {
		switch f.random.IntN(9) {
		case 0, 1:
			return Cut
		case 2:
			l.Loss = pick(f.random, 0.05, 0.3, 0.6, 0.9)
		case 3:
			l.Loss, l.Burst = 0.02, f.upTo(time.Second)
		case 4:
			l.Duplicate = f.random.Float64()
		case 5:
			l.Jitter = f.upTo(pick(f.random, 10*time.Millisecond, 500*time.Millisecond))
		case 6:
			l.Delay = f.upTo(pick(f.random, maxGoodDelay, time.Second))
		case 7:
			l.Up, l.Down = f.upTo(2*time.Second), f.upTo(time.Second)
		default:
			l.MTU = pick(f.random, 200, 600, 1200)
		}
	}
	return l
}

// spoil sets the links that choose does not leave healthy, for a while.
func (f *faults) spoil(choose func(from, to *Node) Link) {
	var spoiled [][2]cluster.NodeID
	for _, from := range f.nodes {
		for _, to := range f.nodes {
			if l := choose(from, to); l != Healthy && !(f.isSpared(from) && f.isSpared(to)) {
				f.SetLink(from.ID, to.ID, l)
				spoiled = append(spoiled, [2]cluster.NodeID{from.ID, to.ID})
			}
		}
	}
	f.later(func() {
		for _, ends := range spoiled {
			f.SetLink(ends[0], ends[1], Healthy)
		}
	})
}

func linkIf(bad bool, l Link) Link {
	if bad {
		return l
	}
	return Healthy
}

func (f *faults) spoilLink(n *Node) {
	other, l, both := pick(f.random, f.nodes...), f.badLink(), f.chance(0.5)
	f.spoil(func(from, to *Node) Link {
		return linkIf(from == n && to == other || both && from == other && to == n, l)
	})
}

func (f *faults) spoilNodeLinks(n *Node) {
	in, out := linkIf(f.chance(0.7), f.badLink()), linkIf(f.chance(0.7), f.badLink())
	f.spoil(func(from, to *Node) Link {
		if to == n {
			return in
		}
		return linkIf(from == n, out)
	})
}

func (f *faults) spoilAllLinks(*Node) {
	share := f.random.Float64()
	f.spoil(func(_, _ *Node) Link { return linkIf(f.chance(share), f.badLink()) })
}

func (f *faults) partition(*Node) {
	sides := f.random.Uint64()
	f.spoil(func(from, to *Node) Link { return linkIf(sides>>from.ID&1 != sides>>to.ID&1, Cut) })
}

func (f *faults) isolate(n *Node) {
	f.spoil(func(from, to *Node) Link { return linkIf(from == n || to == n, Cut) })
}

// scramble gives every link a state of its own until the act ends, so that only
// the spared majority is sure to work.
func (f *faults) scramble() {
	share := pick(f.random, 0.3, 0.6, 1)
	f.SetLinks(func(from, to cluster.NodeID) Link {
		if f.isSpared(f.Node(from)) && f.isSpared(f.Node(to)) {
			return f.Link(from, to)
		}
		return linkIf(f.chance(share), f.badLink())
	})
}

// strand mutes a leader until someone asks for real votes, then strikes that
// candidate and lets the leader be heard again. It leaves replicas in a term that
// has no leader, and late requests for votes on the wire.
func (f *faults) strand(*Node) {
	g, act, deadline := f.anyGroup(), f.act, f.Now()+2*time.Second
	leader := f.Leader(g)
	if leader == nil || f.isSpared(leader) || f.stranding {
		return
	}
	setVoice := func(l Link) {
		for _, to := range f.nodes {
			f.SetLink(leader.ID, to.ID, l)
		}
	}
	var watch func()
	watch = func() {
		i := slices.IndexFunc(f.nodes, func(n *Node) bool { return standsForElection(n, g) && !f.isSpared(n) })
		if f.stranding = f.act == act && i < 0 && f.Now() < deadline; f.stranding {
			f.After(250*time.Microsecond, watch)
			return
		}
		if f.act == act {
			setVoice(Healthy)
		}
		if f.act == act && i >= 0 {
			pick(f.random, f.muffle, f.muffle, f.muffle, f.isolate, f.crash, f.loseData)(f.nodes[i])
		}
	}
	setVoice(Cut)
	watch()
}

// standsForElection reports whether a node is syncing its vote for itself.
func standsForElection(n *Node, g cluster.GroupID) bool {
	return n.Running() && slices.ContainsFunc(n.process.unsynced, func(b batch) bool {
		return slices.ContainsFunc(b.writes, func(w replica.Write) bool {
			return w.Group == g && w.Ballot.Vote == n.ID && w.Ballot.Term > n.cluster.records[g].term
		})
	})
}

// muffle makes what a node sends arrive late or never, at all but one other.
func (f *faults) muffle(n *Node) {
	listener := pick(f.random, f.nodes...)
	f.spoil(func(from, to *Node) Link {
		return linkIf(from == n && to != listener, pick(f.random, Cut, Link{Delay: f.upTo(2 * time.Second)}))
	})
}

// deafen makes a node hear late. On a leader, its followers then see commits
// long before it does.
func (f *faults) deafen(n *Node) {
	late := Link{Delay: f.upTo(maxGoodDelay)}
	f.spoil(func(_, to *Node) Link { return linkIf(to == n, late) })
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
