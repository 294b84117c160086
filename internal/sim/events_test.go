package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"regexp"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/mover"
)

const expiredChannel = "__keyevent@0__:expired"

// armTimer sets a timer that is not running, and says so on the channel of expiries. So a subscriber must hear the two in turn.
const armTimer = `if redis.call('SET', KEYS[1], 'x', 'NX', 'PX', ARGV[1]) then redis.call('PUBLISH', '` + expiredChannel + `', 'armed ' .. KEYS[1]) end`

var timerEvent = regexp.MustCompile(`\n(armed )?(\{\d+\}timer\d+)\r`)

// timerListener is a subscriber, and whether each timer was running when it last heard of it.
type timerListener struct {
	*subscriber
	running map[string]bool
}

func listenToTimers(n *Node, hear func(key string, armed bool)) *timerListener {
	l := &timerListener{n.connect(everyGroup).subscribe("SUBSCRIBE", expiredChannel), map[string]bool{}}
	l.pushed = func(output []byte) {
		for _, match := range timerEvent.FindAllSubmatch(output, -1) {
			key, armed := string(match[2]), len(match[1]) > 0
			if running, known := l.running[key]; known && running == armed {
				n.cluster.Failf("a subscriber at %s has missed an event of %s, or heard one twice; armed is %t", n.Name, key, armed)
			}
			l.running[key] = armed
			hear(key, armed)
		}
	}
	return l
}

func (c *Cluster) notifyOfExpiries() {
	c.Config.Notify = cluster.KeyeventEvents | cluster.ExpiredEvents
}

// In every other cluster the slots move.
func TestEachExpiryIsHeardOnceUnderFaults(t *testing.T) {
	var heard atomic.Int64
	sweep(t, 120, 4, func(seed int, trace io.Writer) error {
		o, theme := drawSchedule(seed, anything, anything, changingMembers, lostState)
		random := rand.New(rand.NewPCG(uint64(seed), 5))
		o.Groups, o.Nodes, o.Spares, o.LeaseReads, o.Trace = pick(random, 2, 3), pick(random, o.Replicas+2, 2*o.Replicas+2), 0, false, trace
		c, stopped := New(o), false
		c.notifyOfExpiries()
		faults, moves := newFaults(c, theme), c.WatchMoves()
		c.ExpectRecovery(SettleWithin)
		if moves.OnStep = faults.strikeAtStep; seed%2 == 1 {
			keepMoving(moves, &stopped)
		}
		listeners := make([]*timerListener, 3)
		var act func()
		act = func() {
			if stopped {
				return
			}
			if i := c.random.IntN(len(listeners)); listeners[i] == nil || listeners[i].gone() {
				listeners[i] = listenToTimers(pick(c.random, c.nodes...), func(string, bool) { heard.Add(1) })
			}
			key := fmt.Sprint(c.Tag(faults.anyGroup()), "timer", c.random.IntN(4))
			pick(c.random, c.nodes...).submit(everyGroup, operation{commands: [][]string{{"EVAL", armTimer, "1", key, pick(c.random, "1", "80", "700")}}, blocks: true})
			c.After(c.upTo(40*time.Millisecond), act)
		}
		act()
		for range 2 {
			faults.begin()
			c.Run(c.about(6 * time.Second))
			faults.end()
			c.Run(c.upTo(4 * time.Second))
		}
		c.ExpectRecovery(SettleWithin)
		c.Run(AnswerWithin)
		stopped = true
		if c.Run(AnswerWithin); !c.RunUntil(mover.GiveUpAfter+SettleWithin, func() bool { c.Run(100 * time.Millisecond); return moves.AreOver() && c.queuesAreEmpty() }) {
			c.Failf("a move is still open, or an outbox has messages, long after the last fault")
		}
		c.Run(core.LookEvery + AnswerWithin)
		for _, l := range listeners {
			for key, running := range l.running {
				if running && !l.gone() {
					c.Failf("a subscriber at %s never heard %s expire", l.node.Name, key)
				}
			}
		}
		return c.Err()
	})
	if summarize(t, "%d events were heard", heard.Load()); heard.Load() == 0 {
		t.Error("the subscribers got nothing")
	}
}

func TestAnExpiryIsHeardPromptlyAndNeverEarly(t *testing.T) {
	const timers, life = 500, 300 * time.Millisecond
	a := newAnnouncingIn(t, Options{Seed: 1, Groups: 2, Nodes: 10, Spares: 1}, time.Millisecond)
	a.notifyOfExpiries()
	set, lateness := map[string]time.Duration{}, []time.Duration{}
	listenToTimers(a.writer, func(key string, _ bool) { lateness = append(lateness, a.Now()-set[key]-life) })
	for i := range timers {
		key := fmt.Sprint(a.Tag(cluster.GroupID(i%2)), "timer", i)
		a.Run(a.upTo(10 * time.Millisecond))
		set[key] = a.Now()
		a.writer.submit(everyGroup, single("SET", key, "x", "PX", fmt.Sprint(life.Milliseconds())))
	}
	a.Run(time.Second)
	if slices.Sort(lateness); len(lateness) != timers || lateness[0] < 0 || lateness[timers*99/100] > 100*time.Millisecond {
		t.Errorf("%d expiries were heard, this late: %v", len(lateness), lateness)
	}
	t.Logf("the median is %v late, and the last %v", lateness[len(lateness)/2], lateness[len(lateness)-1])
}

// A node's data is slow to open after its restart, so it comes to lead before it has read its group's level.
func TestALeaderThatHasJustRestartedLosesNoEvent(t *testing.T) {
	a := newAnnouncingIn(t, Options{Seed: 1, Groups: 2, Nodes: 10, Spares: 1}, time.Millisecond)
	a.Config.Notify = cluster.KeyeventEvents | cluster.StringEvents
	s, old := a.listen(0, "SUBSCRIBE", "__keyevent@0__:set"), a.Leader(1)
	next, disk := slices.DeleteFunc(voters(a.Cluster, 1), func(n *Node) bool { return n == old })[0], HealthyDisk
	disk.DataStalled = true
	next.Crash()
	next.SetDisk(disk)
	next.Start()
	a.RunUntil(time.Second, func() bool {
		old.Do(func(h *core.Core) { _ = h.Replicas.MoveLeader(1, next.ID) })
		a.Run(5 * time.Millisecond)
		return a.Leader(1) == next
	})
	call := next.submit(everyGroup, single("SET", a.Tag(1)+"<m1>", "x"))
	if a.Run(30 * time.Millisecond); a.Leader(1) != next {
		t.Fatal("the node does not lead")
	}
	next.SetDisk(HealthyDisk)
	if a.Run(AnswerWithin); !call.Served() {
		t.Fatalf("the write got %q", call.Reply)
	}
	a.expectHeard([]int{1}, s)
}
