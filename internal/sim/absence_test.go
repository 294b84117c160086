package sim

import (
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// goAway stops a node, and perhaps others up to a minority, while their group goes on
// to other leaders and other members. They return to a world that they do not know.
func (f *faults) goAway(first *Node) {
	g := f.anyGroup()
	remembered := f.Members(g)
	if len(f.absent) > 0 {
		return
	}
	stop := pick(f.random, f.halt, f.halt, (*Node).Crash, (*Node).PowerOff)
	f.absent = []*Node{first}
	for _, n := range voters(f.Cluster, g) {
		if len(f.absent) < (len(remembered.Voters)-1)/2 && f.mayStrike(n) && f.chance(0.7) {
			f.absent = append(f.absent, n)
		}
	}
	away := slices.Clone(f.absent)
	for _, n := range away {
		n.tracef("goes away")
		stop(n)
	}
	reached.add("absences", len(away))
	f.replaceInTurn(g, remembered, 1+f.random.IntN(4), func() {
		f.After(f.upTo(pick(f.random, 100*time.Millisecond, time.Second, 10*time.Second)), func() { f.comeBack(away, remembered) })
	})
}

// replaceInTurn replaces some of the voters that an absent node remembers, with nodes that
// it does not, and moves the leader between times.
func (f *faults) replaceInTurn(g cluster.GroupID, remembered cluster.Members, count int, then func()) {
	left := slices.DeleteFunc(voters(f.Cluster, g), func(n *Node) bool { return !remembered.IsVoter(n.ID) })
	if present := slices.DeleteFunc(slices.Clone(left), func(n *Node) bool { return !f.mayStrike(n) }); len(present) > 0 && f.chance(0.8) {
		left = present
	}
	if count == 0 || len(left) == 0 || f.working == maxOperators {
		then()
		return
	}
	strangers := slices.DeleteFunc(slices.Clone(f.nodes), func(n *Node) bool { return remembered.IsVoter(n.ID) })
	f.replace(g, pick(f.random, left...).ID, strangers, func() {
		f.moveLeader(pick(f.random, f.nodes...))
		f.replaceInTurn(g, remembered, count-1, then)
	})
}

// comeBack often leaves the returning nodes with only the nodes that they remember. What
// was sent to them meanwhile is lost.
func (f *faults) comeBack(away []*Node, remembered cluster.Members) {
	if !f.striking {
		return
	}
	if f.chance(0.7) {
		f.splitFor(f.about(4*time.Second), remembered.Voters)
	}
	if f.chance(0.7) {
		f.strikeRemoved(nil)
	}
	f.After(f.upTo(2*time.Second), func() {
		for _, n := range away {
			if f.striking && slices.Contains(f.absent, n) {
				if n.Paused() && f.chance(0.8) {
					n.process.packets = nil
				}
				n.tracef("comes back")
				f.repair(n)
			}
		}
	})
}

// outlastRetentions lets more time pass than request IDs and keys are kept for. Mostly
// the whole cluster stands still meanwhile, which costs nothing to simulate. Sometimes
// all but the absent nodes run on, so that their own timers run out too.
func (f *faults) outlastRetentions() {
	f.act++
	f.striking = false
	if f.chance(0.1) {
		f.Tracef("a long time passes")
		f.HealLinks()
		for _, n := range f.nodes {
			if f.mayStrike(n) {
				f.repair(n)
			}
		}
		f.Run(100 * time.Second)
		reached.add("long waits", 1)
	} else {
		f.standStill(pick(f.random, 2*time.Minute, 20*time.Minute, time.Hour))
		reached.add("standstills", 1)
	}
	if away := slices.Clone(f.absent); len(away) > 0 {
		f.After(f.upTo(2*time.Second), func() { f.comeBack(away, pick(f.random, f.records.of(f.anyGroup()).lists...)) })
	}
}

func (f *faults) standStill(span time.Duration) {
	for _, n := range f.nodes {
		f.halt(n)
	}
	f.Tracef("everything stands still for %v", span)
	f.now += span
	f.HealLinks()
	for _, n := range f.nodes {
		if f.mayStrike(n) {
			f.After(f.briefly(), func() { f.repair(n) })
		}
	}
}
