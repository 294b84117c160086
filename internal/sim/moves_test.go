package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/mover"
)

// TestSlotsMoveAmongFaults moves the clients' slots from group to group without a break, and strikes at each step.
func TestSlotsMoveAmongFaults(t *testing.T) {
	var adopted, aborted atomic.Int64
	sweep(t, 1500, 12, func(seed int, trace io.Writer) error {
		o, theme := drawSchedule(seed, anything, anything, changingMembers, lostState)
		random := rand.New(rand.NewPCG(uint64(seed), 2))
		o.Groups, o.Nodes, o.Spares = pick(random, 2, 3), max(o.Nodes, o.Replicas+o.Spares), 0
		o.LeaseReads, o.ColdKeys = o.LeaseReads && seed%4 == 0, pick(random, false, true)
		o.BusyReads = seed % 2
		c, faults, clients := startSchedule(o, theme, trace)
		clients.SlotsMove = true
		clients.UseAllCommands()
		blocked, moves, stopped := startBlockedClients(c, clients), c.WatchMoves(), false
		moves.OnStep = faults.strikeAtStep
		keepMoving(moves, &stopped)
		c.ExpectRecovery(SettleWithin)
		for range 3 {
			spareNothing(c, faults)
			faults.end()
			c.Run(c.upTo(4 * time.Second))
		}
		stopped = true
		c.ExpectRecovery(SettleWithin)
		if c.Run(AnswerWithin); !c.RunUntil(mover.GiveUpAfter+SettleWithin, moves.AreOver) {
			c.Failf("a move is still open, long after the last fault")
		}
		blocked.audit()
		clients.Audit()
		adopted.Add(int64(moves.Adopted))
		aborted.Add(int64(moves.Aborted))
		return c.Err()
	})
	if summarize(t, "%d moves finished, and %d were aborted", adopted.Load(), aborted.Load()); adopted.Load() == 0 {
		t.Error("no move finished")
	}
}

func (c *Cluster) slotOfTag(g cluster.GroupID) int { return cluster.Slot([]byte(c.Tag(g))) }

// keepMoving asks for moves of the clients' slots and their neighbours, and now and then for an abort.
func keepMoving(moves *Moves, stopped *bool) {
	c := moves.cluster
	anyGroup := func() cluster.GroupID { return cluster.GroupID(c.random.IntN(c.Config.Groups)) }
	from, slots := anyGroup(), new(cluster.SlotSet)
	for range 6 {
		if slot := c.slotOfTag(anyGroup()) + c.random.IntN(2); moves.Ownership(from).Serves(slot) {
			slots.Add(slot, slot)
		}
	}
	switch via := pick(c.random, c.nodes...); {
	case *stopped:
		return
	case c.chance(0.02):
		moves.Abort(via, from)
	case slots.Len() > 0:
		moves.Begin(via, from, anyGroup(), slots)
	}
	c.After(c.upTo(200*time.Millisecond), func() { keepMoving(moves, stopped) })
}

// strikeAtStep often strikes the leader of a group that has just taken a step of a move, or that of another.
func (f *faults) strikeAtStep(g cluster.GroupID) {
	if !f.striking || f.chance(0.6) {
		return
	}
	f.soon(f.briefly(), func() {
		if victim := f.Leader(pick(f.random, g, f.anyGroup())); victim != nil && f.mayStrike(victim) && f.Now() >= f.quietUntil {
			pick(f.random, (*faults).crash, (*faults).isolate, (*faults).pause, pick(f.random, f.kinds...))(f, victim)
		}
	})
}

// calmMove is two groups on ten nodes, with the first's slots ready to move to the second.
type calmMove struct {
	*Cluster
	*Moves
	key string
}

func newCalmMove(t *testing.T, link Link) calmMove {
	c := New(Options{Groups: 2, Nodes: 10, Spares: 1})
	t.Cleanup(func() {
		if c.Err() != nil {
			t.Error(c.Err())
		}
	})
	m := calmMove{c, c.WatchMoves(), c.Tag(0) + "key"}
	c.ExpectRecovery(SettleWithin)
	for i := range 100 {
		c.Leader(0).Ask("SET", fmt.Sprint(m.key, i), strings.Repeat("x", 10_000))
	}
	c.SetLinks(func(_, _ cluster.NodeID) Link { return link })
	c.Run(2 * time.Second)
	return m
}

func (m calmMove) begin() {
	slots := new(cluster.SlotSet)
	slots.Add(0, cluster.Slots/2-1)
	m.Begin(m.Leader(0), 0, 1, slots)
	m.RunUntil(AnswerWithin, func() bool { return !m.AreOver() })
}

func TestClientsHardlyNoticeAMove(t *testing.T) {
	for name, c := range map[string]struct {
		link  Link
		line  Line
		pause time.Duration
	}{
		"calm":   {Link{Delay: time.Millisecond, Jitter: time.Millisecond / 2}, Line{}, 100 * time.Millisecond},
		"lossy":  {Link{Delay: time.Millisecond, Loss: 0.3}, Line{}, 300 * time.Millisecond},
		"slow":   {Link{Delay: 40 * time.Millisecond}, Line{}, time.Second},
		"narrow": {Link{Delay: time.Millisecond}, Line{Mbits: 10, Buffer: 200 * time.Millisecond}, 200 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			m, longest := newCalmMove(t, c.link), time.Duration(0)
			events := len(m.Events)
			m.SetLines(func(_, _ string) Line { return c.line })
			var calls []*Call
			for m.begin(); m.Err() == nil && m.Now() < time.Minute && !m.AreOver(); m.Run(2 * time.Millisecond) {
				n := pick(m.random, m.nodes...)
				calls = append(calls, n.Submit("INCR", m.key), n.Submit("GET", m.key))
			}
			m.Run(AnswerWithin)
			for _, call := range calls {
				if longest = max(longest, call.EndedAt-call.BeganAt); !call.Served() {
					t.Fatalf("%v at %s got %q", call, call.Node.Name, call.Reply)
				}
			}
			t.Logf("the longest of %d calls took %v", len(calls), longest)
			if count := values(m.Leader(1).Ask("GET", m.key).Reply)[0]; m.Adopted != 1 || longest > c.pause || len(m.Events) > events || count != fmt.Sprint(len(calls)/2) {
				t.Errorf("%d moves finished, with %d events of leaders and a count of %s", m.Adopted, len(m.Events)-events, count)
			}
		})
	}
}

func (m calmMove) spoilLeader() *Node {
	leader := m.Leader(0)
	leader.spoil(0, func(*kv.Machine) error { // past the machine, so that no running hash shows it
		store, key := leader.process.machine(0).data.store, keyspace.ReadOfRecord([]byte(m.key+"7")).Key
		value, _, err := store.Get(key)
		store.Set(key, []byte(strings.Replace(string(value), "xxx", "xyx", 1)))
		return err
	})
	return leader
}

func TestAWrongLeadersCopyOfASlotIsNotAdopted(t *testing.T) {
	m := newCalmMove(t, Link{Delay: time.Millisecond})
	m.spoilLeader()
	m.begin()
	m.Run(mover.GiveUpAfter + SettleWithin)
	if o := m.Ownership(0); m.Adopted > 0 || !strings.Contains(o.Failure, "differ") {
		t.Errorf("%d moves finished, and the source says %q", m.Adopted, o.Failure)
	}
}

func TestAMoveBetweenGroupsWhoseClocksDifferIsAborted(t *testing.T) {
	for g := range cluster.GroupID(2) {
		m := newCalmMove(t, Link{Delay: time.Millisecond})
		for _, n := range voters(m.Cluster, g) {
			n.PowerOff() // a running node would not believe the jump
			n.SetWallError(20 * time.Second)
		}
		for _, n := range voters(m.Cluster, g) {
			n.Start()
		}
		m.ExpectRecovery(SettleWithin)
		m.begin()
		if m.RunUntil(2*mover.GiveUpAfter, m.AreOver); !m.AreOver() || !strings.Contains(m.Ownership(0).Failure, "clocks") {
			t.Errorf("with group %d ahead, %d moves finished, and the source says %q", g, m.Adopted, m.Ownership(0).Failure)
		}
	}
}

func TestAMoveToAGroupThatIsDownEndsOneWayOrTheOther(t *testing.T) {
	for _, stage := range []kv.MoveStage{kv.Copying, kv.Released} {
		m := newCalmMove(t, Link{Delay: time.Millisecond})
		m.begin()
		m.RunUntil(SettleWithin, func() bool { return m.Ownership(0).Move.Stage == stage && !m.Ownership(1).IsIdle() })
		for _, n := range voters(m.Cluster, 1) {
			n.Crash()
		}
		m.Run(mover.GiveUpAfter + time.Second)
		if served := m.Leader(0).Ask("INCR", m.key).Served(); served != (stage == kv.Copying) {
			t.Errorf("at stage %d, the source serves: %v", stage, served)
		}
		for _, n := range voters(m.Cluster, 1) {
			n.Start()
		}
		if m.RunUntil(SettleWithin, m.AreOver); !m.AreOver() || (m.Adopted == 1) != (stage == kv.Released) || m.Leader(0).Ask("STRLEN", m.key+"7").Reply != ":10000\r\n" {
			t.Errorf("at stage %d, %d moves finished and %d were aborted", stage, m.Adopted, m.Aborted)
		}
	}
}

// No hash of such a leader's is ever compared, so no dispute opens.
func TestAWrongCopyOfASlotIsNotAdoptedOnceItsLeaderHasDied(t *testing.T) {
	m := newCalmMove(t, Link{Delay: time.Millisecond})
	leader := m.spoilLeader()
	m.Run(time.Second - m.Now()%time.Second + 100*time.Millisecond)
	m.begin()
	m.Run(300 * time.Millisecond)
	leader.Crash()
	if m.RunUntil(SettleWithin, m.AreOver); m.Adopted > 0 || !strings.Contains(m.Ownership(0).Failure, "differ") {
		t.Errorf("%d moves finished, and the source says %q", m.Adopted, m.Ownership(0).Failure)
	}
}

func TestAMoveIntoAGroupThatIsShortOfRoomIsAbortedAtOnce(t *testing.T) {
	for _, lack := range []string{"short leader", "short follower", "full follower"} {
		m := newCalmMove(t, Link{Delay: time.Millisecond})
		leader, full := m.Leader(1), HealthyDisk
		follower := slices.DeleteFunc(voters(m.Cluster, 1), func(n *Node) bool { return n == leader })[0]
		switch full.Full = true; lack {
		case "short leader":
			leader.Do(func(c *core.Core) { c.SetShortOfRoom(true) })
		case "short follower":
			follower.Do(func(c *core.Core) { c.SetShortOfRoom(true) })
		default:
			follower.SetDisk(full)
		}
		m.Run(time.Second)
		m.begin()
		if m.RunUntil(time.Second, m.AreOver); !m.AreOver() || !strings.Contains(m.Ownership(0).Failure, "OOM") || !m.Leader(1).Ask("SET", m.Tag(1), "v").Served() {
			t.Errorf("%d moves finished, and the source says %q", m.Adopted, m.Ownership(0).Failure)
		}
	}
}
