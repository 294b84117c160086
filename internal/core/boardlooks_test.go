package core

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/apply"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/level"
)

func TestALookWithALongBacklogOfMessagesWaitsForAPermit(t *testing.T) {
	lookAtALongBacklog(t, level.Fourth)
	lookAtALongBacklog(t, level.Newest)
}

func lookAtALongBacklog(t *testing.T, at level.Level) {
	executor, _ := apply.NewExecutor(1, kv.NewStoreAt(at), time.Minute)
	index := uint64(1)
	run := func(read apply.Read) apply.Result {
		index++
		var next draft
		work := apply.Work{Reads: []apply.Read{read}}
		if post := read.Request; post.IsPost() && at >= level.Fifth {
			post.Write, post.ID, work.Reads = true, kv.InternalID(1, 1, index), nil
			next.add(read.Route, &post)
		}
		work.Entries = []*raftpb.Entry{{Term: new(uint64(1)), Index: new(index), Data: next.encode(nil, next.header(1, 0))}}
		out, err := executor.Step(&work)
		if err != nil {
			t.Fatal(err)
		}
		return out
	}
	busy, quiet := []kv.Topic{kv.PlainChannel + "busy"}, []kv.Topic{kv.PlainChannel + "quiet"}
	mark := kv.MarkOf(run(apply.Read{Request: kv.LookForMessages("", busy)}).Answers[0].Reply)
	for range 1000 {
		run(apply.Read{Request: kv.Post(busy[0], nil)})
	}
	run(apply.Read{Request: kv.Post(quiet[0], nil)})
	if out := run(apply.Read{Request: kv.LookForMessages(mark, quiet)}); len(out.Answers) != 1 {
		t.Error("a look for one message was not answered at once")
	}
	if out := run(apply.Read{Request: kv.LookForMessages(mark, busy)}); len(out.CostlyReads) != 1 || len(out.Answers) != 0 {
		t.Error("a look for a thousand messages ran without a permit")
	}
	if out := run(apply.Read{Request: kv.LookForMessages(mark, busy), Permitted: true}); len(out.Answers) != 1 || !out.RanCostlyRead {
		t.Error("a permit was not used")
	}
}
