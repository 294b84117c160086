package kv

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/kv/work"
	"github.com/tarrow/holdfast/internal/level"
)

// withShutDates returns a group that has ruled out three runs of dates, and an ID that would begin another before them.
func withShutDates(t *testing.T) (g *group, expired string) {
	g = newGroup(t)
	g.want("OK", "SET", "{t}k", "v")
	began, pause := g.now, 2*testRetention.Milliseconds()
	g.now += 10 * pause
	for _, pauses := range []int64{4, 6, 8} {
		g.want("-"+errIDExpired.Error(), "ONCE", clientID(began+pauses*pause, 1), "INCR", "{t}n")
	}
	if runs := g.machine.state.clientIDs.shut; len(runs) != 3 {
		t.Fatalf("the runs are %v", runs)
	}
	return g, clientID(began+2*pause, 1)
}

// leaveRoom makes a replica one whose list of runs can grow in place.
func leaveRoom(m *Machine) { m.state.clientIDs.shut = slices.Grow(m.state.clientIDs.shut, 1) }

func TestAPipelineThatMissesAfterAnExpiredIDChangesNothing(t *testing.T) {
	g, expired := withShutDates(t)
	pipeline := batchOf(t, "ONCE "+expired+" INCR {t}a", "INCR {t}b")
	g.stamp(&pipeline)
	warm, _ := chill(t, g, 0)
	_, err := insist(warm, &Meter{}, pipeline)
	g.check(err)
	for peeks, missed := 0, true; missed; peeks++ {
		m, _ := chill(t, g, peeks)
		leaveRoom(m)
		result, err := try(m, &Meter{}, pipeline)
		if missed = result.Missed != 0; missed {
			_, err = insist(m, &Meter{}, pipeline)
		}
		if g.check(err); m.Hash() != warm.Hash() {
			t.Fatalf("after a miss at read %d, the runs are %v; want %v", peeks, m.state.clientIDs.shut, warm.state.clientIDs.shut)
		}
	}
}

func TestAPipelineThatIsPostponedAfterAnExpiredIDChangesNothing(t *testing.T) {
	g, expired := withShutDates(t)
	costly := mustPrepare(t, "EVAL", "for i = 1, 1e6 do end", "1", "{t}k")
	pipeline := Batch([]Request{mustPrepare(t, "ONCE", expired, "INCR", "{t}a"), costly})
	g.stamp(&pipeline)
	leaveRoom(g.machine)
	before := g.machine.Hash()
	if result, err := g.machine.ApplyWithin(&Meter{}, &pipeline); err != nil || result.Postponed != Costly || g.machine.Hash() != before {
		t.Errorf("the result is %+v, %v, and the runs are %v", result, err, g.machine.state.clientIDs.shut)
	}
}

// A field that a copy shares must be replaced whenever it changes, and have tests like those above.
func TestACopyOfTheStateSharesOnlyTheRunsOfDates(t *testing.T) {
	var visit func(path string, of reflect.Type)
	visit = func(path string, of reflect.Type) {
		switch {
		case of.Kind() == reflect.Struct:
			for field := range of.Fields() {
				visit(path+"."+field.Name, field.Type)
			}
		case of.Kind() > reflect.Complex128 && !strings.HasSuffix(path, "IDs.shut"): // the later kinds are not plain numbers
			t.Errorf("%s is a %v, which a savepoint would share", path, of)
		}
	}
	visit("state", reflect.TypeFor[state]())
}

func TestARoundThatIsPostponedLeavesTheNoticesKnown(t *testing.T) {
	g := newGroupAt(t, level.Fifth)
	g.announce("news", "")
	round := AgeNotices()
	g.stamp(&round)
	// This leaves room for the command, but not for its first read.
	var meter Meter
	meter.Charge(work.Max - work.PriceGet)
	result, err := g.machine.ApplyWithin(&meter, &round)
	if err != nil || result.Postponed != NoRoom || !g.machine.MayHaveNotices() {
		t.Errorf("the result is %+v, %v, and MayHaveNotices is %v", result, err, g.machine.MayHaveNotices())
	}
}

func TestAnExecutionKeepsNothingOfARequestThatPanicked(t *testing.T) {
	x := newGroup(t).machine.begin(testStart, &Meter{Permitted: true})
	func() {
		defer func() { _ = recover() }()
		defer x.end() // as a part of a batch is ended, in a prefetch too
		guarded(func(*execution, [][]byte) error { panic("a torn collection") })(x, nil)
	}()
	if x.isGuarded {
		t.Error("the next request would skip its guard")
	}
}

// The addition follows 0-0, and "$" would be taken back to that.
func TestAQueuedScriptThatFailsLeavesNoAddition(t *testing.T) {
	g := newGroup(t)
	g.machine.BeginEntry(Place{Term: 2, Index: 2})
	const script = "redis.call('DEL', KEYS[1]) redis.call('XADD', KEYS[1], '*', 'f', 'v') error('undone')"
	g.submit(transactionOf([]string{"XADD", "s", "*", "f", "v"}, []string{"EVAL", script, "1", "s"}))
	if list := g.machine.additions.list; len(list) != 1 {
		t.Errorf("the additions are %+v; want only the first", list)
	}
}
