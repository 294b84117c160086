package kv

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/kv/keyspace"
)

// Every INCR has its own sum, so a second run cannot give the first reply.
func TestEveryCopyGetsTheFirstReplyOrIsRefused(t *testing.T) {
	g, random := newGroup(t), rand.New(rand.NewPCG(1, 2))
	var sent []Request
	first := map[ID][]byte{}
	repeats, refusals := 0, 0
	for step := range 60_000 {
		g.now += random.Int64N(60)
		date := g.now + random.Int64N(4000) - 2000
		req := mustPrepare(t, "ONCE", clientID(date, uint32(step)), "INCR", "n")
		if step%2 == 0 {
			req.Once, req.ID = false, InternalID(date, 3, uint64(step))
		}
		sent = append(sent, req)
		for _, req := range []Request{req, sent[step-random.IntN(1+random.IntN(1+step))]} {
			result := g.apply(req)
			retention := map[bool]time.Duration{true: testRetention, false: time.Minute}[req.Once]
			if tooOld := g.now-req.ID.date() > retention.Milliseconds(); result.Refused != tooOld {
				t.Fatalf("an ID %d ms old got %q", g.now-req.ID.date(), result.Reply)
			}
			switch want, known := first[req.ID]; {
			case result.Refused:
				refusals++
			case !known:
				first[req.ID] = result.Reply
			case bytes.Equal(want, result.Reply):
				repeats++
			default:
				t.Fatalf("step %d: got %q, and at first %q", step, result.Reply, want)
			}
		}
		if step%15_000 == 0 {
			g.open(g.snapshot())
		}
	}
	g.want(strconv.Quote(fmt.Sprint(len(first))), "GET", "n")
	if repeats < 1000 || refusals < 1000 {
		t.Fatalf("only %d repeats and %d refusals were tried", repeats, refusals)
	}
}

func TestStoredIDsAreBoundedAndThenAllSwept(t *testing.T) {
	g := newGroup(t)
	for second := range 3600 {
		g.now += 1000
		g.do("ONCE", clientID(g.now, 0), "INCR", "n")
		g.do("INCR", "n")
		if client, internal := g.count(keyspace.SpaceClientID), g.count(keyspace.SpaceInternalID); client > 901 || internal > 91 {
			t.Fatalf("after %d s there are %d client and %d internal IDs", second, client, internal)
		}
	}
	for range 10 {
		if due := g.machine.SweepDue(); due != keyspace.Never {
			g.now = due
			g.settle()
		}
	}
	if left := g.count(keyspace.SpaceClientID) + g.count(keyspace.SpaceInternalID); left != 0 || g.machine.SweepDue() != keyspace.Never {
		t.Fatalf("an idle group still has %d IDs, and a sweep due at %d", left, g.machine.SweepDue())
	}
}

func TestLongerRetentionRevivesNoID(t *testing.T) {
	g := newGroup(t)
	once := []string{"ONCE", clientID(g.now, 1), "INCR", "n"}
	g.want("1", once...)
	g.now += time.Hour.Milliseconds()
	g.settle()
	g.machine.Save()
	var err error
	g.machine, err = Open(g.store, 24*time.Hour)
	g.check(err)
	g.want("-"+errIDExpired.Error(), once...)
}

func TestInternalIDOutsideItsWindowLeavesNoRecord(t *testing.T) {
	g := newGroup(t)
	g.check(g.machine.Advance(g.now, 0)) // a group's first entry stores when its wait for a comparison began
	g.store.calls = storeCalls{}
	for _, offset := range []int64{-60_001, 60_001} {
		req := mustPrepare(t, "INCR", "n")
		req.ID = InternalID(g.now+offset, 1, 1)
		if result := g.apply(req); !result.Refused || !strings.HasPrefix(string(result.Reply), "-TRYAGAIN ") || g.store.calls.sets > 0 {
			t.Errorf("%d ms off: got %q, and %+v", offset, result.Reply, g.store.calls)
		}
	}
}

// Run with -v to see how often a new ID is looked up, by rate and disorder.
func TestNewIDsRarelyNeedTheStore(t *testing.T) {
	for _, c := range []struct {
		perSecond, disorder int64
		atMost              float64
	}{
		{300, 20, 0.05}, {300, 2000, 0.05}, {100_000, 2, 0.05}, {100_000, 10, 0.05}, {100_000, 100, 0.3},
	} {
		random, dates := rand.New(rand.NewPCG(1, 2)), newLatestDates(0)
		const count = 100_000
		lookups, lookupsWithOneCell, latest := 0, 0, int64(0)
		for i := range int64(count) {
			id := InternalID(testStart+i*1000/c.perSecond-random.Int64N(c.disorder), 1, uint64(i))
			if dates.mayHold(id) {
				dates.noteMiss()
				lookups++
			}
			dates.add(id)
			if id.date() <= latest {
				lookupsWithOneCell++
			}
			latest = max(latest, id.date())
		}
		t.Logf("%d a second, up to %d ms late: %.1f%% with %d cells, %.1f%% with one", c.perSecond, c.disorder,
			100*float64(lookups)/count, len(dates.cells), 100*float64(lookupsWithOneCell)/count)
		if float64(lookups) > c.atMost*count {
			t.Errorf("%+v: %d of %d new IDs were looked up", c, lookups, count)
		}
	}
}
