package apply

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/level"
)

func applyStep(t *testing.T, e *Executor, request kv.Request) []byte {
	t.Helper()
	result, err := e.machine.Apply(&request)
	if err != nil {
		t.Fatal(err)
	}
	return result.Reply
}

// releasedWith returns a source that has released a slot with one key of some value, and the step that ends the move once a target has adopted that.
func releasedWith(t *testing.T, value string) (source *Executor, forget kv.Request) {
	t.Helper()
	source, _ = NewExecutor(1, kv.NewStoreAt(level.Fourth), time.Minute)
	target, _ := NewExecutor(1, kv.NewStoreAt(level.Fourth), time.Minute)
	write, _ := kv.Prepare([][]byte{[]byte("SET"), []byte("b"), []byte(value)})
	applyStep(t, source, write)
	h := kv.Handover{Groups: 2, Move: kv.Move{To: 1, Slots: new(cluster.SlotSet)}}
	h.Slots.Add(int(write.Slot), int(write.Slot))
	applyStep(t, source, h.Begin())
	h.Epoch = source.machine.Ownership().Move.Epoch
	applyStep(t, target, h.Open())
	batch, err := kv.ReadMigrationBatch(applyStep(t, source, h.Release(kv.MoveProgress{}, kv.MaxMigrationBatch)))
	if err != nil {
		t.Fatal(err)
	}
	receipt, err := kv.ReadReceipt(applyStep(t, target, h.Deliver(batch)))
	if err != nil {
		t.Fatal(err)
	}
	return source, h.ForgetAdopted(receipt)
}

func TestAnExecutorStopsOnceBeforeAMoveErasesAnotherCopy(t *testing.T) {
	_, forget := releasedWith(t, "adopted")
	data := entry.Header{Type: entry.Writes, Version: level.Fourth}.Append(entry.AppendWatchers(nil, nil))
	data = entry.AppendRequest(data, entry.Route{Origin: 1}, &forget)
	for value, differs := range map[string]bool{"adopted": false, "another": true} {
		e, _ := releasedWith(t, value)
		work := Work{Entries: []*raftpb.Entry{{Term: new(uint64(1)), Index: new(uint64(2))}, {Term: new(uint64(1)), Index: new(uint64(3)), Data: data}}}
		expect := func(step func(*Work) (Result, error), keepsCopy, ends bool) {
			t.Helper()
			out, err := step(&work)
			if err != nil || out.KeptOtherCopy != keepsCopy || out.More == ends || out.Ownership.HasReleased() == ends {
				t.Fatalf("with the value %q, a copy is asked for: %v; more is to be done: %v; the move is %+v; error: %v", value, out.KeptOtherCopy, out.More, out.Ownership.Move, err)
			}
		}
		if expect(e.TryStep, false, false); differs {
			expect(e.Step, true, false)
		}
		expect(e.Step, false, true)
	}
}
