package sim

import (
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/replica"
)

// maxGoodDelay is the longest delay that a connected majority must put up with.
const maxGoodDelay = 290 * time.Millisecond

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
	if leader == nil || !f.mayStrike(leader) || f.stranding {
		return
	}
	setVoice := func(l Link) {
		for _, to := range f.nodes {
			f.SetLink(leader.ID, to.ID, l)
		}
	}
	var watch func()
	watch = func() {
		i := slices.IndexFunc(f.nodes, func(n *Node) bool { return standsForElection(n, g) && f.mayStrike(n) })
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
			return w.Group == g && w.VoteState.Vote == n.ID && w.VoteState.Term > n.cluster.records.of(g).term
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
