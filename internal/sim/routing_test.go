package sim

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/level"
)

func (n *Node) groupOf(slot int) cluster.GroupID {
	known, _ := n.process.core.Directory.Snapshot()
	return known.Slots.GroupOf(slot)
}

func (c growing) allRoute(slot int, to cluster.GroupID) bool {
	return !slices.ContainsFunc(c.nodes, func(n *Node) bool { return n.groupOf(slot) != to })
}

// stepEverywhere is census.step for the whole cluster, whose slots may be moving.
func (s *census) stepEverywhere(flushes bool) {
	c, ignore := s.cluster, func(*timedCall) {}
	switch roll := c.random.IntN(40); {
	case roll == 0 && flushes:
		s.flushes = append(s.flushes, s.call(s.anyNode(), func(*timedCall) { s.call(s.anyNode(), s.checkSize, "DBSIZE") }, "FLUSHALL"))
	case roll < 16:
		s.call(s.anyNode(), s.checkSize, "DBSIZE")
	case roll < 24:
		s.call(s.anyNode(), func(read *timedCall) { s.checkListed(read, values(read.Reply)) }, "KEYS", "*")
	case roll < 30:
		s.scanOn(0, "0", nil)
	default:
		s.sets = append(s.sets, s.call(s.anyNode(), ignore, "SET", c.Tag(cluster.GroupID(c.random.IntN(c.Config.Groups)))+s.token(), "v"))
	}
}

// scanOn takes each step of a SCAN at another node.
func (s *census) scanOn(began int, cursor string, listed []string) {
	s.call(s.anyNode(), func(step *timedCall) {
		if began != 0 {
			step.began = began
		}
		if !step.Served() {
			return
		}
		if page := values(step.Reply); page[0] == "0" {
			s.checkListed(step, append(listed, page[1:]...))
		} else {
			s.scanOn(step.began, page[0], append(listed, page[1:]...))
		}
	}, "SCAN", cursor, "COUNT", "40")
}

func (s *census) checkListed(read *timedCall, listed []string) {
	if !read.Served() {
		return
	}
	certain, possible := s.keysDuring(read)
	for _, key := range listed {
		if !possible[key] {
			s.cluster.Failf("%v at %s lists %s twice, or although it was flushed or never set", read.Call, read.Node.Name, key)
		}
		delete(certain, key)
		delete(possible, key)
	}
	if s.Checked["scan"]++; len(certain) > 0 {
		s.cluster.Failf("%v at %s misses %v", read.Call, read.Node.Name, certain)
	}
}

func TestRoutingCommandsAboutAllKeysCoverEachMovingSlotOnce(t *testing.T) {
	var counts, listings, flushes, flushesInDoubt atomic.Int64
	sweep(t, 400, 5, func(seed int, trace io.Writer) error {
		o, theme := drawSchedule(seed, anything)
		o.Groups, o.Nodes, o.Spares, o.LeaseReads, o.Trace = 3, o.Replicas+2, 0, false, trace
		o.BusyReads = seed % 2
		c, stopped := New(o), false
		s, faults := &census{Clients: &Clients{cluster: c, Checked: map[string]int{}}, group: everyGroup}, newFaults(c, theme)
		keepMoving(c.WatchMoves(), &stopped)
		c.ExpectRecovery(SettleWithin)
		if c.SetLinks(func(_, _ cluster.NodeID) Link { return Link{Delay: c.upTo(10 * time.Millisecond)} }); seed%3 == 0 {
			faults.begin()
		}
		for flushing, end := c.chance(0.5), c.now+10*time.Second; c.now < end && c.Err() == nil; c.Run(c.upTo(20 * time.Millisecond)) {
			s.stepEverywhere(flushing)
		}
		counts.Add(int64(s.Checked["dbsize"]))
		listings.Add(int64(s.Checked["scan"]))
		for _, flush := range s.flushes {
			if flushes.Add(1); strings.Contains(flush.Reply, "changed groups") {
				flushesInDoubt.Add(1)
			}
		}
		return c.Err()
	})
	summarize(t, "%d counts and %d listings were checked, and %d of %d flushes met a move", counts.Load(), listings.Load(), flushesInDoubt.Load(), flushes.Load())
	if min(counts.Load(), listings.Load()) == 0 {
		t.Error("too little was checked")
	}
}

func TestRoutingSubscribersMissNothingWhileTheirSlotMoves(t *testing.T) {
	moveUnderSubscribers(t, 0)
}

func TestRoutingSubscribersMissNothingWhileTheirSlotMovesAtTheFourthLevel(t *testing.T) {
	moveUnderSubscribers(t, level.Fourth)
}

func moveUnderSubscribers(t *testing.T, at level.Level) {
	sweep(t, 100, 3, func(seed int, trace io.Writer) error {
		c := New(Options{Seed: uint64(seed), Groups: 2, Nodes: 10, Spares: 1, Trace: trace, Level: at})
		moves, channel := c.WatchMoves(), c.Tag(0)+"news"
		c.SetLinks(func(_, _ cluster.NodeID) Link { return Link{Delay: c.upTo(10 * time.Millisecond)} })
		c.ExpectRecovery(SettleWithin)
		a := &audience{Clients: &Clients{cluster: c}, publish: "SPUBLISH"}
		for _, n := range c.nodes {
			a.subscribers = append(a.subscribers, n.subscribe("SSUBSCRIBE", channel))
		}
		a.keepPublishing()
		for i := range cluster.GroupID(4) {
			moves.Begin(c.Leader(i%2), i%2, 1-i%2, slotsBetween(c.slotOfTag(0), c.slotOfTag(0)))
			c.RunUntil(SettleWithin, func() bool { return moves.Adopted > int(i) })
			c.Run(core.LookEvery + 100*time.Millisecond)
		}
		a.stopped = true
		c.Run(AnswerWithin)
		if a.audit(0) == 0 || moves.Adopted != 4 || slices.ContainsFunc(a.subscribers, (*subscriber).gone) || slices.ContainsFunc(a.calls, func(c *Call) bool { return !c.Served() }) {
			c.Failf("among %d moves, a subscriber or a publisher was turned away", moves.Adopted)
		}
		return c.Err()
	})
}

func TestRoutingABlockedReaderHearsAtOnceFromItsSlotsNewGroup(t *testing.T) {
	c := newGrowing(t, Options{Groups: 2, Nodes: 11})
	key, outsider := c.Tag(0)+"jobs", outsideOf(c.Cluster, 0, outsideOf(c.Cluster, 1, c.nodes))[0]
	pop := outsider.connect(0).send(operation{commands: [][]string{{"BLPOP", key, "0"}}, blocks: true})
	c.Run(50 * time.Millisecond)
	c.move(0, 1, 0, cluster.Slots/2-1)
	c.want(c.Leader(1), ":1", "RPUSH", key, "ride")
	if c.Run(50 * time.Millisecond); !strings.Contains(pop.Reply, "ride") {
		t.Errorf("the reader has %q", pop.Reply)
	}
}

// The source stops just after the release, so the target has yet to adopt the slot.
func TestRoutingOneRequestOfAPausedSlotAsksForAll(t *testing.T) {
	c := newGrowing(t, Options{Groups: 2, Nodes: 11})
	key, origin := c.Tag(0)+"count", c.Leader(1)
	c.Begin(c.Leader(0), 0, 1, slotsBetween(0, cluster.Slots/2-1))
	c.RunUntil(SettleWithin, func() bool { return c.Ownership(0).Move != nil && c.Ownership(0).Move.Stage == kv.Released })
	for _, n := range voters(c.Cluster, 0) {
		n.Pause()
	}
	origin.Crash()
	origin.image.movedSlots = c.Ownership(0).Claims
	origin.Start()
	c.Run(2 * time.Second)
	var calls []*Call
	for range 100 {
		calls = append(calls, origin.Submit("INCR", key))
	}
	c.Run(500 * time.Millisecond)
	resent := origin.process.core.Counters().Resent
	for _, n := range voters(c.Cluster, 0) {
		n.Resume()
	}
	c.ExpectServed(1, calls)
	if c.want(origin, "100", "GET", key); resent == 0 || resent > 50 {
		t.Errorf("100 requests were sent again %d times in the pause", resent)
	}
}

func TestRoutingNewsOfAMoveReachesALargeClusterThroughTheContacts(t *testing.T) {
	c := newGrowing(t, Options{Groups: 2, Nodes: 100})
	sessions := func() (sum int) {
		for _, n := range c.nodes {
			sum += n.process.core.Sessions()
		}
		return sum
	}
	before := sessions()
	c.move(0, 1, 0, 9)
	if c.Run(200 * time.Millisecond); !c.allRoute(0, 1) || sessions()-before > 14*len(c.nodes) {
		t.Errorf("some node has not heard, or that took %d new sessions", sessions()-before)
	}
}

func TestRoutingTheTableOfSlotsOutlivesARestartAndIsRebuiltIfAllAreLost(t *testing.T) {
	c := newGrowing(t, Options{Groups: 2, Nodes: 14})
	c.move(0, 1, 0, 9)
	c.Run(time.Second)
	cutAllPower(c.Cluster)
	if c.Node(14).Start(); c.Node(14).groupOf(0) != 1 {
		t.Error("a node has forgotten the move")
	}
	cutAllPower(c.Cluster)
	for _, n := range c.nodes {
		n.image.movedSlots = nil
	}
	startAllBut(c.Cluster)
	if c.Run(3 * SettleWithin); !c.allRoute(0, 1) {
		t.Error("some node has not learned of the move again")
	}
}

func TestRoutingANodeThatMissedEverythingFindsASlotWhoseGroupIsGone(t *testing.T) {
	c := newGrowing(t, Options{Nodes: 14})
	absent := outsideOf(c.Cluster, 0, outsideOf(c.Cluster, theCatalog, c.nodes))[0]
	others := slices.DeleteFunc(outsideOf(c.Cluster, 0, c.nodes), func(n *Node) bool { return n == absent })
	c.want(absent, ":1", "INCR", "key")
	c.isolate(absent)
	c.add(1, others[:5]...)
	c.move(0, 1, 0, cluster.Slots-1)
	c.grant(others[0], aboutGroup(cluster.RemoveGroups, 0))
	c.Run(time.Minute)
	c.HealLinks()
	c.RunUntil(SettleWithin, func() bool { _, down := absent.process.core.Directory.Snapshot(); return !down[absent.ID] })
	c.want(absent, ":2", "INCR", "key")
}

func TestRoutingLargeWritesThatFollowASlotGiveBackTheirShareOfTheWindow(t *testing.T) {
	c := newGrowing(t, Options{Groups: 2, Nodes: 11})
	slot, large := c.slotOfTag(0), strings.Repeat("x", kv.MaxValue)
	outsider := outsideOf(c.Cluster, 0, outsideOf(c.Cluster, 1, c.nodes))[0]
	c.Begin(c.Leader(0), 0, 1, slotsBetween(slot, slot))
	c.RunUntil(SettleWithin, func() bool { return !c.Ownership(0).Serves(slot) })
	c.want(outsider, "OK", "SET", c.Tag(0), large)
	c.RunUntil(SettleWithin, c.AreOver)
	c.move(1, 0, slot, slot)
	c.want(outsider, "OK", "SET", c.Tag(0), large)
}

func TestRoutingAWriteWhoseReplyIsLostBeforeAMoveIsNotAppliedAgainAfterIt(t *testing.T) {
	c := newGrowing(t, Options{Groups: 2, Nodes: 11, NoRelay: true})
	key, outsider := c.Tag(0)+"count", outsideOf(c.Cluster, 0, outsideOf(c.Cluster, 1, c.nodes))[0]
	c.want(outsider, ":1", "INCR", key)
	c.SetLinks(func(from, to cluster.NodeID) Link { return linkIf(to == outsider.ID && c.Members(0).Has(from), Cut) })
	call := outsider.Submit("INCR", key)
	c.Run(20 * time.Millisecond)
	c.want(c.Leader(0), "2", "GET", key)
	if c.move(0, 1, 0, cluster.Slots/2-1); call.Ended {
		t.Fatalf("the reply %q was not lost", call.Reply)
	}
	for _, n := range voters(c.Cluster, 0) { // or their links would yet deliver the reply
		n.Crash()
		n.Start()
	}
	c.HealLinks()
	c.ExpectServed(1, []*Call{call})
	c.want(outsider, "2", "GET", key)
}

func TestRoutingAScanByAnOldTableStopsAtASlotThatHasMoved(t *testing.T) {
	c := newGrowing(t, Options{Groups: 2, Nodes: 11})
	slot, outsider := c.slotOfTag(0), outsideOf(c.Cluster, 0, outsideOf(c.Cluster, 1, c.nodes))[0]
	c.want(outsider, "OK", "SET", c.Tag(0), "v")
	c.move(0, 1, slot, slot)
	scan, _ := kv.PrepareScan(raw([]string{"SCAN", "0"}), c.slots.GroupOf)
	var page []byte
	outsider.Do(func(h *core.Core) { h.Origin.Submit(scan, keeper{reply: &page}) })
	if c.Run(time.Second); values(string(page))[0] != fmt.Sprint(uint64(keyspace.SlotStart(slot))) {
		t.Errorf("the first step gave %q", page)
	}
}

type keeper struct {
	unheard
	reply *[]byte
}

func (k keeper) Answer(reply []byte, _ core.Ending) { *k.reply = slices.Clone(reply) }
