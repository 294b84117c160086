package apply

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/wire"
)

// A follower that catches up is handed a megabyte of entries at once, and each of
// these writes a megabyte. It must get the chance to commit between them.
func TestALongReplayGoesInSteps(t *testing.T) {
	const entries, now = 20, 1e12
	var work Work
	for i := range uint64(entries) {
		request, _ := kv.Prepare([][]byte{[]byte("SETRANGE"), fmt.Append(nil, i), []byte("1048575"), []byte("x")})
		request.ID = kv.InternalID(now, 1, i)
		data := entry.Header{Type: entry.CostlyWrites, Version: level.First, UnixMilli: now}.Append(entry.AppendWatchers(nil, nil))
		data = wire.AppendBytes(entry.Route{Origin: 1, Ticket: i}.Append(data), request.Append(nil))
		work.Entries = append(work.Entries, &raftpb.Entry{Term: new(uint64(1)), Index: new(i + 1), Data: data})
	}
	executor, _ := NewExecutor(1, kv.NewStoreAt(level.Newest), time.Minute)
	for i := range uint64(entries) {
		costly := work.Costly()
		out, err := executor.Step(&work)
		if at, _ := out.Applied(); err != nil || !costly || at.Index != i+1 || len(out.Answers) != 1 || out.More != (i+1 < entries) {
			t.Fatalf("step %d reached %v with %d answers; more: %v; error: %v", i+1, at, len(out.Answers), out.More, err)
		}
	}
}

func TestAReplicaStopsAtAnEntryThatItCannotUnderstand(t *testing.T) {
	for _, header := range []entry.Header{
		{Type: entry.Raise, Version: level.Newest + 1},
		{Type: entry.Writes, Version: level.Newest + 1},
		{Type: entry.Raise + 1, Version: level.First},
		{Type: entry.SetIDLag + 1, Version: level.Fourth},
		{Type: entry.Correct + 1, Version: level.Fifth},
		{Type: entry.MarkCut + 1, Version: level.Sixth},
		{Type: entry.Leap + 1, Version: level.Newest},
	} {
		executor, _ := NewExecutor(1, kv.NewStoreAt(level.Newest), time.Minute)
		data := header.Append(entry.AppendWatchers(nil, nil))
		out, err := executor.Step(&Work{Entries: []*raftpb.Entry{{Term: new(uint64(1)), Index: new(uint64(2)), Data: data}}})
		if _, applied := out.Applied(); applied || !errors.Is(err, level.ErrNotUnderstood) {
			t.Errorf("%+v: applied is %v, and the error %v", header, applied, err)
		}
	}
	store := kv.NewStoreAt(level.Newest + 1)
	if _, err := NewExecutor(1, store, time.Minute); !errors.Is(err, level.ErrNotUnderstood) {
		t.Errorf("data of a later level was opened: %v", err)
	}
}

func TestACostlyReadOfAHashDoesNotMakeItsOtherReadsWait(t *testing.T) {
	executor, _ := NewExecutor(1, kv.NewStoreAt(level.Newest), time.Minute)
	write, _ := kv.Prepare([][]byte{[]byte("HSET"), []byte("h"), []byte("small"), nil, []byte("large"), make([]byte, kv.MaxValue)})
	if _, err := executor.machine.Apply(&write); err != nil {
		t.Fatal(err)
	}
	var work Work
	for _, command := range []string{"HGETALL h", "HGET h small", "HGETALL h"} {
		request, _ := kv.Prepare(bytes.Fields([]byte(command)))
		work.Reads = append(work.Reads, Read{Request: request})
	}
	if out, err := executor.Step(&work); err != nil || len(out.Answers) != 1 || len(out.CostlyReads) != 2 {
		t.Errorf("%d reads were answered and %d must wait; error: %v", len(out.Answers), len(out.CostlyReads), err)
	}
}

func TestSettingTheLagPutsOffNoCount(t *testing.T) {
	const now = 1e12
	request, _ := kv.Prepare(bytes.Fields([]byte("SET k v EX 1000")))
	request.ID = kv.InternalID(now, 1, 1)
	header := entry.Header{Version: level.Sixth, UnixMilli: now, Margin: 1}.Append(entry.AppendWatchers(nil, nil))
	var work Work
	for i, data := range [][]byte{entry.AppendRequest(header, entry.Route{Origin: 1}, &request), entry.NewIDLag(now+4000, 1)} {
		work.Entries = append(work.Entries, &raftpb.Entry{Term: new(uint64(1)), Index: new(uint64(i + 1)), Data: data})
	}
	executor, _ := NewExecutor(1, kv.NewStoreAt(level.Newest), time.Minute)
	if out, err := executor.Step(&work); err != nil || out.More || out.SweepDue != now+countEveryMilli {
		t.Errorf("the next count is due after %d ms; error: %v", out.SweepDue-now, err)
	}
}
