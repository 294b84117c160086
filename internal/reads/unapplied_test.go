package reads

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/entry"
)

func TestAnEntryOfAnotherTypeThanWritesMayChangeAnything(t *testing.T) {
	if changes, _ := reachOf(&raftpb.Entry{Data: entry.NewIDLag(1, 1)}); !changes.wholeGroup {
		t.Errorf("it may change only %+v", changes)
	}
}
