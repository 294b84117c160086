package sim

import (
	"fmt"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
)

// ttlJudge times relative TTLs by the true time. None may end early or return, and none may end later than the faults explain.
type ttlJudge struct {
	*Clients
	moves *Moves
	// excused is the sum of what each fault so far may add to a TTL. No step of a wall clock adds to it.
	excused time.Duration
	stopped bool
	ended   int
}

const (
	// usualLateness allows for a heartbeat, and for the way of a read.
	usualLateness = 100 * time.Millisecond
	// handoverLoss is what a change of leader may add, on quick links.
	handoverLoss = 50 * time.Millisecond
	// uncountedTime is how long an idle leader may go without logging its count.
	uncountedTime = 5 * time.Second
)

// excusePauses allows for the time in which slots that have been released wait for their target.
func (j *ttlJudge) excusePauses() {
	const gap = 5 * time.Millisecond
	if j.moves.Ownership(0).HasReleased() || j.moves.Ownership(1).HasReleased() {
		j.excused += gap
	}
	j.cluster.After(gap, j.excusePauses)
}

// keepSetting gives a key or a field a TTL now and then.
func (j *ttlJudge) keepSetting() {
	c := j.cluster
	if j.stopped {
		return
	}
	c.After(c.upTo(600*time.Millisecond), j.keepSetting)
	key, ttl := c.Tag(cluster.GroupID(c.random.IntN(c.Config.Groups)))+j.token(), time.Millisecond+c.upTo(8*time.Second).Truncate(time.Millisecond)
	write := pick(c.random,
		[]string{"SET", key, "v", "PX", fmt.Sprint(ttl.Milliseconds())},
		[]string{"EVAL", "redis.call('HSET', KEYS[1], 'f', 'v') return redis.call('HPEXPIRE', KEYS[1], ARGV[1], 'FIELDS', 1, 'f')", "1", key, fmt.Sprint(ttl.Milliseconds())})
	before := j.excused
	j.send(j.anyNode(), func(call *Call) {
		if call.Served() {
			j.watch(key, call.BeganAt+ttl, c.now+ttl+usualLateness-before, 0)
		}
	}, write...)
}

// watch reads a key ever more often as it nears its end, and a few times after.
func (j *ttlJudge) watch(key string, earliest, latest time.Duration, seenGone int) {
	c := j.cluster
	j.send(j.anyNode(), func(call *Call) {
		switch found := call.Reply == ":1\r\n"; {
		case !call.Served():
		case !found && c.now < earliest:
			c.Failf("%s expired %v early", key, earliest-c.now)
		case !found:
			seenGone++
		case seenGone > 0:
			c.Failf("%s came back after it expired", key)
		case call.BeganAt > latest+j.excused:
			c.Failf("%s is there %v later than the faults explain", key, call.BeganAt-latest-j.excused)
		}
		if seenGone == 3 {
			j.ended++
		} else if !j.stopped {
			c.After(max((earliest-c.now).Abs()/2, 2*time.Millisecond), func() { j.watch(key, earliest, latest, seenGone) })
		}
	}, "EXISTS", key)
}

func (j *ttlJudge) stepClocks() {
	c := j.cluster
	jump, share := pick(c.random, -5*time.Hour, -3*time.Second, 0, 0, 3*time.Second, 5*time.Hour), pick(c.random, 0.3, 0.6, 1)
	for _, n := range c.nodes {
		if c.chance(share) {
			c.After(pick(c.random, 0, c.upTo(time.Second)), func() { n.SetWallError(jump) })
		}
	}
}

// slewClocks has all wall clocks gain or lose for two seconds. A TTL may follow a slew by 3%, and only the slow way.
func (j *ttlJudge) slewClocks() {
	c := j.cluster
	step := pick(c.random, -80*time.Microsecond, -time.Microsecond/2, time.Microsecond/2, 80*time.Microsecond)
	j.excused += 60 * time.Millisecond
	for range 2000 {
		for _, n := range c.nodes {
			n.SetWallError(n.clock.wrongBy + step)
		}
		c.Run(time.Millisecond)
	}
}

// cutPower has every machine boot with a clock that may be far out.
func (j *ttlJudge) cutPower() {
	c := j.cluster
	off, wrongBy := c.upTo(3*time.Second), pick(c.random, -time.Hour, 0, time.Hour)
	j.excused += off + uncountedTime
	for _, n := range c.nodes {
		n.PowerOff()
		n.SetWallError(wrongBy)
		c.After(off, n.Start)
	}
	c.Run(off)
}

func (j *ttlJudge) interruptLeader() {
	c := j.cluster
	g, span := cluster.GroupID(c.random.IntN(c.Config.Groups)), c.upTo(2*time.Second)
	leader := c.Leader(g)
	if j.excused += handoverLoss; leader == nil {
		return
	}
	switch c.random.IntN(4) {
	case 0:
		leader.Do(func(h *core.Core) { _ = h.Replicas.MoveLeader(g, 0) })
	case 1:
		j.excused += span
		leader.Freeze()
	case 2:
		leader.Pause()
	default:
		pick(c.random, (*Node).Crash, (*Node).PowerOff)(leader)
	}
	c.Run(span)
	leader.Start()
	leader.Resume()
}

// TestRelativeTTLsKeepTrueTime lets any number of wall clocks step and slew, while slots move, leaders fail and the power is cut.
func TestRelativeTTLsKeepTrueTime(t *testing.T) {
	var ended, moved atomic.Int64
	sweep(t, 100, 3, func(seed int, trace io.Writer) error {
		c := New(Options{Seed: uint64(seed), Groups: 2, BusyReads: seed % 2, Grain: 200 * time.Microsecond, Trace: trace})
		c.ExpectRecovery(SettleWithin)
		j := &ttlJudge{Clients: &Clients{cluster: c}, moves: c.WatchMoves()}
		for range 2 { // a majority whose clocks all gain cannot know it
			pick(c.random, c.nodes...).SetClockRate(pick(c.random, 1, 1.02))
		}
		keepMoving(j.moves, &j.stopped)
		j.excusePauses()
		j.keepSetting()
		for range 8 {
			pick(c.random, j.stepClocks, j.stepClocks, j.slewClocks, j.interruptLeader, j.interruptLeader, j.cutPower)()
			c.Run(c.about(2 * time.Second))
		}
		j.stopped = true
		ended.Add(int64(j.ended))
		moved.Add(int64(j.moves.Adopted))
		return c.Err()
	})
	if summarize(t, "%d TTLs ended, through %d moves", ended.Load(), moved.Load()); ended.Load() == 0 || moved.Load() == 0 {
		t.Error("no TTL ended, or no move")
	}
}
