package sim

import (
	"context"
	"io"
	"maps"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/admin/history"
	"github.com/tarrow/holdfast/internal/apply"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
)

// mishap is something that befalls a cluster while it has a history. One that is ordinary must cost no time, if the follower is there.
type mishap struct {
	name       string
	isOrdinary bool
	play       func(*misfortunes)
}

var mishaps = []mishap{
	{"a group comes and goes", true, (*misfortunes).addAndRemoveGroup},
	{"a group goes back", false, (*misfortunes).acceptLoss},
	{"a jump of the clocks is believed", false, (*misfortunes).believeJump},
	{"every clock steps back", false, (*misfortunes).stepClocksBack},
	{"a group is added", true, (*misfortunes).addGroup},
	{"a leader dies", true, (*misfortunes).killLeader},
	{"slots move", true, (*misfortunes).moveAbout},
	{"anything fails", false, (*misfortunes).failAtRandom},
}

// TestEveryListedTimeRewindsToTheRecordAndNoOtherDoes holds verify, rewind and the follower's age against each other, and against
// what the clients saw. A case's number chooses its first mishap, and whether the follower is away for that. The others are drawn.
func TestEveryListedTimeRewindsToTheRecordAndNoOtherDoes(t *testing.T) {
	var judged, refused atomic.Int64
	sweep(t, 320, 2*len(mishaps), func(seed int, trace io.Writer) error {
		m := newMisfortunes(seed, trace, t.TempDir())
		defer os.RemoveAll(string(m.dir))
		m.suffer(mishaps[seed%len(mishaps)], seed/len(mishaps)%2 == 1)
		for range m.random.IntN(1 + seed%3) {
			m.suffer(pick(m.random, mishaps...), m.chance(0.5))
		}
		m.stopped, m.bank.stopped = true, true
		m.Run(2 * history.MarkLimit)
		if m.Err() == nil {
			refused.Add(int64(m.checkTimes()))
		}
		judged.Add(int64(m.judged))
		return m.Err()
	})
	summarize(t, "%d listed times were rewound to, and %d others were refused", judged.Load(), refused.Load())
}

// misfortunes is two groups on nodes of their own, under counters and commands across groups, with a follower.
type misfortunes struct {
	*following
	moves  *Moves
	faults *faults
	// eventful has the times of each mishap, and whole those that must be listed.
	eventful, whole []history.Span
}

func newMisfortunes(seed int, trace io.Writer, dir string) *misfortunes {
	c := New(Options{Seed: uint64(seed), Nodes: 6, Groups: 2, Replicas: 3, Catalog: true, AddedGroups: 3, ArchiveBytes: 1 << 20, Grain: time.Millisecond, Trace: trace})
	m := &misfortunes{moves: c.WatchMoves(), faults: newFaults(c, anything)}
	c.ExpectRecovery(SettleWithin)
	m.following = startFollowing(c, dir)
	m.steady = true
	m.bank = (&spanners{Clients: &Clients{cluster: c}, faults: m.faults}).startPairs(2)
	m.awaitPoints()
	return m
}

func (m *misfortunes) awaitPoints() {
	if before := m.points; !m.RunUntil(time.Minute, func() bool { return m.points > before+4 }) {
		m.Missf("the history stands still")
	}
}

func (m *misfortunes) await(what string, done func() bool) {
	if !m.RunUntil(2*SettleWithin, done) {
		m.Missf("%s in vain", what)
	}
}

func (m *misfortunes) suffer(what mishap, isAway bool) {
	m.Tracef("%s, and the follower is away: %t", what.name, isAway)
	if isAway {
		m.awayUntil = m.Now() + time.Hour
		m.Run(history.MarkLimit + m.upTo(2*time.Second))
	}
	span := history.Span{From: m.Wall().UnixMilli()}
	what.play(m)
	if isAway {
		m.Run(m.upTo(4 * time.Second))
		if m.awayUntil = 0; m.chance(0.5) { // or else its storage was away
			m.restart()
		}
	}
	span.To = m.Wall().UnixMilli()
	m.awaitPoints()
	if m.eventful = append(m.eventful, span); what.isOrdinary && !isAway {
		m.whole = append(m.whole, span)
	}
}

func (m *misfortunes) killLeader() {
	if n := m.Leader(m.faults.anyGroup()); n != nil {
		n.Crash()
		m.Run(m.upTo(3 * time.Second))
		n.Start()
	}
	m.ExpectRecovery(SettleWithin)
}

func (m *misfortunes) failAtRandom() {
	m.faults.begin()
	m.Run(m.about(4 * time.Second))
	m.faults.end()
	for _, n := range m.nodes {
		n.SetWallError(0)
		n.SetClockRate(1)
	}
	m.ExpectRecovery(SettleWithin)
}

// move gives a group the slot of one city's keys, and returns the group that had it.
func (m *misfortunes) move(city, to cluster.GroupID) (from cluster.GroupID) {
	slot := m.slotOfTag(city)
	from, _ = m.moves.Owner(slot)
	m.await("a slot was moved", func() bool {
		if !m.moves.Ownership(to).Serves(slot) && m.moves.AreOver() {
			m.moves.Begin(pick(m.random, m.nodes...), from, to, slotsBetween(slot, slot))
			m.Run(100 * time.Millisecond)
		}
		return m.moves.Ownership(to).Serves(slot) && m.moves.AreOver()
	})
	return from
}

func (m *misfortunes) moveAbout() {
	for range 6 {
		m.move(m.faults.anyGroup(), m.faults.anyGroup())
	}
}

func (m *misfortunes) change(p cluster.Proposal, to cluster.GroupState) {
	m.await(string(p.Kind)+" was proposed", func() bool {
		_ = pick(m.random, m.nodes...).ProposeChange(p) // the register shows the outcome
		m.Run(20 * time.Millisecond)
		return m.Described().Group(int(p.Groups[0].ID)).State == to
	})
}

// foundGroup gives the new group a city at once, which it returns with the group that had it.
func (m *misfortunes) foundGroup() (g, city, from cluster.GroupID) {
	g, city = cluster.GroupID(m.Described().NextGroupID()), m.faults.anyGroup()
	m.change(adding(g, shuffled(m.Cluster, m.nodes)[:3]...), cluster.GroupFounding)
	m.await("a group was founded", func() bool { return m.recovered(g, cluster.FoundingIndex+1) })
	m.change(aboutGroup(cluster.OpenGroups, g), cluster.GroupOpen)
	return g, city, m.move(city, g)
}

func (m *misfortunes) addGroup() { m.foundGroup() }

func (m *misfortunes) addAndRemoveGroup() {
	g, city, from := m.foundGroup()
	m.Run(m.about(6 * time.Second))
	if m.awayUntil == 0 {
		m.awaitPoints() // or the two gaps would make one hole
	}
	m.move(city, from)
	m.change(aboutGroup(cluster.RemoveGroups, g), cluster.GroupRemoved)
}

// acceptLoss has a group lose its last moments, which the follower may not have fetched. The other group goes on meanwhile.
func (m *misfortunes) acceptLoss() {
	g := m.faults.anyGroup()
	images, record, truth := map[*Node]Image{}, *m.records.of(g), *m.moves.truths[g]
	for _, id := range m.Members(g).All() {
		images[m.Node(id)] = m.Node(id).Image()
	}
	record.leaders, record.holders, record.ledBy = maps.Clone(record.leaders), maps.Clone(record.holders), maps.Clone(record.ledBy)
	record.applied, record.samples = slices.Clone(record.applied), slices.Clone(record.samples)
	_ = truth.executor.Save() // a store in memory has no errors
	truth.store = truth.store.Clone()
	truth.executor, _ = apply.NewExecutor(0, truth.store, m.Config.IDRetention)

	m.Run(m.about(150 * time.Millisecond))
	for _, id := range record.members.All() {
		n := m.Node(id)
		n.PowerOff()
		*n.image.groups.of(g), *n.archives.of(g), n.wentBack = images[n].groups[g], archive{}, []cluster.GroupID{g}
	}
	*m.records.of(g), *m.moves.truths[g] = record, truth
	m.Run(m.about(4 * time.Second))
	startAllBut(m.Cluster)
	if m.ExpectRecovery(SettleWithin); m.awayUntil != 0 && m.chance(0.5) { // only the log then shows the loss
		leader := m.Leader(g)
		leader.Crash()
		leader.Start()
		m.ExpectRecovery(SettleWithin)
	}
}

func (m *misfortunes) setWalls(wrongBy time.Duration) {
	for _, n := range m.nodes {
		n.SetWallError(wrongBy)
	}
}

// believeJump lasts until the date has caught up. The times of the jump itself can be told only by a follower that sees it.
func (m *misfortunes) believeJump() {
	jump, began := pick(m.random, 300*time.Millisecond, 1500*time.Millisecond), m.Wall().UnixMilli()
	m.setWalls(jump)
	m.Run(m.about(time.Second))
	for _, n := range m.nodes {
		n.Do((*core.Core).AcceptWall)
	}
	m.Run(m.about(3 * time.Second))
	m.setWalls(0)
	m.untimed = append(m.untimed, history.Span{From: began, To: m.Wall().UnixMilli()})
	m.Run(35 * jump)
}

func (m *misfortunes) stepClocksBack() {
	m.wallError = -pick(m.random, 4*time.Second, time.Hour)
	m.setWalls(m.wallError)
	m.Run(m.about(5 * time.Second))
	m.wallError = 0
	m.setWalls(0)
}

// checkTimes tries both sides of each end of what verify lists, and some times of each mishap.
func (m *misfortunes) checkTimes() (refused int) {
	found, err := m.dir.Verify(context.Background())
	if err != nil || len(found.Damage) > 0 || len(found.Spans) == 0 {
		m.Failf("verify gave %v, %v", found, err)
		return 0
	}
	m.Tracef("%s", found.Times())
	if last := found.Spans[len(found.Spans)-1].To; m.recorder.Reaches != last {
		m.Failf("the follower says that the history reaches %s, and verify that %s", history.FormatTime(m.recorder.Reaches), found.Times())
	}
	times := []int64{}
	for _, span := range found.Spans {
		times = append(times, span.From-1, span.From, span.To, span.To+1)
	}
	for _, span := range m.eventful {
		for range 3 {
			times = append(times, span.From+m.random.Int64N(span.To-span.From+1))
		}
	}
	for _, span := range m.whole {
		if !slices.ContainsFunc(found.Spans, func(listed history.Span) bool { return listed.From <= span.From && span.To <= listed.To }) {
			m.Failf("nothing went wrong from %s to %s, but only %s", history.FormatTime(span.From), history.FormatTime(span.To), found.Times())
		}
	}
	for _, unixMilli := range times {
		if holdsTime(found.Spans, unixMilli) {
			m.rewindTo(unixMilli)
		} else if _, _, err := m.tryRewind(unixMilli); err == nil {
			m.Failf("%s was rewound to, though only %s", history.FormatTime(unixMilli), found.Times())
		} else {
			refused++
		}
	}
	return refused
}
