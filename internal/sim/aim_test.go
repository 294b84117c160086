package sim

import (
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// briefly returns a delay on the scale of a sync, a fast round trip or a slow one.
func (f *faults) briefly() time.Duration {
	return f.upTo(pick(f.random, time.Millisecond, 10*time.Millisecond, 300*time.Millisecond))
}

// aim ties one of the run's faults to one kind of moment, for the whole run. The fault
// strikes the node that reached the moment, or the leader, or any node.
func (f *faults) aim() {
	target, kind, victims := moment(f.random.IntN(int(moments))), pick(f.random, f.kinds...), f.random.IntN(4)
	var notBefore time.Duration
	f.observers = append(f.observers, func(m moment, n *Node) {
		if m != target || !f.striking || f.Now() < notBefore || f.chance(0.3) {
			return
		}
		notBefore = f.Now() + f.upTo(2*time.Second)
		f.soon(f.briefly(), func() {
			if victim := []*Node{n, n, f.Leader(f.anyGroup()), pick(f.random, f.nodes...)}[victims]; victim != nil && f.mayStrike(victim) {
				kind(f, victim)
			}
		})
	})
}

// once calls then, outside any turn, when a node next reaches a moment in this act.
func (f *faults) once(target moment, then func(*Node)) {
	f.onceIf(target, func(*Node) bool { return true }, then)
}

func (f *faults) onceIf(target moment, fits func(*Node) bool, then func(*Node)) {
	act, waiting := f.act, true
	f.observers = append(f.observers, func(m moment, n *Node) {
		if waiting && m == target && f.act == act && fits(n) {
			waiting = false
			f.soon(0, func() { then(n) })
		}
	})
}

// forgetWhileCommitting makes a follower lose an entry between acknowledging it and its
// commit. The leader's disk and links lag, so that few others hold the entry, and the
// leader fails as soon as it has committed. Other faults wait until this one has played out.
func (f *faults) forgetWhileCommitting(*Node) {
	g := f.anyGroup()
	leader := f.Leader(g)
	if leader == nil || !f.mayStrike(leader) {
		return
	}
	f.quietUntil = f.Now() + time.Second
	lagging := f.workingDisk()
	lagging.LogStalled = f.chance(0.8)
	leader.SetDisk(lagging)
	f.soon(time.Second, func() { leader.SetDisk(f.workingDisk()) })
	near := pick(f.random, voters(f.Cluster, g)...)
	f.spoil(func(from, to *Node) Link {
		return linkIf(from == leader && to != near, Link{Delay: f.upTo(maxGoodDelay)})
	})
	f.onceIf(syncedEntries, func(n *Node) bool { return n != leader && f.Members(g).IsVoter(n.ID) }, func(follower *Node) {
		f.soon(f.briefly(), func() { f.forgetUnheard(follower, leader) })
	})
}

func (f *faults) forgetUnheard(follower, leader *Node) {
	if !f.mayStrike(follower) || !f.mayStrike(leader) {
		return
	}
	if f.chance(0.8) {
		f.spoil(func(from, to *Node) Link {
			return linkIf(from == leader && to == follower || from == follower && to == leader, Cut)
		})
	}
	f.loseData(follower)
	follower.Start()
	f.onceIf(committed, func(n *Node) bool { return n != follower }, func(*Node) {
		f.soon(f.briefly(), func() {
			if f.mayStrike(leader) {
				pick(f.random, f.crash, f.powerOff)(leader)
				f.partitionByHolders(nil)
			}
		})
	})
}

// partitionByHolders cuts the nodes that hold a group's last committed entry off from
// those that do not, which must then elect nobody. Other faults wait meanwhile.
func (f *faults) partitionByHolders(*Node) {
	g := f.anyGroup()
	var holders []cluster.NodeID
	for _, n := range f.nodes {
		if s := n.image.groups.of(g); max(s.last().Index, s.data.applied.Index) >= f.records.of(g).lastApplied() {
			holders = append(holders, n.ID)
		}
	}
	span := f.about(2 * time.Second)
	f.splitFor(span, holders)
	f.quietUntil = f.Now() + span
}
