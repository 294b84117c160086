package node

import (
	"errors"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/storage"
)

// The replica's data has no slots, and has not retired. What matters is what its log goes on to say.
func TestARemovedGroupIsKeptAsideOnlyIfItsLogEndsWithSlots(t *testing.T) {
	const now = 1_800_000_000_000
	gainsSlots := []kv.Request{kv.HaltMoves(1, 1, 9), kv.AssignSlots(1, 9, []cluster.SlotRange{{Last: cluster.Slots - 1, Group: 1, Epoch: 9}})}
	for name, c := range map[string]struct {
		log    []kv.Request
		copies int
	}{"nothing": {nil, 0}, "it retires": {[]kv.Request{kv.RetireGroup(1, 1)}, 0}, "it gains slots": {gainsSlots, 1}} {
		check := func(err error) {
			if err != nil {
				t.Fatalf("%s: %v", name, err)
			}
		}
		o := storage.Options{Dir: filepath.Join(t.TempDir(), "node"), SealDir: t.TempDir(), Node: "a1", IDRetention: time.Minute, Logger: slog.New(slog.DiscardHandler)}
		members := cluster.Members{Index: cluster.FoundingIndex, Voters: []cluster.NodeID{1}}
		check(storage.Init(o, map[cluster.GroupID]cluster.Members{1: members}))
		s, found, err := storage.Open(o)
		check(err)
		data, write := s.Group(1), replica.Write{Group: 1, Prev: found.Replicas[0].Applied, VoteState: replica.VoteState{Term: 2}}
		machine, err := kv.Open(data, o.IDRetention)
		check(err)
		check(machine.Raise(level.Newest))
		machine.Save()
		kv.FoundWithoutSlots(data, 1)
		for i, request := range c.log {
			index := write.Prev.Index + 1 + uint64(i)
			request.ID = kv.InternalID(now, 1, index)
			header := entry.Header{Type: entry.CostlyWrites, Version: level.Newest, UnixMilli: now}.Append(entry.AppendWatchers(nil, nil))
			write.Entries = append(write.Entries, &raftpb.Entry{Term: new(uint64(2)), Index: &index, Data: entry.AppendRequest(header, entry.Route{Origin: 1}, &request)})
		}
		check(errors.Join(data.WriteBatch(write.Prev, members), s.Append([]replica.Write{write}), dropWithItsGroup(data), s.Close()))
		copies, err := filepath.Glob(filepath.Join(o.Dir, "given-up-group-1-*"))
		if check(err); len(copies) != c.copies {
			t.Errorf("%s: %d copies were kept, want %d", name, len(copies), c.copies)
		}
	}
}
