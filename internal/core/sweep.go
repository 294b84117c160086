package core

import (
	"time"

	"github.com/tarrow/holdfast/internal/apply"
)

// Sweeping only frees space: a key counts as gone from its deadline on. So when
// millions expire together it should take its time, and leave the processors to
// clients and heartbeats. After each sweep that a node proposes, for any group, it
// rests sweepRests times as long as its last one took. Busier processors make
// sweeps slower, and so rarer. The rest is long because every replica does the work.
const (
	sweepRests = 4
	// A sweep counts as taking at least and at most this long.
	shortestSweep = time.Millisecond
	longestSweep  = 100 * time.Millisecond
)

// sweeper paces the sweeps of all the groups that a node leads.
type sweeper struct {
	*shared
	replicas  *Replicas
	took      time.Duration // by the last sweep of any of the node's state machines
	restUntil time.Duration
}

// sweepState is one group's need of sweeping.
type sweepState struct {
	due        int64         // in Unix milliseconds
	proposedAt time.Duration // when this node last proposed one
}

// tick proposes sweeps, each for the group that has waited longest.
func (s *sweeper) tick() {
	now := s.node.Awake()
	for s.restUntil = max(s.restUntil, now-s.node.Timing.Heartbeat); s.restUntil <= now; {
		var next *group
		for _, g := range s.replicas.held {
			if g.needsSweep() && (next == nil || g.sweep.proposedAt < next.sweep.proposedAt) {
				next = g
			}
		}
		if next == nil {
			return
		}
		next.proposeSweep()
		s.restUntil += sweepRests * min(max(s.took, shortestSweep), longestSweep)
	}
}

func (g *group) needsSweep() bool {
	return g.Writable() && g.sweep.due != apply.NoSweep && g.AppliedIndex() >= g.leader.sweepIndex &&
		(g.Guard.Clock.Time() >= g.sweep.due || g.count.needed && g.owesCount())
}

func (g *group) proposeSweep() {
	g.proposeDraft()
	if g.Writable() {
		g.leading().propose()
	}
	g.leader.sweepIndex, g.sweep = g.Last().Index, sweepState{due: apply.NoSweep, proposedAt: g.core.node.Awake()}
}
