package node

import (
	"context"
	"fmt"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/storage/wal"
)

// ReadLog gives a continuous backup the mark of a group that this node leads, and the entries from a position towards that mark.
// It takes their size out of a budget that other calls may share, and stops when that is spent. See core.LogMark.Gather.
func (n *Node) ReadLog(ctx context.Context, g cluster.GroupID, after replica.Position, budget *atomic.Int64) (mark core.LogMark, log wal.Tail, err error) {
	var source core.LogSource
	if err = n.ask(func() (err error) { source, err = n.core.Replicas.OpenLog(g, after.Index); return err }); err == nil {
		err = n.confirmCurrent(ctx, g, kv.AskOwnership(g, n.config.Groups))
	}
	if err == nil {
		err = n.ask(func() (err error) { mark, err = source.Mark(n.config.Groups); return err })
	}
	if err != nil {
		return core.LogMark{}, wal.Tail{}, err
	}
	mark.Stamp(after, func(index uint64) []*raftpb.Entry {
		some, _ := n.entriesAfter(ctx, source, g, index, 1) // a failure leaves the stamp unknown
		return some.Entries
	})
	log.Prev, log.Entries = mark.Gather(after, func(index uint64) (replica.Position, []*raftpb.Entry, bool) {
		if budget.Load() <= 0 {
			return replica.Position{}, nil, false
		}
		more, err := n.entriesAfter(ctx, source, g, index, int(budget.Load()))
		for _, e := range more.Entries {
			budget.Add(-int64(len(e.Data)))
		}
		return more.Prev, more.Entries, err == nil
	})
	return mark, log, nil
}

// entriesAfter returns some of a group's committed entries, from memory or from the archive, or none.
func (n *Node) entriesAfter(ctx context.Context, source core.LogSource, g cluster.GroupID, index uint64, bytes int) (log wal.Tail, _ error) {
	err := n.ask(func() (err error) { log.Prev, log.Entries, err = source.After(index, max(bytes, 1)); return err })
	if err != nil {
		return wal.Tail{}, err
	} else if log.Prev.Index != 0 {
		return log, nil
	}
	read := make(chan wal.Tail, 1)
	n.archive.put(func() { // after the additions that are queued
		n.goroutines.Go(func() {
			prev, entries := n.store.Archive().Read(g, index)
			read <- wal.Tail{Prev: prev, Entries: entries}
		})
	})
	select {
	case log = <-read:
		return log, nil
	case <-ctx.Done():
		return log, context.Cause(ctx)
	}
}

// confirmCurrent makes a linearizable read of a whole group.
func (n *Node) confirmCurrent(ctx context.Context, g cluster.GroupID, read kv.Request) error {
	replies := make(chan []byte, 1)
	n.Submit(&Call{Group: &g, Request: read, Done: func(reply []byte) { replies <- reply }})
	select {
	case reply := <-replies:
		if reply[0] == '-' {
			return fmt.Errorf("group %d cannot confirm that it is current: %s", g, reply[1:len(reply)-2])
		}
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
