package kv

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/level"
)

func slotsOfTags(tags ...string) *cluster.SlotSet {
	set := new(cluster.SlotSet)
	for _, tag := range tags {
		set.Add(cluster.Slot([]byte(tag)), cluster.Slot([]byte(tag)))
	}
	return set
}

func (g *group) backUp(visit func(key, value []byte) error) (err error) {
	g.check(g.snapshot().Scan(nil, []byte{0xff}, func(key, value []byte) bool {
		err = visit(key, value)
		return err == nil
	}))
	return err
}

// regrouped has the slot of {t} from one group, and that of {b} from another.
func regrouped(withT, withB *group) *group {
	g, store := &group{t: withT.t, now: withT.now, tickets: 1 << 32}, NewMemoryStore()
	r := NewRegrouping(store, testRetention)
	g.check(errors.Join(r.Take(slotsOfTags("t"), false, withT.backUp), r.Take(slotsOfTags("b"), false, withB.backUp)))
	r.Finish()
	g.open(store)
	return g
}

// The backups are taken at any step of a move, so one may have a half-copied or a released copy of the slot.
func TestARegroupedSlotAnswersAsOneThatStays(t *testing.T) {
	for seed := range uint64(4) {
		model := newGroup(t)
		s := &shuttle{handover: newHandover(t), w: newWorkload(seed, model)}
		s.w.LargeHashes, s.w.Collections, s.w.LargeCollections = true, seed >= 1, seed >= 3
		withB, writes := s.target, []Request(nil)
		compare := func(got, want *group) Request {
			req := s.request(model, writes)
			if got, want := got.replyTo(req), want.replyTo(req); !bytes.Equal(got, want) {
				t.Fatalf("seed %d, %.100q: got %.200q, want %.200q", seed, req.Body, got, want)
			}
			return req
		}
		for step := range 1500 {
			model.now += s.w.Int64N(200)
			s.source.now, s.target.now = model.now, model.now
			if s.step(); s.owner() == nil {
				continue
			} else if req := compare(s.owner(), model); req.Once {
				writes = append(writes, req)
			}
			if step%50 != 0 {
				continue
			}
			restored, stayed := regrouped(s.owner(), withB), &group{t: t, now: model.now}
			stayed.open(model.snapshot())
			restored.checkInvariants()
			for range 30 {
				compare(restored, stayed)
			}
			for _, g := range []*group{restored, stayed} {
				g.now += 60_000
				g.settle()
			}
			if restored.checkInvariants(); !reflect.DeepEqual(restored.values(), stayed.values()) || restored.machine.Ownership() != nil {
				t.Fatalf("seed %d, step %d: %d pairs were restored, of %d", seed, step, len(restored.values()), len(stayed.values()))
			}
		}
	}
}

func TestAnIDThatOneSourceForgotStaysRefused(t *testing.T) {
	for _, l := range []level.Level{level.First, level.Newest} {
		busy, idle := newGroupAt(t, l), newGroupAt(t, l)
		id := clientID(busy.now, 1)
		busy.want("1", "ONCE", id, "INCR", "{t}n")
		busy.now += 3 * testRetention.Milliseconds()
		busy.settle()
		g := regrouped(busy, idle)
		g.machine.SetIDLag(3 * testRetention.Milliseconds()) // so that only the floor refuses it
		if reply := g.do("ONCE", id, "INCR", "{t}n"); !strings.Contains(reply, "EXPIRED") || g.machine.Level() != max(l, level.Third) {
			t.Errorf("at level %d the ID got %s", g.machine.Level(), reply)
		}
	}
}

func TestAClockThatOnceRanAheadExpiresNoOtherGroupsKeys(t *testing.T) {
	const year = 365 * 24 * 3600 * 1000
	sound, ahead := newGroup(t), newGroup(t)
	sound.want("OK", "SET", "{t}offer", "open", "EX", "60")
	ahead.now += year
	ahead.want("OK", "SET", "{b}", "kept")
	ahead.machine.SetIDLag(year)
	g := regrouped(sound, ahead)
	g.want(`"open"`, "GET", "{t}offer")
	g.want("1", "ONCE", clientID(g.now, 1), "INCR", "{b}n")
	g.want("3", "DBSIZE")
}

func TestAGenerationIsNotUsedAgainAfterRegrouping(t *testing.T) {
	old := newGroup(t)
	old.want("OK", "SET", "{t}first", "so that the hash has the generation that an empty regrouping would give next")
	old.fillHash("{t}deleted", 600)
	old.want("1", "DEL", "{t}deleted")
	g := regrouped(old, newGroup(t))
	if g.machine.state.keys.Version <= old.machine.state.keys.Version {
		t.Error("the version has gone back")
	}
	for i := range 3 {
		g.fillHash(fmt.Sprint("{t}", i), 600)
	}
	g.settle()
	g.checkInvariants()
}

func TestASlotIsNotTakenFromAGroupThatHasGivenItAway(t *testing.T) {
	h := newHandover(t)
	h.run()
	if err := NewRegrouping(NewMemoryStore(), testRetention).Take(slotsOfTags("t"), false, h.source.backUp); err != errNotServed {
		t.Errorf("got %v", err)
	}
}

func TestABackupStandsInForALostGroupAndNoLostVersionReturns(t *testing.T) {
	h := newHandover(t)
	id := clientID(h.source.now, 1)
	h.source.want("1", "ONCE", id, "INCR", "{t}n")
	for i := range 3 {
		h.source.want("OK", "SET", fmt.Sprint("{t}", i), strings.Repeat("v", MaxValue), "EX", "100")
	}
	saved := &group{t: t}
	saved.open(h.source.snapshot())
	for range 10 {
		h.source.do("INCR", "{t}n")
	}
	h.Epoch = 7
	h.toTarget(h.Open())
	restoring := NewRestoring(level.Newest, testRetention, func(p *MigrationBatch) error {
		for range 2 { // as after a lost reply
			if h.toTarget(h.Deliver(p)); !h.receipt.EndsWith(p) || h.receipt.Adopted == h.target.refuses("GET", "{t}n") {
				return errors.New("the target did not take a migration batch, or served too soon")
			}
		}
		return nil
	})
	h.target.check(errors.Join(restoring.Take(h.Slots, false, saved.backUp), restoring.Finish(0)))
	h.target.want("1", "ONCE", id, "INCR", "{t}n")
	h.target.want("4", "DBSIZE")
	if h.target.checkInvariants(); h.target.machine.state.keys.Version <= h.source.machine.state.keys.Version {
		t.Error("a version that a client may be watching could be given out again")
	}
}
