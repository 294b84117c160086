package core

import (
	"fmt"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/guard"
)

// A vital is one thing that a node measures of its own host, once in each round of Timing.Patience.
// All are times, and less is better. Where one fault raises several, the earliest here is the cause.
type vital uint8

const (
	pauses   vital = iota // how long the process stood still
	syncWait              // how long the log usually waited for the disk
	delay                 // the shortest round trip to another zone
	deafness              // the share of the round that even the best link to another zone lost
	lag                   // how long the slowest voter has been trying to apply what is committed
	vitalCount
)

type vitals [vitalCount]time.Duration

// A vital is a symptom if it passes its floor, in hundredths of a round. It is a sickness
// if it passes by that much the given multiple of what other nodes measure.
var vitalRules = [vitalCount]struct {
	sickness, evidence string
	floor, multiple    time.Duration
	// ofLinks says that a bad line raises it too. So it is compared only within the zone, which shares its lines.
	ofLinks bool
}{
	pauses:   {"starved-host", "its process stands still for %s of every %s", 5, 2, false},
	syncWait: {"slow-disk", "its writes wait %[1]s for the disk", 3, 2, false},
	delay:    {"slow-host", "its round trips take %[1]s or more", 2, 1, true},
	deafness: {"lossy-host", "every one of its links loses %s of traffic in every %s", 10, 2, true},
	lag:      {"far-behind", "it is %[1]s behind a leader", 100, 2, false},
}

func (v vital) floor(t guard.Timing) time.Duration { return t.Patience * vitalRules[v].floor / 100 }

func (v vital) describe(value time.Duration, t guard.Timing) string {
	return fmt.Sprintf(vitalRules[v].evidence, value.Round(time.Millisecond), t.Patience.Round(time.Millisecond))
}

// vitalsMeter measures a node's vitals over the last few rounds.
//
// A node compares its own usual round with the others' worst. So one bad moment counts for nothing, and
// a fault that strikes every node makes none look sick, although their rounds begin at different times.
type vitalsMeter struct {
	usual, worst vitals
	rounds       [5]vitals
	count        int

	began, tickedAt time.Duration
	paused          time.Duration
	samples         [vitalCount][]time.Duration // of this round
	lastSyncWait    time.Duration               // of the last round that had a sync
	goals           map[cluster.GroupID]applyGoal
}

// applyGoal is an index that a replica knew to be committed, and since when.
type applyGoal struct {
	index uint64
	since time.Duration
}

// tick takes a sample, and reports whether that has ended a round.
func (m *vitalsMeter) tick(c *Core) (ended bool) {
	now, timing := c.node.Now(), c.node.Timing
	if late := now - m.tickedAt - timing.Heartbeat; m.tickedAt == 0 {
		m.began = now
	} else if late > timing.Heartbeat/2 {
		m.paused += late
	}
	m.tickedAt = now
	m.sampleDisk(c)
	m.sampleLinks(c)
	if ended = now-m.began >= timing.Patience; ended {
		m.endRound(c)
	}
	return ended
}

func (m *vitalsMeter) add(v vital, sample time.Duration) { m.samples[v] = append(m.samples[v], sample) }

func (m *vitalsMeter) sampleDisk(c *Core) {
	if stall := c.node.DiskStall(); stall >= c.node.Timing.MinSupport {
		m.add(syncWait, stall)
	} else if c.Disk.lastWait > 0 {
		m.add(syncWait, c.Disk.lastWait)
	}
	c.Disk.lastWait = 0
}

// measureLag returns how long the slowest voter has been short of its goal, and gives a new one to each that has reached it.
func (m *vitalsMeter) measureLag(c *Core) (longest time.Duration) {
	goals := make(map[cluster.GroupID]applyGoal, len(m.goals))
	for _, g := range c.Replicas.held {
		goal := m.goals[g.id]
		if g.AppliedIndex() >= goal.index || !g.Members().IsVoter(c.config.Self) {
			goal = applyGoal{g.GroupCommit(), c.node.Now()}
		}
		goals[g.id], longest = goal, max(longest, c.node.Now()-goal.since)
	}
	m.goals = goals
	return longest
}

// sampleLinks takes the best of the links to other zones, or of all links if there is only one zone.
func (m *vitalsMeter) sampleLinks(c *Core) {
	home := c.zone(c.config.Self)
	abroad := func(p *guard.Peer) bool { return c.zone(p.ID) != home }
	oneZone := !slices.ContainsFunc(c.node.Peers(), abroad)
	trip, loss, found := time.Hour, 1.0, false
	for _, p := range c.node.Peers() {
		if p.TwoWay() && (oneZone || abroad(p)) {
			out, in, _ := c.mesh.Loss(c.node.Now(), p.ID)
			trip, loss, found = min(trip, p.RoundTrip()), min(loss, max(out, in)), true
		}
	}
	if found {
		m.add(delay, trip)
		m.add(deafness, shareOfRound(loss, c.node.Timing))
	}
}

func shareOfRound(share float64, t guard.Timing) time.Duration {
	return time.Duration(share * float64(t.Patience))
}

func (m *vitalsMeter) endRound(c *Core) {
	round := vitals{pauses: m.paused, syncWait: median(m.samples[syncWait]), deafness: median(m.samples[deafness]), lag: m.measureLag(c)}
	if len(m.samples[delay]) > 0 {
		round[delay] = slices.Min(m.samples[delay])
	}
	m.rounds[m.count%len(m.rounds)] = round
	m.count, m.began, m.paused = m.count+1, c.node.Now(), 0
	for v := range vitalCount {
		values := m.samples[v][:0]
		for _, r := range m.rounds {
			values = append(values, r[v])
		}
		m.usual[v], m.worst[v], m.samples[v] = median(values), slices.Max(values), values[:0]
	}
	// An idle disk is no faster than it was, and must not make a busy one of its kind look slow.
	if round[syncWait] > 0 {
		m.lastSyncWait = round[syncWait]
	}
	m.worst[syncWait] = max(m.worst[syncWait], m.lastSyncWait)
}

// median sorts the values, and returns the middle one or the lower of two. It is zero if there are none.
func median(values []time.Duration) time.Duration {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}
