package core

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/apply"
	"github.com/tarrow/holdfast/internal/kv"
)

// ApplyAll applies entries to data that no running replica uses, and answers nobody.
func ApplyAll(data kv.Store, entries []*raftpb.Entry, idRetention time.Duration) error {
	executor, err := apply.NewExecutor(0, data, idRetention)
	for work := (apply.Work{Entries: entries}); err == nil && len(work.Entries) > 0; {
		_, err = executor.Step(&work)
	}
	if err != nil {
		return err
	}
	return executor.Save()
}
