package core

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/level"
)

func TestALookWithALongBacklogOfMessagesWaitsForAPermit(t *testing.T) {
	executor, _ := NewExecutor(1, kv.NewStoreAt(level.Newest), time.Minute)
	run := func(read Read) Result {
		out, err := executor.Step(&Work{Reads: []Read{read}})
		if err != nil {
			t.Fatal(err)
		}
		return out
	}
	busy, quiet := []kv.Topic{kv.PlainChannel + "busy"}, []kv.Topic{kv.PlainChannel + "quiet"}
	mark := kv.MarkOf(run(Read{request: kv.LookForMessages("", busy)}).Answers[0].reply)
	for range 1000 {
		run(Read{request: kv.Post(busy[0], nil)})
	}
	run(Read{request: kv.Post(quiet[0], nil)})
	if out := run(Read{request: kv.LookForMessages(mark, quiet)}); len(out.Answers) != 1 {
		t.Error("a look for one message was not answered at once")
	}
	if out := run(Read{request: kv.LookForMessages(mark, busy)}); len(out.CostlyReads) != 1 || len(out.Answers) != 0 {
		t.Error("a look for a thousand messages ran without a permit")
	}
	if out := run(Read{request: kv.LookForMessages(mark, busy), permitted: true}); len(out.Answers) != 1 || !out.RanCostlyRead {
		t.Error("a permit was not used")
	}
}
