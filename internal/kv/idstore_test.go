package kv

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/level"
)

// writer sends writes whose replies all differ, so that a second run cannot give the first reply.
type writer struct {
	random *rand.Rand
	sent   []Request
	first  map[ID][]byte
}

func newWriter(seed uint64) *writer {
	return &writer{random: rand.New(rand.NewPCG(seed, 3)), first: map[ID][]byte{}}
}

// next has a date near a given one. Some have replies that are too long for a page.
func (w *writer) next(t *testing.T, date, spread int64) Request {
	date += w.random.Int64N(2*spread+1) - spread
	req := mustPrepare(t, "INCR", "{t}n")
	if w.random.IntN(20) == 0 {
		req = mustPrepare(t, "GETSET", "{t}long", fmt.Sprint(len(w.sent), strings.Repeat("x", 230+w.random.IntN(20))))
	}
	req.Once, req.ID = w.random.IntN(4) > 0, InternalID(date, 0x7000, uint64(len(w.sent)))
	w.sent = append(w.sent, req)
	return req
}

func (w *writer) earlier() Request {
	return w.sent[len(w.sent)-1-w.random.IntN(1+w.random.IntN(len(w.sent)))]
}

// send returns whether the ID was honoured.
func (w *writer) send(g *group, req Request) bool {
	g.t.Helper()
	result := g.apply(req)
	if want, known := w.first[req.ID]; result.Refused {
		return false
	} else if known && !bytes.Equal(want, result.Reply) {
		g.t.Fatalf("an ID that is %d ms old got %.20q, and at first %.20q", g.now-req.ID.date(), result.Reply, want)
	}
	w.first[req.ID] = result.Reply
	return true
}

// crowd overfills a page of each depth, for clients' IDs.
func (w *writer) crowd(t *testing.T, g *group) {
	for range 1800 {
		w.send(g, w.next(t, g.now, 0))
	}
}

func (w *writer) repeatAll(g *group, onlyClients bool) {
	g.t.Helper()
	for _, req := range w.sent {
		if (req.Once || !onlyClients) && !w.send(g, req) {
			g.t.Fatalf("an ID that is %d ms old was refused", g.now-req.ID.date())
		}
	}
}

// idRows counts the pages of each depth, and last the IDs that have rows.
func (g *group) idRows() (counts [keyspace.IDPageDepths + 1]int) {
	g.machine.Save()
	for _, p := range append(g.pairs(keyspace.SpaceClientID), g.pairs(keyspace.SpaceInternalID)...) {
		if keyspace.IsIDPage(p.key) {
			counts[keyspace.IDPageDepth(p.key)]++
		} else {
			counts[keyspace.IDPageDepths]++
		}
	}
	return counts
}

func (g *group) everything() (all []byte) {
	g.check(g.backUp(func(key, value []byte) error {
		all = appendItem(appendItem(all, key), value)
		return nil
	}))
	return all
}

// One replica never saves, and the other saves and restarts at random. Both are raised with IDs outstanding.
func TestPagesOfIDsDependOnlyOnTheLog(t *testing.T) {
	var seen [keyspace.IDPageDepths + 1]int
	for seed := range uint64(6) {
		w := newWriter(seed)
		steady, restless := &group{t: t, now: testStart, retention: 10 * time.Second}, &group{t: t, retention: 10 * time.Second}
		steady.open(NewStoreAt(level.Fifth))
		restless.open(NewStoreAt(level.Fifth))
		for round := range 30 {
			steady.now += []int64{0, 1, 20, 300, openMilli, 2 * openMilli}[w.random.IntN(6)] + w.random.Int64N(2)
			restless.now = steady.now
			if round == 4 {
				steady.check(errors.Join(steady.machine.Raise(level.Sixth), restless.machine.Raise(level.Sixth)))
			}
			offset := []int64{0, 0, -openMilli, openMilli}[w.random.IntN(4)]
			spread := []int64{0, 0, 8, 400}[w.random.IntN(4)]
			for range []int{3, 100, 1500}[w.random.IntN(3)] {
				for _, req := range []Request{w.next(t, steady.now+offset, spread), w.earlier()} {
					isNew := steady.now-req.ID.date() <= steady.retention.Milliseconds()
					if honoured := w.send(steady, req); w.send(restless, req) != honoured || isNew && !honoured {
						t.Fatalf("seed %d: an ID that is %d ms old was refused", seed, steady.now-req.ID.date())
					}
				}
				if w.random.IntN(300) == 0 {
					restless.open(restless.snapshot())
				}
			}
			for depth, count := range restless.idRows() {
				seen[depth] += count
			}
		}
		if !bytes.Equal(steady.everything(), restless.everything()) || steady.machine.Hash() != restless.machine.Hash() {
			t.Fatalf("seed %d: the replicas differ", seed)
		}
		steady.now += time.Hour.Milliseconds()
		if steady.settle(); steady.idRows() != [len(seen)]int{} {
			t.Fatalf("seed %d: an idle group still has %v pages and rows", seed, steady.idRows())
		}
	}
	if slices.Contains(seen[:], 0) {
		t.Errorf("only %v pages and rows were made", seen)
	}
}

func TestManyIDsShareARowFromTheSixthLevel(t *testing.T) {
	for at, most := range map[level.Level]int{level.Fifth: 20_000, level.Sixth: 200} {
		g := newGroupAt(t, at)
		for i := range 20_000 {
			g.now = testStart + int64(i/10)
			g.do("INCR", "n")
		}
		rows := g.idRows()
		if all := rows[0] + rows[1] + rows[2] + rows[3]; all > most || at == level.Fifth && rows[3] != most {
			t.Errorf("level %d has %v pages and rows", at, rows)
		}
	}
}

// The sweep that empties a table may come at any date of its last page, and that page may be open.
func TestASweepTakesTheLastPageAndNoIDRunsAgain(t *testing.T) {
	for lateBy := range int64(300) {
		g, w := &group{t: t, now: testStart + 100, retention: 10 * time.Millisecond}, newWriter(0)
		g.open(NewStoreAt(level.Sixth))
		once := mustPrepare(t, "ONCE", clientID(g.now, 1), "INCR", "n")
		w.send(g, once)
		g.now += 20 + lateBy
		if g.settle(); g.idRows() != [keyspace.IDPageDepths + 1]int{} {
			t.Fatalf("%d ms late: %v pages and rows are left", lateBy, g.idRows())
		}
		if g.machine.SetIDLag(time.Hour.Milliseconds()); w.send(g, once) {
			t.Fatalf("%d ms late: a forgotten ID was honoured", lateBy)
		}
		restarted := &group{t: t, now: g.now, retention: g.retention}
		restarted.open(g.snapshot())
		for _, replica := range []*group{g, restarted} {
			replica.want("2", "ONCE", clientID(g.now, 2), "INCR", "n")
		}
		if !bytes.Equal(g.everything(), restarted.everything()) {
			t.Fatalf("%d ms late: a page came back with its old IDs", lateBy)
		}
	}
}

// A page is stored under its last date, and its first IDs may be the first after a jump of the clocks.
func TestNoLagBringsBackAnIDOfAPageThatWasSwept(t *testing.T) {
	g, w := newGroup(t), newWriter(0)
	g.do("ONCE", clientID(g.now, 1), "INCR", "n")
	g.now += time.Hour.Milliseconds()
	once := mustPrepare(t, "ONCE", clientID(g.now, 2), "INCR", "n")
	w.send(g, once)
	g.now += time.Hour.Milliseconds()
	g.settle()
	if g.machine.SetIDLag(2 * time.Hour.Milliseconds()); w.send(g, once) {
		t.Error("a forgotten ID was honoured")
	}
}

func TestPagedIDsTravelWithTheirSlots(t *testing.T) {
	for _, age := range []int64{0, 2 * openMilli} {
		h, w := newHandover(t), newWriter(1)
		w.crowd(t, h.source)
		h.source.do("ONCE", clientID(h.source.now, 1), "INCR", "{a}stays")
		h.source.now, h.target.now = h.source.now+age, h.target.now+age
		h.begin()
		h.catchUp()
		w.crowd(t, h.source) // the journal lists these
		h.finish()
		w.repeatAll(h.target, false)
		h.turnRound() // to a group that still has them
		h.run()
		w.repeatAll(h.target, false)
	}
}

// The steps of a move have internal IDs, but leave no record. So only the write can have dated the bound of the first pass.
func TestTheFirstPassOfAMoveReachesTheLastPage(t *testing.T) {
	h, w := newHandover(t), newWriter(1)
	w.send(h.source, w.next(t, h.source.now, 0))
	h.run()
	w.repeatAll(h.target, false)
}

func TestPagedIDsOutlastARestoreIntoOtherGroups(t *testing.T) {
	g, w := newGroup(t), newWriter(2)
	w.crowd(t, g)
	w.repeatAll(regrouped(g, newGroup(t)), true)
}

func TestALostPageHidesNoOther(t *testing.T) {
	for _, age := range []int64{0, 2 * openMilli} {
		g, w := newGroup(t), newWriter(3)
		w.crowd(t, g)
		g.now += age
		g.advance()
		salvaged, top := g.snapshot(), keyspace.AppendIDPageKey(nil, keyspace.SpaceClientID, testStart, 0)
		lost, _, _ := salvaged.Get(top)
		for key := range keyspace.IDPage(lost).Pairs(top) {
			w.sent = slices.DeleteFunc(w.sent, func(req Request) bool { return req.ID == ID(key[1:]) })
		}
		salvaged.Delete(top)
		g.open(salvaged)
		w.repeatAll(g, false)
	}
}

func TestAPageThatHasChangedInMemoryIsNeitherUsedNorStored(t *testing.T) {
	for _, retries := range []bool{false, true} {
		g := newGroup(t)
		once := mustPrepare(t, "ONCE", clientID(g.now, 1), "INCR", "n")
		g.apply(once)
		records := g.machine.hashed.client.open[0].records
		records[len(records)-len("1\r\n")] ^= 2
		if retries {
			if result, err := g.machine.Apply(&once); !errors.Is(err, errSpoiltIDs) {
				t.Errorf("a retry got %q, %v", result.Reply, err)
			}
		}
		if rows := g.idRows(); rows[0] > 0 || !errors.Is(g.machine.CheckClock(), errSpoiltIDs) {
			t.Errorf("the store has %v pages, and the check says %v", rows, g.machine.CheckClock())
		}
	}
}

func TestAMalformedPageIsAnError(t *testing.T) {
	g := newGroup(t)
	once := mustPrepare(t, "ONCE", clientID(g.now, 1), "INCR", "n")
	g.apply(once)
	store, key := g.snapshot(), keyspace.AppendIDPageKey(nil, keyspace.SpaceClientID, g.now, 0)
	page, _, _ := store.Get(key)
	for size := 1; size < len(page); size++ {
		store.Set(key, page[:size])
		_, errOpen := Open(store, testRetention)
		_, _, errFind := keyspace.IDPage(page[:size]).Find(make([]byte, keyspace.IDKeySize))
		_, errRestore := keyspace.AppendRestored(nil, slotsOfTags("n"), key, page[:size])
		for _, err := range []error{errOpen, errFind, errRestore} {
			if !errors.Is(err, keyspace.ErrCorrupt) {
				t.Fatalf("%d bytes of %d: %v", size, len(page), err)
			}
		}
	}
}

func TestTheRoundOfAFreshIDGoesOnRising(t *testing.T) {
	g := newGroup(t)
	pop := mustPrepare(t, "ONCE", clientID(g.now, 1), "BLPOP", "list", "1")
	pop.Origin = 1
	for want := uint64(1); want <= 3; want++ {
		g.submit(EndWait(&pop))
		pop.Ticket++
		if round, _ := RoundIn(g.apply(pop).Reply); round != want {
			t.Fatalf("a try was told the round %d, want %d", round, want)
		}
	}
}
