package kv

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/kv/work"
	"github.com/tarrow/holdfast/internal/level"
)

// slowPattern takes 256 steps at each byte of a name made of a's.
var slowPattern = "*" + strings.Repeat("a", maxPattern-2) + "b"

// newHeavyGroup has a large string, a hash with one long name, and a huge number.
func newHeavyGroup(t *testing.T) *group {
	g := newGroup(t)
	g.want("OK", "SET", "{t}large", strings.Repeat("v", MaxValue))
	g.want("1", "HSET", "{t}hash", strings.Repeat("a", MaxValue), "1")
	g.want("OK", "SET", "{t}huge", "1e4900")
	return g
}

func transactionOf(commands ...[]string) Request {
	var t Transaction
	for _, command := range commands {
		t.Queue(toArgs(command...))
	}
	req, _ := t.Exec()
	return req
}

func times(n int, command ...string) [][]string { return slices.Repeat([][]string{command}, n) }

// numbered returns a command followed by so many keys, each with the given arguments.
func numbered(command string, keys int, each ...string) []string {
	words := []string{command}
	for i := range keys {
		words = append(append(words, fmt.Sprint("{t}", i)), each...)
	}
	return words
}

// entry applies requests as one log entry.
func (g *group) entry(meter *Meter, requests ...Request) (results []Result) {
	g.check(g.machine.Advance(g.now, 0))
	for _, req := range requests {
		result, err := g.machine.ApplyWithin(meter, &req)
		g.check(err)
		results = append(results, result)
	}
	return results
}

func (g *group) stamped(req Request) Request {
	g.stamp(&req)
	return req
}

func TestTooMuchWorkIsRefusedAndChangesNothing(t *testing.T) {
	first := []string{"SET", "{t}first", "v", "EX", "5"}
	for name, req := range map[string]Request{
		"one pattern":            mustPrepare(t, "HSCAN", "{t}hash", "0", "MATCH", slowPattern),
		"a pattern in a write":   transactionOf(first, []string{"HSCAN", "{t}hash", "0", "MATCH", slowPattern}),
		"floats":                 transactionOf(append(times(60_000, "INCRBYFLOAT", "{t}f", "1e-4900"), first)...),
		"long floats":            transactionOf(append(times(1000, "INCRBYFLOAT", "{t}huge", "0"), first)...),
		"one large value, often": mustPrepare(t, append([]string{"EXISTS"}, slices.Repeat([]string{"{t}large"}, 1000)...)...),
		"many keys set":          mustPrepare(t, numbered("MSET", 30_000, "v")...),
		"many keys read":         mustPrepare(t, numbered("MGET", 60_000)...),
		"many keys deleted":      mustPrepare(t, append([]string{"DEL", "{t}large"}, numbered("{t}huge", 60_000)...)...),
	} {
		t.Run(name, func(t *testing.T) {
			g := newHeavyGroup(t)
			if strings.Contains(name, "pattern") {
				g.machine.level = level.Second // from the third, any one match fits in a command
			}
			before := g.records()
			if got := decodeReply(t, g.submit(req)).Text; got != errTooMuchWork.Error() {
				t.Errorf("got %.100q", got)
			}
			if !reflect.DeepEqual(before, g.records()) {
				t.Error("keys were changed")
			}
			g.checkInvariants()
		})
	}
}

// The client was told that the write was not applied, so it must never be.
func TestARefusalForTooMuchWorkIsRecordedUnderItsID(t *testing.T) {
	g := newHeavyGroup(t)
	req := transactionOf(append(times(100, "STRLEN", "{t}large"), []string{"ONCE", clientID(g.now, 1), "INCR", "{t}n"})...)
	g.wantBatch("-"+errTooMuchWork.Error(), g.submit(req))
	g.want("1", "DEL", "{t}large")
	g.wantBatch("-"+errTooMuchWork.Error(), g.submit(req))
	g.want("nil", "GET", "{t}n")
}

func TestACostlyRequestLeavesNoTraceUntilItHasAPermit(t *testing.T) {
	increment := []string{"ONCE", clientID(testStart, 1), "INCR", "{t}n"}
	costly := []string{"SETRANGE", "{t}large", "0", "x"}
	for name, req := range map[string]Request{
		"transaction": transactionOf(increment, costly),
		"batch":       Batch([]Request{mustPrepare(t, increment...), mustPrepare(t, costly...)}),
	} {
		t.Run(name, func(t *testing.T) {
			g := newHeavyGroup(t)
			g.stamp(&req)
			before := dump(g.snapshot())
			if got := g.entry(&Meter{}, req)[0]; got.Postponed != Costly || got.Reply != nil || !reflect.DeepEqual(before, dump(g.snapshot())) {
				t.Fatalf("got %+v, or the store changed", got)
			}
			want := fmt.Sprintf("[1, %d]", MaxValue)
			g.wantBatch(want, g.entry(&Meter{Permitted: true}, req)[0].Reply)
			g.wantBatch(want, g.entry(&Meter{}, req)[0].Reply) // a later copy needs no permit
			g.want(`"1"`, "GET", "{t}n")
		})
	}
}

func TestOrdinaryRequestsNeedNoPermit(t *testing.T) {
	g := newHeavyGroup(t)
	for _, req := range []Request{
		mustPrepare(t, "SET", "{t}large", strings.Repeat("w", MaxValue)),
		mustPrepare(t, numbered("MSET", 2000, strings.Repeat("v", 1000))...),
		mustPrepare(t, numbered("MGET", 2000)...),
		transactionOf(times(20_000, "INCR", "{t}n")...),
		Batch(slices.Repeat([]Request{mustPrepare(t, "HINCRBYFLOAT", "{t}driver", "km", "0.1")}, 4096)),
	} {
		if got := g.entry(&Meter{}, g.stamped(req))[0]; got.Postponed != 0 || got.Reply[0] == '-' {
			t.Errorf("%.20q: got %.100q, postponed for reason %d", req.Body, got.Reply, got.Postponed)
		}
	}
}

func TestAFullEntryPostponesRequestsAndRefusesNone(t *testing.T) {
	g := newHeavyGroup(t)
	var requests []Request
	for range 20 {
		requests = append(requests, g.stamped(transactionOf(append(times(4, "SETRANGE", "{t}large", "0", "x"), []string{"INCR", "{t}n"})...)))
	}
	meter, ran := &Meter{Permitted: true}, 0
	for _, result := range g.entry(meter, requests...) {
		if result.Postponed == 0 && result.Reply[0] == '*' {
			ran++
		} else if result.Postponed != NoRoom {
			t.Errorf("got %+v", result)
		}
	}
	if ran != 2 || meter.Spent() > MaxWork+work.PriceByteWritten*2*MaxValue {
		t.Errorf("%d requests ran, for %d units of work", ran, meter.Spent())
	}
	g.want(`"2"`, "GET", "{t}n")
}

func TestARequestThatFitsAloneIsNotRefusedForItsNeighbour(t *testing.T) {
	g := newHeavyGroup(t)
	first, second := transactionOf(times(20, "STRLEN", "{t}large")...), transactionOf(times(40, "STRLEN", "{t}large")...)
	if got := g.entry(&Meter{Permitted: true}, first, second)[1]; got.Postponed != NoRoom {
		t.Errorf("got %+v", got)
	}
}

// A machine that has just been opened looks up IDs that one with a memory knows to be new.
func TestWorkIsCountedAlikeAfterARestart(t *testing.T) {
	warm, cold := newGroup(t), newGroup(t)
	w := newWorkload(1, warm)
	for range 3000 {
		warm.now += w.Int64N(20)
		cold.now = warm.now
		req, refusal := Prepare(toArgs(append([]string{"ONCE", clientID(warm.now-w.Int64N(50), w.Uint32N(8))}, w.Command()...)...))
		if refusal != nil {
			continue
		}
		cold.open(cold.snapshot())
		var a, b Meter
		warm.entry(&a, req)
		if cold.entry(&b, req); a != b {
			t.Fatalf("%q: one replica counted %+v, and the other %+v", req.Body, a, b)
		}
	}
}

func TestAScanWithASlowPatternTakesMorePages(t *testing.T) {
	const keys = 12
	g := newGroup(t)
	for i := range keys {
		g.want("OK", "SET", fmt.Sprint(i, strings.Repeat("a", MaxKey-3), "b"), "v")
	}
	found, pages := 0, 0
	for cursor := "0"; pages == 0 || cursor != "0"; pages++ {
		page := decodeReply(t, g.submit(mustPrepare(t, "SCAN", cursor, "COUNT", "1000", "MATCH", slowPattern))).Elements
		cursor, found = page[0].Text, found+len(page[1].Elements)
	}
	if found != keys || pages < keys/2 {
		t.Errorf("found %d keys in %d pages", found, pages)
	}
}

// emptiedStore has had a great many keys deleted after each one that is left.
type emptiedStore struct{ Store }

func (s emptiedStore) ScanSome(start, end []byte, _ int, visit func(key, value []byte) bool) (resume []byte, err error) {
	err = s.Scan(start, end, func(key, value []byte) bool {
		if visit(key, value) {
			resume = append(slices.Clone(key), 0)
		}
		return false
	})
	return resume, err
}

func TestAScanPagesThroughDeletedKeysButNotInTheLog(t *testing.T) {
	g := newGroup(t)
	g.do(numbered("MSET", 50, "v")...)
	g.do(slices.Insert(numbered("HSET", 200, "v"), 1, "hash")...)
	g.machine.store = emptiedStore{g.store}
	batch := batchOf(t, "HSCAN hash 0 COUNT 1000")
	if page := decodeReply(t, g.apply(batch).Reply).Elements[0].Elements; len(page[1].Elements) != 400 {
		t.Error("what a batch in the log does depends on the replica's deleted keys")
	}
	g.do("DEL", "hash")
	found, pages := 0, 0
	for cursor := "0"; pages == 0 || cursor != "0"; pages++ {
		page := decodeReply(t, g.submit(mustPrepare(t, "SCAN", cursor, "COUNT", "1000"))).Elements
		cursor, found = page[0].Text, found+len(page[1].Elements)
	}
	if found != 50 || pages < 50 {
		t.Errorf("found %d keys in %d pages", found, pages)
	}
	if page := decodeReply(t, g.apply(mustPrepare(t, "SCAN", "0", "COUNT", "1000")).Reply).Elements; len(page[1].Elements) != 50 {
		t.Error("what an entry does depends on the replica's deleted keys")
	}
}

// An entry's work may run out at any point of a request, even after its command has succeeded.
func TestARequestThatIsPostponedAtAnyPointChangesNothing(t *testing.T) {
	for _, words := range [][]string{
		{"FLUSHALL"}, {"DEL", "large"}, {"SET", "large", "v"}, {"PEXPIRE", "large", "5"},
		{"HDEL", "large", "field0"}, {"HSET", "small", "one more", "v"},
	} {
		g := newGroup(t)
		g.fillHash("large", maxSmallHashFields+1)
		g.fillHash("small", maxSmallHashFields)
		request, before := g.stamped(mustPrepare(t, words...)), dump(g.snapshot())
		for room := 1; ; room += 500 {
			meter := Meter{Permitted: true}
			meter.Charge(MaxWork - room)
			meter.Permitted = false
			if g.entry(&meter, request)[0].Postponed == 0 {
				break
			}
			if !reflect.DeepEqual(dump(g.snapshot()), before) {
				t.Fatalf("%q was postponed with %d units of work left, but changed the store", words, room)
			}
		}
		g.checkInvariants()
	}
}
