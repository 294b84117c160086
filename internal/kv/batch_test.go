package kv

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
)

func batchOf(t testing.TB, commands ...string) Request {
	var requests []Request
	for _, command := range commands {
		requests = append(requests, mustPrepare(t, strings.Split(command, " ")...))
	}
	return Batch(requests)
}

func (g *group) wantBatch(want string, reply []byte) {
	g.t.Helper()
	if got := format(decodeReply(g.t, reply)); got != want {
		g.t.Fatalf("got %.400s, want %.400s", got, want)
	}
}

func TestABatchDoesWhatItsRequestsDoAlone(t *testing.T) {
	together, alone, random := newGroup(t), newGroup(t), rand.New(rand.NewPCG(3, 4))
	commands := []string{"INCR {t}a", "APPEND {t}a 1", "DEL {t}a", "HSET {t}a f v", "SET {t}a 1 PX 5", "GET {t}a", "PTTL {t}a"}
	for round := range 2000 {
		together.now += random.Int64N(4)
		alone.now = together.now
		var requests []Request
		var replies []string
		for range 1 + random.IntN(8) {
			words := strings.Split(commands[random.IntN(len(commands))], " ")
			if Lookup([]byte(words[0])).Write && random.IntN(2) == 0 {
				// IDs come up again, with the same arguments or others, and some are out of their window.
				date := testStart + []int64{0, 0, -2 * testRetention.Milliseconds(), 10 * maxAhead}[random.IntN(4)]
				words = append([]string{"ONCE", clientID(date, uint32(round+random.IntN(3)))}, words...)
			}
			req := mustPrepare(t, words...)
			if random.IntN(4) == 0 {
				var transaction Transaction
				transaction.Queue(toArgs(words...))
				transaction.Queue(toArgs("INCR", "{t}b"))
				req, _ = transaction.Exec()
			}
			requests, replies = append(requests, req), append(replies, format(decodeReply(t, alone.submit(req))))
		}
		together.wantBatch("["+strings.Join(replies, ", ")+"]", together.submit(Batch(requests)))
		together.checkInvariants()
	}
}

func TestAnIDHoldsInAndOutOfBatches(t *testing.T) {
	g := newGroup(t)
	first, second := clientID(g.now, 1), clientID(g.now, 2)
	g.want("1", "ONCE", first, "INCR", "n")
	g.wantBatch("[2, 1, 2]", g.submit(batchOf(t, "ONCE "+second+" INCR n", "ONCE "+first+" INCR n", "ONCE "+second+" INCR n")))
	g.open(g.snapshot())
	g.want("2", "ONCE", second, "INCR", "n")
	g.want(`"2"`, "GET", "n")
}

// The client was told that the early write was not applied, so it must never be.
func TestASecondCopyOfABatchRunsNothing(t *testing.T) {
	g := newGroup(t)
	batch := batchOf(t, "INCR n", "ONCE "+clientID(g.now+maxAhead+1000, 1)+" INCR n")
	g.stamp(&batch)
	first := g.apply(batch)
	g.wantBatch(fmt.Sprintf("[1, -%s]", errIDAhead), first.Reply)
	g.now += 2000
	if second := g.apply(batch); !reflect.DeepEqual(first, second) {
		t.Fatalf("got %q, then %q", first.Reply, second.Reply)
	}
	g.want(`"1"`, "GET", "n")
}

func TestACostlyBatchEndsEarlyAndRunsNoMore(t *testing.T) {
	var heavy Transaction
	for range 20 {
		heavy.Queue(toArgs("SETRANGE", "{t}big", "0", "x"))
	}
	transaction, _ := heavy.Exec()
	for name, costly := range map[string]Request{
		"replies":      mustPrepare(t, "GET", "{t}big"),
		"writes":       mustPrepare(t, "SETRANGE", "{t}big", "0", "x"),
		"transactions": transaction,
	} {
		g := newGroup(t)
		g.want("OK", "SET", "{t}big", strings.Repeat("v", MaxValue))
		batch := Batch(slices.Repeat([]Request{mustPrepare(t, "INCR", "{t}n"), costly}, 100))
		ran := len(decodeReply(t, g.submit(batch)).Elements)
		if limit := map[string]int{"replies": 2, "writes": 64, "transactions": 4}[name]; ran == 0 || ran > limit {
			t.Errorf("%s: %d requests ran, want 1 to %d", name, ran, limit)
		}
		g.want(fmt.Sprintf(`"%d"`, (ran+1)/2), "GET", "{t}n")
	}
}

func TestABatchHoldsNoBatchAndNothingForTheWholeGroup(t *testing.T) {
	g := newGroup(t)
	batch := Batch([]Request{mustPrepare(t, "INCR", "n"), mustPrepare(t, "FLUSHALL"), batchOf(t, "INCR n")})
	g.wantBatch(fmt.Sprintf("[1, -%s, -%[1]s]", errMalformed), g.submit(batch))
}
