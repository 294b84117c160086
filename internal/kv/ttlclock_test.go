package kv

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/level"
)

// counting has a group's leader count elapsed time, from a reading of its own.
func (g *group) counting(from int64) *group {
	g.counted = Count{Term: 2, Elapsed: from, Margin: 1}
	return g
}

// pass lets some milliseconds go by on both of a group's clocks.
func (g *group) pass(milliseconds int64) {
	g.now, g.counted.Elapsed = g.now+milliseconds, g.counted.Elapsed+milliseconds
}

// anyTTLCommand mixes the two kinds of deadline, in keys and in the fields of a hash that the sweep visits.
func anyTTLCommand(random *rand.Rand, now int64) []string {
	key, hash := fmt.Sprint("{t}key", random.IntN(3)), fmt.Sprint("{t}hash", random.IntN(2))
	count, ttl := 1+random.IntN(1+random.IntN(2)*400), 1+random.Int64N(3000)
	fields, pairs := []string{"FIELDS", fmt.Sprint(count)}, []string{"HSET", hash}
	for first, i := random.IntN(20), 0; i < count; i++ {
		fields, pairs = append(fields, fmt.Sprint(first+i)), append(pairs, fmt.Sprint(first+i), "v")
	}
	span, date, condition := fmt.Sprint(ttl), fmt.Sprint(now+ttl), []string{"NX", "XX", "GT", "LT"}[random.IntN(4)]
	commands := [][]string{
		{"SET", key, "1", "PX", span}, {"SET", key, "1", "PXAT", date}, {"INCR", key}, {"GETEX", key, "PX", span}, {"COPY", key, "{t}key0", "REPLACE"},
		{"PEXPIRE", key, span}, {"PEXPIREAT", key, date}, {"PEXPIRE", key, "-1", condition}, {"PTTL", key},
		pairs, {"PEXPIRE", hash, span}, {"HLEN", hash}, {"EXISTS", hash}, {"HGETALL", hash}, {"HSCAN", hash, "0", "COUNT", "1000"},
		slices.Concat([]string{"HPEXPIRE", hash, span}, fields), slices.Concat([]string{"HPEXPIREAT", hash, date}, fields),
		slices.Concat([]string{"HPTTL", hash}, fields),
	}
	return commands[random.IntN(len(commands))]
}

// The model turns every TTL into a date, as the fifth level does. While all clocks are right, nothing may tell the two apart.
func TestCountedDeadlinesAnswerAsDatesDo(t *testing.T) {
	for seed := range uint64(6) {
		random, g, model := rand.New(rand.NewPCG(seed, 1)), newGroup(t).counting(77), newGroupAt(t, level.Fifth)
		g.margin, g.uncertainty, model.margin, model.uncertainty = 1, 1, 1, 1
		for range 700 {
			step := random.Int64N(150)
			g.pass(step)
			model.pass(step)
			command := anyTTLCommand(random, g.now)
			g.want(model.do(command...), command...)
			if drawn := g.do("HRANDFIELD", "{t}hash0"); drawn != "nil" {
				model.want("1", "HEXISTS", "{t}hash0", strings.Trim(drawn, `"`))
			}
			if random.IntN(20) == 0 {
				g.settle()
				g.open(g.snapshot())
			}
		}
		g.pass(5000)
		model.pass(5000)
		g.settle()
		model.settle()
		g.want(model.do("DBSIZE"), "DBSIZE")
	}
}

// withTTLs sets a key and a field that have 1,000 ms left, and another of each that have expired and are still stored.
func (g *group) withTTLs() *group {
	g.want("3", "HSET", "{t}hash", "gone", "v", "left", "v", "lasting", "v")
	for name, ttl := range map[string]string{"gone": "10", "left": "1011"} {
		g.want("OK", "SET", "{t}"+name, "v", "PX", ttl)
		g.want("[1]", "HPEXPIRE", "{t}hash", ttl, "FIELDS", "1", name)
	}
	g.machine.state.keys.Expiry.RestUntil = g.now + 1000
	g.pass(11)
	g.wantLeft(1000)
	return g
}

func (g *group) wantLeft(milliseconds int64) {
	g.t.Helper()
	g.want("0", "EXISTS", "{t}gone")
	g.want(fmt.Sprint(milliseconds), "PTTL", "{t}left")
	g.want(fmt.Sprintf("[-2, %d]", milliseconds), "HPTTL", "{t}hash", "FIELDS", "2", "gone", "left")
}

func (g *group) wantEndAfter(milliseconds int64) {
	g.t.Helper()
	g.pass(milliseconds)
	g.want("2", "EXISTS", "{t}left", "{t}hash")
	g.want("2", "HLEN", "{t}hash")
	g.pass(2)
	g.want("0", "EXISTS", "{t}left")
	g.want("1", "HLEN", "{t}hash")
}

func TestDeadlinesOfTheTwoKindsAreComparedByTheirDates(t *testing.T) {
	g := newGroup(t).counting(0)
	g.want("OK", "SET", "k", "v", "PX", "1000")
	g.want(fmt.Sprint(g.now+1000+toDateHeadroom), "PEXPIRETIME", "k")
	g.want("0", "PEXPIRE", "k", "999", "GT")
	g.want("0", "PEXPIREAT", "k", fmt.Sprint(g.now+900), "GT")
	g.want("1", "PEXPIREAT", "k", fmt.Sprint(g.now+1100), "GT")
	g.want(fmt.Sprint(g.now+1100), "PEXPIRETIME", "k")
	g.want("0", "PEXPIRE", "k", "1200", "LT")
	g.want("1", "PEXPIRE", "k", "900", "LT")
}

func TestNoDateMovesACountedDeadline(t *testing.T) {
	const hour = 3600_000
	g := newGroup(t).counting(0).withTTLs()
	g.want("OK", "SET", "absolute", "v", "PXAT", fmt.Sprint(g.now+hour))
	g.now += 2 * hour
	g.settle()
	g.want("0", "EXISTS", "absolute")
	g.wantLeft(1000)
	g.now -= 5 * hour
	g.wantEndAfter(1000)
}

// An earlier leader's count must not be added again, and a read cannot go by the count of another term.
func TestEachLeaderGoesOnFromTheLastEntry(t *testing.T) {
	g := newGroup(t).counting(5000).withTTLs()
	g.counted = Count{Term: 3, Elapsed: 300, Margin: 1}
	g.wantLeft(700)
	g.machine.SetCount(Count{Term: 4, Margin: 1})
	read := mustPrepare(t, "GET", "{t}left")
	if result, err := g.machine.Read(g.now, 0, &read); err != nil || !result.NeedsLog {
		t.Errorf("a read that overtakes a later term's entries gives %+v; error: %v", result, err)
	}
}

// The target's clock is behind by its margin as it adopts the slot, and then catches up.
func TestSlotsTakeTheirTTLsAlong(t *testing.T) {
	for _, from := range [][2]int64{{0, 1 << 40}, {1 << 40, 0}} {
		h := newHandover(t)
		h.source.counting(from[0]).withTTLs()
		h.target.counting(from[1]).now = h.source.now
		h.target.want("OK", "SET", "{b}own", "v", "PX", "5000")
		h.target.counted.Margin = 500
		h.run()
		h.target.want("0", "EXISTS", "{t}gone")
		h.target.counted.Elapsed, h.target.counted.Margin = h.target.counted.Elapsed+499, 1
		h.target.open(h.target.snapshot())
		h.target.wantLeft(1001)
		h.target.want("4501", "PTTL", "{b}own")
		h.turnRound()
		h.run()
		h.target.wantEndAfter(1000)
	}
}

// Each kind of restore counts the time since the backup by the date. No date brings back what had expired.
func TestRestoredKeysKeepTheirExpiryTimes(t *testing.T) {
	restores := map[string]func(saved *group) *group{
		"as it was": func(saved *group) *group {
			g, store := &group{t: t, tickets: 1 << 32}, saved.snapshot()
			g.check(ResumeByDate(store))
			g.open(store)
			return g
		},
		"with other groups": func(saved *group) *group { return regrouped(saved, newGroup(t)) },
		"into a live group": func(saved *group) *group {
			h := newHandover(t)
			h.Epoch = 7
			h.target.counting(1 << 30).now = saved.now
			h.toTarget(h.Open())
			restoring := NewRestoring(level.Newest, testRetention, func(p *MigrationBatch) error { h.toTarget(h.Deliver(p)); return nil })
			h.target.check(errors.Join(restoring.Take(h.Slots, false, saved.backUp), restoring.Finish(0)))
			return h.target
		},
	}
	for name, restore := range restores {
		for _, later := range []int64{20, 400, 2000} {
			t.Run(fmt.Sprint(name, ", after ", later), func(t *testing.T) {
				saved := newGroup(t).counting(9000)
				saved.margin = 1
				saved.withTTLs().now += later
				g := restore(saved)
				if g.now = saved.now; g.counted.Margin == 0 {
					g.counting(0)
				}
				if g.want("0", "EXISTS", "{t}gone"); later > 1000 {
					g.want("0", "EXISTS", "{t}left")
					g.want("1", "HLEN", "{t}hash")
					return
				}
				g.want("OK", "SET", "{t}first", "v")
				g.now += 3600_000 // only the first date counts
				g.wantEndAfter(1000 - later + toDateHeadroom)
			})
		}
	}
}

// K603. The bounds on the date are wide while a group holds against a step of the clocks. The backup is 5 s old.
func TestRestoringIntoALiveGroupCountsNoStepOfTheClocks(t *testing.T) {
	const step, age = 300_000, 5000
	for name, stage := range map[string]struct{ widthThen, widthNow, lag, leap int64 }{
		"ahead before the backup":     {widthThen: step, widthNow: step},
		"back before the backup":      {widthThen: widestBounds, widthNow: widestBounds, lag: step},
		"back, into a new group":      {widthThen: widestBounds, widthNow: step + widestBounds, lag: step, leap: -step},
		"ahead after the backup":      {widthNow: step},
		"ahead, and since accepted":   {widthThen: step, leap: step},
		"ahead, and since taken back": {widthThen: step},
	} {
		t.Run(name, func(t *testing.T) {
			saved, h := newGroup(t).counting(0), newHandover(t)
			saved.margin = stage.widthThen
			saved.withTTLs().want("OK", "SET", "{t}long", "v", "PX", fmt.Sprint(age+10_000))
			h.Epoch, h.target.margin = 7, stage.widthNow
			h.target.open(NewStoreAt(level.Newest)) // which knows no earlier date
			h.target.counting(1 << 30).now = saved.now + age + stage.leap
			saved.machine.SetIDLag(stage.lag)
			h.toTarget(h.Open())
			restoring := NewRestoring(level.Newest, testRetention, func(p *MigrationBatch) error { h.toTarget(h.Deliver(p)); return nil })
			h.target.check(errors.Join(restoring.Take(h.Slots, false, saved.backUp), restoring.Finish(0)))
			h.target.want("0", "EXISTS", "{t}left")
			if left, _ := strconv.Atoi(h.target.do("PTTL", "{t}long")); left < 10_000 || left > 10_000+widestBounds+toDateSlack {
				t.Errorf("a key has %d ms left, want 10000 or a little more", left)
			}
		})
	}
}

func TestSlotClocksKeepTheirNeighbours(t *testing.T) {
	var clocks keyspace.SlotClocks
	var want [12]int64
	random := rand.New(rand.NewPCG(1, 2))
	for lead := range int64(50) {
		first := random.IntN(len(want))
		last := first + random.IntN(len(want)-first)
		clocks = withSlotClock(clocks, keyspace.SlotClock{First: first, Last: last, Lead: lead})
		for slot := range want {
			if slot >= first && slot <= last {
				want[slot] = lead
			}
			if got := clocks.Of(slot); got.Lead != want[slot] || got.Last < slot {
				t.Fatalf("slot %d has %+v, want a lead of %d", slot, got, want[slot])
			}
		}
	}
}
