package kv

import (
	"bytes"
	"errors"
	"reflect"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/wire"
)

// popLargestReply leaves a stored reply that is a few bytes short of MaxReply, and returns the command that had it.
func (g *group) popLargestReply() []string {
	for range 8 {
		g.do("RPUSH", "{t}list", strings.Repeat("x", MaxValue-16))
	}
	pop := []string{"ONCE", clientID(g.now, 1), "LPOP", "{t}list", "8"}
	if reply := g.submit(mustPrepare(g.t, pop...)); len(reply) < MaxReply-64 {
		g.t.Fatalf("the pop got %.100q", reply)
	}
	return pop
}

func TestAStepOverMaxRequestIsAppliedAtAnyLevelAndAdmittedAtTheFifth(t *testing.T) {
	h := newHandover(t)
	h.source, h.target = newGroupAt(t, level.Fourth), newGroupAt(t, level.Fourth)
	h.source.want("OK", "SET", "{t}before", strings.Repeat("x", MaxMigrationBatch-4096))
	pop := h.source.popLargestReply()
	h.begin()
	deliver := h.Deliver(h.batch(h.Pack(MoveProgress{}, MaxMigrationBatch)))
	if _, err := ReadReceipt(deliver.CheckSize(level.Fourth)); !errors.Is(err, ErrLargeMigrationBatch) || deliver.CheckSize(level.Fifth) != nil {
		t.Errorf("a step of %d bytes gets %v at level 4, and %q at level 5", deliver.Size(), err, deliver.CheckSize(level.Fifth))
	}
	h.toTarget(deliver)
	h.finish()
	if reply := h.target.submit(mustPrepare(t, pop...)); len(reply) < MaxReply-64 {
		t.Errorf("the retry got %.100q", reply)
	}
}

func TestNoOtherRequestIsAdmittedOverMaxRequest(t *testing.T) {
	request := Request{Write: true, Body: make([]byte, MaxRequest)}
	if !bytes.Equal(request.CheckSize(level.Newest), errorReply(errRequestSize)) {
		t.Error("it was admitted")
	}
}

func TestTheLargestReplyIsRestoredInStepsThatItsTargetAdmits(t *testing.T) {
	for at, want := range map[level.Level]string{level.Fourth: "-EXPIRED", level.Fifth: "*8"} {
		h := newHandover(t)
		h.source, h.target, h.Epoch = newGroupAt(t, at), newGroupAt(t, at), 1
		pop := h.source.popLargestReply()
		h.source.want("1", "RPUSH", "{t}list", "later")
		h.toTarget(h.Open())
		restoring := NewRestoring(at, testRetention, func(p *MigrationBatch) error {
			step := h.Deliver(p)
			if refusal := step.CheckSize(at); refusal != nil {
				return errors.New(string(refusal))
			}
			h.toTarget(step)
			return nil
		})
		h.target.check(errors.Join(restoring.Take(h.Slots, false, h.source.backUp), restoring.Finish(1)))
		if reply := h.target.submit(mustPrepare(t, pop...)); !bytes.HasPrefix(reply, []byte(want)) {
			t.Errorf("at level %d the retry got %.100q", at, reply)
		}
		h.target.want("1", "LLEN", "{t}list")
	}
}

// A source whose disks went back uses an epoch again, perhaps for other slots.
func TestAMigrationBatchOfOtherSlotsIsRefused(t *testing.T) {
	h, other := newHandover(t), newHandover(t)
	h.begin()
	other.Slots = slotsOfTags("t", "a")
	other.source.want("OK", "SET", "{a}", "1")
	other.begin()
	if _, err := ReadReceipt(h.target.submit(other.Deliver(other.batch(other.Pack(MoveProgress{}, MaxMigrationBatch))))); err != errForeignMigrationBatch {
		t.Errorf("the target answered %v", err)
	}
}

func TestAMalformedMigrationBatchChangesNothing(t *testing.T) {
	const set, dropRange, discard = 0, 2, 4
	edit := func(kind uint64, key, value string) []byte {
		return wire.AppendBytes(wire.AppendBytes(wire.Append(nil, kind), []byte(key)), []byte(value))
	}
	slot := string([]byte{byte(movedSlot >> 8), byte(movedSlot)})
	for name, spoilt := range map[string][]byte{
		"an edit that is cut short":   edit(set, "m"+slot, "value")[:6],
		"a malformed record":          edit(set, "k"+slot+"hash{t}", ""),
		"a malformed discard":         edit(discard, "", "\xff"),
		"a range that leaves a slot":  edit(dropRange, "m"+slot, "z"),
		"a range that runs backwards": edit(dropRange, "m"+slot+"b", "m"+slot+"a"),
	} {
		t.Run(name, func(t *testing.T) {
			h := newHandover(t)
			h.begin()
			before := dump(h.target.store.MemoryStore)
			batch := MigrationBatch{To: keyspace.RestoredCursor(false), edits: append(edit(set, "m"+slot+"sound", ""), spoilt...)}
			batch.encoded, _ = batch.encode()
			if _, err := ReadReceipt(h.target.submit(h.Deliver(&batch))); err != errForeignMigrationBatch {
				t.Errorf("the target answered %v", err)
			}
			if h.target.settle(); !reflect.DeepEqual(before, dump(h.target.store.MemoryStore)) {
				t.Error("the store has changed")
			}
		})
	}
}
