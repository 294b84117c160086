package kv

import (
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv/kvtest"
	"github.com/tarrow/holdfast/internal/level"
)

var templatesOfGroupsAndFields = []string{
	"XGROUP CREATE stream field cursor MKSTREAM?", "XGROUP SETID stream field cursor ENTRIESREAD number", "XGROUP DESTROY stream field",
	"XGROUP CREATECONSUMER stream field field", "XGROUP DELCONSUMER stream field field", "XSETID stream id ENTRIESADDED number",
	"XREADGROUP GROUP field field atmost? NOACK? STREAMS stream >", "XREADGROUP GROUP field field atmost? STREAMS stream stream > id",
	"XACK stream field id id?", "XPENDING stream field", "XPENDING stream field IDLE amount idbound idbound amount field?",
	"XCLAIM stream field field amount id id FORCE? JUSTID?", "XCLAIM stream field field 0 id IDLE number RETRYCOUNT number FORCE",
	"XAUTOCLAIM stream field field amount idbound atmost? JUSTID?", "XINFO STREAM stream FULL? atmost?", "XINFO GROUPS stream", "XINFO CONSUMERS stream field",
	"XCONSUMERS stream field amount amount",
	"HSETEX {t}h expiry? FIELDS 2 member value member value", "HGETEX {t}h expiry? FIELDS 1 member", "HGETDEL {t}h FIELDS 2 member member",
	"DUMP {t}h", "EVAL return(redis.call('restore',KEYS[2],ARGV[1],redis.call('dump',KEYS[1]),'replace')) 2 list map amount", "EVAL return(redis.call('restore',KEYS[2],0,redis.call('dump',KEYS[1]),'replace')) 2 map {t}h", "EVAL return(redis.call('restore',KEYS[2],0,redis.call('dump',KEYS[1]),'replace')) 2 {t}h list",
	"MSETEX 2 pair pair expiry?", "XACKDEL stream field DELREF? IDS 2 id id", "GEOSEARCH map BYPOLYGON 3 point point point direction?",
	"HPEXPIRE {t}h milliseconds when? FIELDS 2 member member", "HEXPIREAT {t}h second FIELDS 1 member", "HPERSIST {t}h FIELDS 1 member",
	"HTTL {t}h FIELDS 1 member", "HDEL {t}h many", "HGETALL {t}h", "HSCAN {t}h amount count?", "HINCRBY {t}h member number",
	"BLMOVE list list side side 0", "BZMPOP 0 zsets extreme atmost?", "SCAN amount match? count?",
}

var extremeArguments = append([]string{
	"4294967296", "2147483647", "-9223372036854775807", "4611686018427387904", "-4611686018427387903", "18446744073709551615", "281474976710655",
	"18446744073709551615-18446744073709551615", "(0-0", "1e308", "-inf", "1048575", strings.Repeat("9", 5000),
}, kvtest.OddArguments...)

// extremeCommand has any argument at an extreme, and may be run by a script.
func extremeCommand(w *kvtest.Workload) []string {
	words := w.Command()
	if w.IntN(3) == 0 {
		words = w.Expand(w.Pick(templatesOfGroupsAndFields))
	}
	for len(words) > 2 && w.IntN(3) == 0 {
		words[2+w.IntN(len(words)-2)] = w.Pick(extremeArguments)
	}
	if w.IntN(8) == 0 {
		return append([]string{"EVAL", "redis.pcall(unpack(ARGV)) return redis.pcall(unpack(ARGV))", "1", "{t}"}, words...)
	}
	return words
}

// FuzzEntries gives commands extreme arguments, and lets the meter stop at any point. None may stop a replica.
func FuzzEntries(f *testing.F) {
	f.Add(uint64(0))
	f.Add(uint64(1))
	f.Add(uint64(2))
	f.Fuzz(func(t *testing.T, seed uint64) {
		g := newGroupAt(t, level.Fourth+level.Level(seed%3))
		g.seedCollections()
		w, words := newWorkload(seed, g), []string(nil)
		w.LargeHashes, w.Collections, w.LargeCollections = true, true, true
		defer func() {
			if cause := recover(); cause != nil || t.Failed() {
				t.Fatalf("%.50q: %v\n%s", words, cause, debug.Stack())
			}
		}()
		for range 1500 {
			words, g.now = extremeCommand(w), g.now+w.Int64N(20)
			req, refusal := Prepare(toArgs(words...))
			if refusal != nil {
				continue
			}
			g.stamp(&req)
			g.check(g.machine.Advance(g.now, 0))
			meter := Meter{}
			if w.IntN(3) == 0 {
				meter.Charge(MaxWork - 1 - w.IntN(1<<w.IntN(21)))
			} else {
				meter.Permitted = true
			}
			_, err := g.machine.ApplyWithin(&meter, &req)
			g.check(err)
		}
		g.settle()
		g.checkInvariants()
	})
}

// FuzzMoveSteps sends the steps of moves and mends in any order, while either group goes back to an earlier state.
func FuzzMoveSteps(f *testing.F) {
	for seed := range uint64(8) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		h, random := newHandover(t), rand.New(rand.NewPCG(seed, 0))
		earlier := map[*group]*MemoryStore{h.source: h.source.snapshot(), h.target: h.target.snapshot()}
		tags := []string{"{t}", "{a}", "{b}"}
		for range 400 {
			switch g := h.source; random.IntN(12) {
			case 0:
				h.turnRound()
			case 1:
				earlier[g] = g.snapshot()
				g.open(earlier[g].Clone())
			case 2:
				g.open(earlier[g].Clone())
			case 3, 4:
				key := tags[random.IntN(3)]
				g.submit(mustPrepare(t, [][]string{{"HSET", key, "f", longField + strings.Repeat("v", maxSmallHashBytes)}, {"DEL", key}, {"FLUSHALL"}}[random.IntN(7)/3]...))
			case 5:
				h.Slots = slotsOfTags(tags[random.IntN(3)], tags[random.IntN(3)])
			default:
				h.takeAnyStep(random)
			}
		}
	})
}

func (h *handover) takeAnyStep(random *rand.Rand) {
	o := h.report(AskOwnership(h.From, h.Groups))
	h.Epoch = o.Epoch
	size, table := 1<<random.IntN(14), (&cluster.Config{Groups: h.Groups}).FirstSlots().Ranges()
	usual := []Request{h.Begin(), h.Open(), h.Pack(h.receipt.MoveProgress, size), h.PackNext(nil, size), h.Release(h.receipt.MoveProgress, size)}
	steps := append(slices.Repeat(usual, 4),
		h.Abort("a test"), h.Drop(), h.Forget(h.receipt.Keys), HaltMoves(h.From, h.Groups, o.HighestEpoch()+1), AssignSlots(h.From, o.Mended, table))
	step := steps[random.IntN(len(steps))]
	if s, _ := step.moveStep(); s.group == h.From {
		batch, err := ReadMigrationBatch(h.source.submit(step))
		if err != nil {
			return
		}
		step = h.Deliver(batch)
	}
	if receipt, err := ReadReceipt(h.target.submit(step)); err == nil {
		h.receipt = receipt
	}
}
