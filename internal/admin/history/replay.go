package history

import (
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/apply"
	"github.com/tarrow/holdfast/internal/dispute"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/storage"
)

const progressEvery = 5 * time.Second

// replay brings a copy up to the cut, with the state machine that the nodes run. On the way it must make the same hashes as they did.
func (a *attempt) replay(ctx context.Context, group int, data *storage.Scratch) error {
	file, err := os.Open(a.logPath(group))
	if err != nil {
		return err
	}
	defer file.Close()
	executor, err := apply.NewExecutor(0, data, a.ceiling.IDRetention)
	log, hashes, end, shown := newRecordReader(untilDone{ctx, file}), a.hashes[group], a.ends[group], time.Now()
	for err == nil && data.Applied.Index < end {
		tail, failure := log.nextTail()
		if failure == nil && lastOf(tail).Index <= data.Applied.Index {
			continue
		} else if failure == io.EOF || failure == nil && !tail.Holds(data.Applied) {
			return fmt.Errorf("%w, after entry %d", errHole, data.Applied.Index)
		} else if failure != nil {
			return failure
		}
		for last := min(end, lastOf(tail).Index); err == nil && data.Applied.Index < last; {
			for len(hashes) > 0 && hashes[0].Index <= data.Applied.Index {
				hashes = hashes[1:]
			}
			upTo, want := last, dispute.StateHash{}
			if len(hashes) > 0 && hashes[0].Index <= last {
				upTo, want = hashes[0].Index, hashes[0]
			}
			entries := tail.Entries[data.Applied.Index-tail.Prev.Index : upTo-tail.Prev.Index]
			data.Applied, err = replica.PositionOf(entries[len(entries)-1]), run(executor, entries, want)
		}
		if time.Since(shown) > progressEvery {
			a.Say("group %d: %d entries to go", group, end-data.Applied.Index)
			shown = time.Now()
		}
	}
	return err
}

// run applies some entries. Want is the hash after the last, or zero if that is not known.
func run(executor *apply.Executor, entries []*raftpb.Entry, want dispute.StateHash) error {
	for work := (apply.Work{Entries: entries}); len(work.Entries) > 0; {
		if _, err := executor.Step(&work); err != nil {
			return err
		}
	}
	result, err := executor.Step(&apply.Work{HashAt: want.Index})
	if err != nil {
		return err
	} else if want.Index != 0 && result.Hashes[0] != want {
		return fmt.Errorf("the replay has made other data than the cluster did, by entry %d; use the release that the cluster ran, or an earlier time", want.Index)
	}
	return executor.Save()
}
