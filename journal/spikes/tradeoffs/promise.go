package main

import (
	"fmt"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/sim"
)

// promise prints what the length of a promise costs when the leader dies, and
// what it saves when the leader has only been delayed.
func promise() {
	for _, name := range []string{"healthy", "loss-all", "jitter"} {
		gaps := seeds(40, func(o sim.Options) time.Duration { return failover(o, faults[name]) })
		fmt.Printf("| kill, %s | %s | %s (%s) |\n", name, *label, show(quantile(gaps, 0.5)), show(quantile(gaps, 1)))
	}
	for _, d := range []time.Duration{150 * ms, 250 * ms, 290 * ms, 450 * ms} {
		needless(fmt.Sprint("delay jumps to ", d), 20, 3*time.Second, spoil(betweenZones, sim.Link{Delay: d - ms}))
	}
	for _, d := range []time.Duration{150 * ms, 250 * ms, 350 * ms, 500 * ms, 800 * ms} {
		needless(fmt.Sprint("blip of ", d), 20, 3*time.Second, func(t *traffic) {
			spoil(betweenZones, sim.Cut)(t)
			t.After(d, func() { t.SetLinks(usualLink) })
		})
	}
	for _, l := range []sim.Link{{Loss: 0.3}, {Loss: 0.6}, {Loss: 0.8}, {Loss: 0.05, Burst: 400 * ms}, {Jitter: 290 * ms}} {
		needless(fmt.Sprint("a minute of ", l), 4, time.Minute, spoil(betweenZones, l))
	}
}

// failover returns the longest time without a write served.
func failover(o sim.Options, background fault) time.Duration {
	t := newTraffic(o, writesOnly)
	background(t)
	t.begin(4 * time.Second)
	t.Run(time.Second + time.Duration(t.random.Int64N(int64(30*ms))))
	if leader := t.Leader(0); leader != nil {
		leader.Crash()
	}
	t.finish()
	return t.freeze
}

// needless counts the changes of leader under a fault that kills nobody, and
// the handovers for poor paths among them.
func needless(name string, runs int, d time.Duration, strike fault) {
	changes, handovers := 0, 0
	for _, events := range seeds(runs, func(o sim.Options) []sim.Event {
		w := writesOnly
		w.rate = 20
		t := newTraffic(o, w)
		t.begin(d)
		t.Run(100*ms + time.Duration(t.random.Int64N(int64(30*ms))))
		strike(t)
		t.After(d, func() { t.SetLinks(usualLink) })
		t.finish()
		return t.Events[1:]
	}) {
		for _, e := range events {
			if e.Kind == "elected" {
				changes++
			} else if e.Reason == "poor-paths" {
				handovers++
			}
		}
	}
	fmt.Printf("| %s, %d runs | %s | %d (%d) |\n", name, runs, *label, changes, handovers)
}

// stranding is the outcome of one run of stranded.
type stranding struct {
	staged, rejoined, survived bool
	changes                    int
	rejoin, freeze             time.Duration
}

// stranded prints what happens when a member comes back at a higher term.
func stranded() {
	for _, name := range []string{"healthy", "slow", "loss-all"} {
		var changes, rejoined, survived int
		var rejoins, freezes []time.Duration
		for _, s := range seeds(100, func(o sim.Options) stranding { return strand(o, faults[name]) }) {
			if !s.staged {
				continue
			}
			changes, rejoins, freezes = changes+s.changes, append(rejoins, s.rejoin), append(freezes, s.freeze)
			if s.rejoined {
				rejoined++
			}
			if s.survived {
				survived++
			}
		}
		// runs staged; elections; rejoined; time to rejoin; longest gap in writes; served with no election after two others die
		fmt.Printf("| %s | %s | %d | %d | %d | %s (%s) | %s (%s) | %d |\n", name, *label, len(freezes), changes, rejoined,
			show(quantile(rejoins, 0.5)), show(quantile(rejoins, 1)), show(quantile(freezes, 0.5)), show(quantile(freezes, 1)), survived)
	}
}

// strand mutes the leader until a follower raises its term, cuts that one off
// before it can ask for votes, and lets the leader be heard again. If the leader
// outlives that, the follower is let back in. Last, two other followers die.
func strand(o sim.Options, background fault) (s stranding) {
	w := writesOnly
	w.rate = 1000
	t := newTraffic(o, w)
	leader, term := t.Node(1), t.Node(1).Leads(0)
	t.Run(time.Duration(t.random.Int64N(int64(30 * ms))))
	spoil(func(from, _ cluster.NodeID) bool { return from == 1 }, sim.Cut)(t)
	var victim *sim.Node
	t.RunUntil(time.Second, func() bool {
		for _, n := range t.Nodes() {
			if status, _ := n.Status(0); status.Term > term {
				victim = n
			}
		}
		return victim != nil
	})
	spoil(func(from, to cluster.NodeID) bool { return from == victim.ID || to == victim.ID }, sim.Cut)(t)
	t.Run(3 * time.Second)
	if s.staged = leader.Leads(0) == term; !s.staged {
		return s
	}

	t.SetLinks(usualLink)
	background(t)
	t.begin(2500 * ms)
	healed, probe := t.Now(), leader.Ask("SET", "probe", "1")
	now, _ := leader.Status(0)
	s.rejoin = failed
	s.rejoined = probe.Served() && t.RunUntil(2*time.Second, func() bool {
		status, _ := victim.Status(0)
		return status.Ready && status.Applied >= now.Commit
	})
	if s.rejoined {
		s.rejoin = t.Now() - healed
	}
	s.changes, s.freeze = t.finish().changes, t.freeze

	before, killed := t.elections(), 0
	for _, n := range t.Nodes() {
		if n != victim && n != t.Leader(0) && killed < 2 {
			n.Crash()
			killed++
		}
	}
	last := victim.Ask("SET", "probe", "2")
	s.survived = last.Served() && t.elections() == before
	return s
}
