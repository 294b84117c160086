package kv

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/level"
)

// sharedJump is a group whose log has followed the clocks ahead, along with its clients.
type sharedJump struct {
	*group
	right     int64    // the time
	forgotten []string // IDs of the jumps
}

func newSharedJump(g *group) *sharedJump { return &sharedJump{group: g, right: g.now} }

// jump uses an ID at a later date, and lets it be forgotten before the clocks are mended.
func (j *sharedJump) jump(by time.Duration) {
	j.machine.SetIDLag(0)
	j.now += by.Milliseconds()
	j.forgotten = append(j.forgotten, clientID(j.now, 1))
	j.want("OK", "ONCE", clientID(j.now, 1), "SET", "{t}k", "v")
	j.now += 2 * testRetention.Milliseconds()
	j.right += 2 * testRetention.Milliseconds()
	j.settle()
	j.machine.SetIDLag(j.now - j.right)
}

// wantJudgedBy demands that a group which has the slot honours a rightly dated ID, and none that was forgotten.
func (j *sharedJump) wantJudgedBy(g *group) {
	g.t.Helper()
	g.open(g.snapshot())
	g.machine.SetIDLag(max(g.now, g.machine.Clock()) - j.right)
	g.want("OK", "ONCE", clientID(j.right, 2), "SET", "{t}k", "v")
	for _, id := range j.forgotten {
		if reply := g.do("ONCE", id, "SET", "{t}k", "v"); !strings.Contains(reply, "EXPIRED") {
			g.t.Errorf("an ID that was forgotten gets %s", reply)
		}
	}
}

func TestIDsAreHonouredAfterJumpsToEverLaterDates(t *testing.T) {
	j := newSharedJump(newGroup(t))
	for range maxShutRuns / 2 {
		j.jump(100 * time.Hour)
		j.wantJudgedBy(j.group)
	}
}

// The group has had many longer pauses than the jump. Then, far longer after another jump, IDs are used only now and then.
func TestPausesDoNotCloseTheGapOfAJump(t *testing.T) {
	j := newSharedJump(newGroup(t))
	for range 3 * maxShutRuns {
		j.right = j.now + 100*time.Hour.Milliseconds()
		j.jump(100 * time.Hour)
	}
	j.jump(time.Hour)
	j.wantJudgedBy(j.group)

	j.jump(1000 * time.Hour)
	for range 3 * maxShutRuns {
		j.jump(time.Hour)
	}
	j.wantJudgedBy(j.group)
}

func TestIDsAreHonouredByAGroupThatTakesThemAfterAJump(t *testing.T) {
	for name, take := range map[string]func(*handover) *group{
		"move":    func(h *handover) *group { h.run(); return h.target },
		"restore": func(h *handover) *group { return regrouped(h.source, h.target) },
		"restore of one group": func(h *handover) *group {
			h.Epoch = 7
			h.toTarget(h.Open())
			r := NewRestoring(level.Newest, testRetention, func(p *MigrationBatch) error { h.toTarget(h.Deliver(p)); return nil })
			h.target.check(errors.Join(r.Take(h.Slots, false, h.source.backUp), r.Finish(0)))
			return h.target
		},
		// The source still has this ID, and the target's clock is too far on to keep it.
		"move to a group that has jumped further": func(h *handover) *group {
			h.source.want("OK", "ONCE", clientID(h.source.now, 3), "SET", "{t}k", "v")
			h.target.now = h.source.now + time.Hour.Milliseconds()
			h.run()
			return h.target
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHandover(t)
			j := newSharedJump(h.source)
			j.jump(10 * time.Hour)
			h.target.now = j.right
			h.target.want("OK", "SET", "{b}", "1")
			j.wantJudgedBy(take(h))
		})
	}
}

func TestADateThatWasRuledOutStaysSoAndTheRunsAreBounded(t *testing.T) {
	const retention = 10
	for seed := range uint64(200) {
		random, s := rand.New(rand.NewPCG(seed, 3)), span{floor: 1}
		var all []dateRun
		for range 60 {
			added := make([]dateRun, 1+random.IntN(4))
			for i := range added {
				from := random.Int64N(10_000)
				added[i] = dateRun{from, from + 1 + random.Int64N(1+random.Int64N(1+random.Int64N(500)))}
			}
			if random.IntN(20) == 0 {
				s.raiseFloor(random.Int64N(3000))
			}
			s.shutOut(added[1:]...)
			s.shutOutExpired(retention, added[0])
			all = append(all, added...)
			for _, run := range all {
				if slices.ContainsFunc([]int64{run.from, (run.from + run.until) / 2, run.until - 1}, func(date int64) bool { return date >= s.floor && !s.isShut(date) }) {
					t.Fatalf("seed %d: %v is not all within %+v", seed, run, s)
				}
			}
			for i := range s.shut {
				if i >= maxShutRuns || s.gapBelow(i) <= 0 {
					t.Fatalf("seed %d: the runs are too many or too close: %+v", seed, s)
				}
			}
		}
	}
}

// The new retention is longer than the jump. The right time is still in its gap, as the group learns before or after its first sweep.
func TestARestoreWithALongerRetentionKeepsTheGapOfAJump(t *testing.T) {
	const retention = 12 * testRetention
	for name, restore := range map[string]func(*group) *MemoryStore{
		"as founded": (*group).snapshot,
		"regrouped": func(g *group) *MemoryStore {
			store := NewMemoryStore()
			r := NewRegrouping(store, retention)
			g.check(r.Take(slotsOfTags("t"), false, g.backUp))
			r.Finish()
			return store
		},
	} {
		for _, knowsLag := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " ", knowsLag), func(t *testing.T) {
				j := newSharedJump(newGroup(t))
				j.want("OK", "ONCE", clientID(j.now, 4), "SET", "{t}k", "v")
				j.forgotten = append(j.forgotten, clientID(j.now, 4))
				if j.jump(time.Hour); !knowsLag {
					j.machine.SetIDLag(0)
				}
				store := restore(j.group)
				j.retention = retention
				j.open(store)
				j.settle()
				for range 2 {
					j.wantJudgedBy(j.group)
					j.right++
				}
			})
		}
	}
}

func TestIDsThatAreUsedSteadilyLeaveNoGaps(t *testing.T) {
	const retention = 10
	s := span{floor: 1}
	for date := int64(1); date < 1000; date += retention + 1 {
		if s.shutOutExpired(retention, dateRun{date, date + 1}); len(s.shut) > 0 || s.floor != date+1 {
			t.Fatalf("after an ID dated %d, the dates that are ruled out are %+v", date, s)
		}
	}
}
