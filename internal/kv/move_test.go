package kv

import (
	"bytes"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/wire"
)

// Of two groups, the second is born with the slots of {t} and {a}, and the first with that of {b}.
var movedSlot = cluster.Slot([]byte("{t}"))

// handover moves the slot of {t} by hand.
type handover struct {
	Handover
	source, target *group
	receipt        Receipt
}

func newHandover(t *testing.T) *handover { return newHandoverAt(t, level.Newest) }

func newHandoverAt(t *testing.T, l level.Level) *handover {
	h := &handover{source: newGroupAt(t, l), target: newGroupAt(t, l), Handover: Handover{From: 1, Groups: 2, Move: Move{Slots: new(cluster.SlotSet)}}}
	h.Slots.Add(movedSlot, movedSlot)
	h.target.tickets = 1 << 40 // internal IDs travel, so the groups must not make the same
	return h
}

func (h *handover) turnRound() { h.source, h.target, h.From, h.To = h.target, h.source, h.To, h.From }

func (h *handover) report(req Request) *Ownership {
	report, err := ReadMoveReport(h.source.submit(req))
	h.source.check(err)
	return report.Ownership
}

func (h *handover) begin() {
	h.Epoch = h.report(AskOwnership(h.From, h.Groups)).Epoch
	h.Epoch = h.report(h.Begin()).Move.Epoch
	h.toTarget(h.Open())
}

func (h *handover) toTarget(req Request) {
	var err error
	h.receipt, err = ReadReceipt(h.target.submit(req))
	h.target.check(err)
}

func (h *handover) batch(req Request) *MigrationBatch {
	batch, err := ReadMigrationBatch(h.source.submit(req))
	h.source.check(err)
	return batch
}

func (h *handover) catchUp() {
	for whole := false; !whole; {
		batch := h.batch(h.Pack(h.receipt.MoveProgress, 4000))
		h.toTarget(h.Deliver(batch))
		whole = batch.IsWhole()
	}
}

func (h *handover) finish() {
	for !h.receipt.Adopted {
		batch := h.batch(h.Release(h.receipt.MoveProgress, 4000))
		receipt, err := ReadReceipt(h.target.submit(h.Deliver(batch)))
		if err == ErrClockBehind {
			h.target.now = batch.Clock
			continue
		}
		h.target.check(err)
		h.receipt = receipt
	}
	h.report(h.Forget(h.receipt.Keys))
}

func (h *handover) run() {
	h.begin()
	h.finish()
}

func (g *group) refuses(words ...string) bool {
	req := mustPrepare(g.t, words...)
	if g.stamp(&req); req.Write {
		return g.apply(req).WrongGroup
	}
	result, err := g.machine.Read(g.now, 0, &req)
	g.check(err)
	return result.WrongGroup
}

func TestOneGroupAtMostServesASlot(t *testing.T) {
	h := newHandover(t)
	want := func(when string, sourceServes, targetServes bool) {
		t.Helper()
		for _, words := range [][]string{{"GET", "{t}a"}, {"INCR", "{t}a"}, {"EVAL", "return 1", "1", "{t}a"}} {
			if h.source.refuses(words...) == sourceServes || h.target.refuses(words...) == targetServes {
				t.Fatalf("%s, %s went to the wrong group", when, words[0])
			}
		}
	}
	h.source.want("OK", "SET", "{a}", "stays")
	h.begin()
	h.catchUp()
	want("during the copy", true, false)
	h.target.want("0", "DBSIZE")
	last := h.batch(h.Release(h.receipt.MoveProgress, 4000))
	want("after the release", false, false)
	if h.report(h.Abort("late")).Move.Stage != Released || !h.source.refuses("DBSIZE") || !h.source.refuses("FLUSHALL") {
		t.Fatal("the source could still take the slot back, count it or flush it")
	}
	h.toTarget(h.Deliver(last))
	want("after the last migration batch", false, true)
	h.finish()
	h.target.want(`"2"`, "GET", "{t}a")
	h.source.want("1", "DBSIZE")
	h.target.want("1", "DBSIZE")
	pointer := wire.NewReader(h.source.submit(mustPrepare(t, "GET", "{t}a"))).SlotRanges()
	if want := []cluster.SlotRange{{First: movedSlot, Last: movedSlot, Group: 0, Epoch: 1}}; !reflect.DeepEqual(pointer, want) {
		t.Errorf("the source points to %v", pointer)
	}
	h.source.checkInvariants()
	if h.source.count(keyspace.SpaceJournal) > 0 {
		t.Error("the source has kept its journal")
	}
}

func TestAReleaseHoldsEveryReadAndAMigrationBatchNone(t *testing.T) {
	h := newHandover(t)
	h.begin()
	pack := h.Pack(MoveProgress{}, 100)
	if h.Release(MoveProgress{}, 100).Scope != WholeGroup || h.Open().Scope != WholeGroup || pack.Scope != NamedKeys || h.Deliver(h.batch(pack)).Scope != NamedKeys {
		t.Error("a step has the wrong scope")
	}
}

func TestAWriteRunsOnceAcrossAMove(t *testing.T) {
	h := newHandover(t)
	var writes []Request
	write := func() {
		for _, req := range []Request{mustPrepare(t, "INCR", "{t}n"), mustPrepare(t, "ONCE", clientID(testStart, uint32(len(writes))), "INCR", "{t}n")} {
			h.source.stamp(&req)
			h.source.apply(req)
			writes = append(writes, req)
		}
	}
	write()
	h.begin()
	h.catchUp()
	write()
	h.finish()
	for i, req := range writes {
		if reply := h.target.apply(req).Reply; string(reply) != fmt.Sprintf(":%d\r\n", i+1) {
			t.Errorf("a copy of write %d got %q", i+1, reply)
		}
	}
}

func TestWhatHasExpiredStaysSoUnderASlowerClock(t *testing.T) {
	for _, at := range []level.Level{level.Fourth, level.Newest} {
		h := newHandover(t)
		h.source, h.target = newGroupAt(t, at), newGroupAt(t, at)
		h.source.want("2", "HSET", "{t}h", "brief", "1", "lasting", "2")
		h.source.want("[1]", "HPEXPIRE", "{t}h", "500", "FIELDS", "1", "brief")
		h.source.now += 600
		h.source.want("0", "HEXISTS", "{t}h", "brief")
		h.run()
		h.target.want("0", "HEXISTS", "{t}h", "brief")
	}
}

func TestAnIDThatTheSourceForgotIsRefusedByTheTarget(t *testing.T) {
	for _, l := range []level.Level{level.Fourth, level.Newest} {
		h, id := newHandoverAt(t, l), clientID(testStart, 1)
		h.source.want("1", "ONCE", id, "INCR", "{t}n")
		h.target.want("OK", "SET", "{b}", "1")
		h.target.machine.SetIDLag(3 * testRetention.Milliseconds())
		h.source.now += 2 * testRetention.Milliseconds()
		h.source.settle()
		h.run()
		if reply := h.target.do("ONCE", id, "INCR", "{t}n"); !strings.Contains(reply, "EXPIRED") {
			t.Errorf("at level %d the retry got %s", l, reply)
		}
	}
}

func TestWatchesOutlastAMove(t *testing.T) {
	for name, c := range map[string]struct {
		key                string
		atSource, atTarget []string
		runs               bool
	}{
		"unchanged":             {key: "{t}there", runs: true},
		"changed at the source": {key: "{t}there", atSource: []string{"SET {t}there 2"}},
		"changed at the target": {key: "{t}there", atTarget: []string{"SET {t}there 2"}},
		"came and went":         {key: "{t}absent", atSource: []string{"SET {t}absent 1", "DEL {t}absent"}},
	} {
		h := newHandover(t)
		h.source.want("OK", "SET", "{a}", "1")
		h.source.want("OK", "SET", "{t}there", "1")
		client := &connection{submit: h.source.submit}
		client.do([]string{"WATCH", c.key})
		for _, command := range c.atSource {
			h.source.do(strings.Fields(command)...)
		}
		h.run()
		for _, command := range c.atTarget {
			h.target.do(strings.Fields(command)...)
		}
		client.submit = h.target.submit
		client.do([]string{"MULTI"})
		client.do([]string{"INCR", "{t}n"})
		if reply := client.do([]string{"EXEC"}); reply[0] == '-' || bytes.HasPrefix(reply, []byte("*1")) != c.runs {
			t.Errorf("%s: EXEC got %q", name, reply)
		}
	}
}

func TestOnlyASlotsOwnerSweepsIt(t *testing.T) {
	h := newHandover(t)
	h.source.want("OK", "SET", "{t}a", "1", "PX", "500")
	h.begin()
	h.catchUp()
	h.target.now += 600
	h.target.settle()
	h.target.want("0", "DBSIZE")
	last := h.batch(h.Release(h.receipt.MoveProgress, 4000))
	h.source.now += 600
	h.source.settle()
	h.toTarget(h.Deliver(last))
	h.finish()
	h.source.want("0", "DBSIZE")
	h.target.now += 60_000
	h.target.settle()
	h.target.want("0", "DBSIZE")
	h.target.checkInvariants()
}

func TestAFlushDuringAMoveIsOfOneGroupsSlots(t *testing.T) {
	flushDuringAMove(newHandoverAt(t, level.Fourth))
	flushDuringAMove(newHandover(t))
}

func flushDuringAMove(h *handover) {
	h.source.want("OK", "SET", "{t}old", "1")
	h.begin()
	h.catchUp()
	h.source.want("OK", "SET", "{t}new", "1")
	h.source.want("OK", "FLUSHALL")
	h.source.want("OK", "SET", "{t}new", "2")
	h.finish()
	h.target.want(`[nil, "2"]`, "MGET", "{t}old", "{t}new")

	h.turnRound()
	h.begin()
	h.catchUp()
	h.batch(h.Release(h.receipt.MoveProgress, 4000))
	h.target.want("OK", "FLUSHALL")
	h.finish()
	h.target.want(`"2"`, "GET", "{t}new")
	h.target.checkInvariants()
}

func TestDeletedCollectionsLeaveNothingAtTheTarget(t *testing.T) {
	h, fields := newHandover(t), []string{"HSET", ""}
	for i := range 600 {
		fields = append(fields, fmt.Sprint(i), "value")
	}
	for _, fields[1] = range []string{"{t}swept", "{t}queued"} {
		h.source.want("600", fields...)
	}
	h.begin()
	h.catchUp()
	h.source.want("1", "DEL", "{t}swept")
	h.source.want("1", "DEL", "{t}queued")
	release := h.Release(h.receipt.MoveProgress, 4000)
	_, err := h.source.machine.Apply(&release) // in the same entry, before any sweep
	h.source.check(err)
	h.finish()
	if h.target.settle(); h.target.count(keyspace.SpaceMember) > 0 {
		t.Errorf("the target has kept %d members", h.target.count(keyspace.SpaceMember))
	}
}

func TestLateStepsOfAnAbortedMoveDoNothing(t *testing.T) {
	h := newHandover(t)
	h.source.want("OK", "SET", "{t}a", "1")
	begin := h.Begin()
	h.begin()
	atSource, atTarget := []Request{begin, h.Release(MoveProgress{}, MaxMigrationBatch), h.Forget(1), h.Abort("late")}, []Request{h.Open(), h.Deliver(h.batch(h.Pack(MoveProgress{}, MaxMigrationBatch))), h.Drop()}
	late := func() {
		t.Helper()
		before := [2]*Ownership{h.source.machine.Ownership(), h.target.machine.Ownership()}
		for _, req := range atSource {
			h.source.submit(req)
		}
		for _, req := range atTarget {
			h.target.submit(req)
		}
		if before != [2]*Ownership{h.source.machine.Ownership(), h.target.machine.Ownership()} || h.target.count(keyspace.SpaceRecord) > 0 {
			t.Fatal("a late step has changed something")
		}
	}
	h.catchUp()
	h.report(h.Abort("a test"))
	if _, err := ReadMigrationBatch(h.source.submit(atSource[1])); err == nil {
		t.Fatal("an aborted move was released")
	}
	h.toTarget(h.Drop())
	if o := h.report(h.Forget(0)); !o.IsIdle() || o.Failure != "a test" {
		t.Fatalf("after the abort: %+v", o)
	}
	late()
	h.source.want("1", "DEL", "{t}a")
	h.begin()
	late()
	h.finish()
	h.target.want("nil", "GET", "{t}a")
}

func TestARetiredGroupTakesNoSlots(t *testing.T) {
	h, store := newHandover(t), NewStoreAt(level.Newest)
	FoundWithoutSlots(store, 2)
	h.target.open(store)
	if h.To = 2; !h.target.refuses("GET", "a") || h.report(RetireGroup(1, 2)).Retired {
		t.Fatal("a group without slots served one, or a group with slots retired")
	}
	h.target.submit(RetireGroup(2, 2))
	h.Epoch = h.report(h.Begin()).Epoch
	if _, err := ReadReceipt(h.target.submit(h.Open())); err == nil || err.Error() != string(errRetired) {
		t.Errorf("Open got %v", err)
	}
}

func TestNoSlotMovesBelowTheFourthLevel(t *testing.T) {
	h := newHandover(t)
	h.source = newGroupAt(t, level.Third)
	if _, err := ReadMoveReport(h.source.submit(h.Begin())); err == nil || h.source.machine.Ownership() != nil {
		t.Error("a group of the third level began a move")
	}
}

func TestSlotsComeBackOnlyOnceTheirOldPairsAreGone(t *testing.T) {
	h := newHandover(t)
	h.begin()
	h.toTarget(h.Deliver(h.batch(h.Release(MoveProgress{}, MaxMigrationBatch))))
	h.turnRound()
	h.Epoch = 0
	h.Epoch = h.report(h.Begin()).Move.Epoch
	if _, err := ReadReceipt(h.target.submit(h.Open())); err == nil || err.Error() != string(errSlotsInUse) {
		t.Errorf("Open got %v", err)
	}
}

func TestAMigrationBatchThatHasChangedIsRefused(t *testing.T) {
	h := newHandover(t)
	h.source.want("OK", "SET", "{t}a", "right")
	h.begin()
	deliver := h.Deliver(h.batch(h.Pack(MoveProgress{}, MaxMigrationBatch)))
	deliver.Body = bytes.Replace(deliver.Body, []byte("right"), []byte("wrong"), 1)
	if _, err := ReadReceipt(h.target.submit(deliver)); err == nil || h.target.count(keyspace.SpaceRecord) > 0 {
		t.Error("the target took it")
	}
}

func TestAnAbortedMoveHoldsUpOnlyThoseToItsTarget(t *testing.T) {
	for l, isFree := range map[level.Level]bool{level.Fourth: false, level.Newest: true} {
		h := newHandoverAt(t, l)
		h.begin()
		first, second := h.Handover, h.Handover
		h.report(first.Abort("a test"))
		if h.report(first.Begin()).Epoch != first.Epoch {
			t.Fatalf("at level %d, a second move began while the target had its copy of the first", l)
		}
		second.To = 2
		if second.Epoch = h.report(second.Begin()).Epoch; (second.Epoch > first.Epoch) != isFree {
			t.Fatalf("at level %d, a move to another group has the epoch %d", l, second.Epoch)
		} else if !isFree {
			continue
		}
		h.report(second.Abort("a test"))
		h.report(second.Forget(0))
		h.source.open(h.source.snapshot())
		third := first
		third.Epoch = second.Epoch
		if o := h.report(third.Begin()); o.Move != nil || o.IsIdle() {
			t.Fatalf("the first move is still open, and the record is %+v", o)
		}
		if o := h.report(first.Forget(0)); !o.IsIdle() || h.report(third.Begin()).Move == nil {
			t.Errorf("the first move is over, and the record is %+v", o)
		}
	}
}
