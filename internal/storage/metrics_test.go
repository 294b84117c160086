package storage

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestStatsDoNotWaitForAManifestThatHangs(t *testing.T) {
	var hangs atomic.Bool
	o, hung := initialized(t), make(chan struct{})
	o.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && strings.Contains(op.Path, "MANIFEST") && hangs.Swap(false) {
			close(hung)
			<-t.Context().Done()
		}
		return nil
	}))
	s, _ := open(t, o)
	check(t, s.db.Set(keysOf(0).Start, nil, pebble.NoSync))
	hangs.Store(true)
	_, err := s.db.AsyncFlush()
	check(t, err)
	<-hung

	answer := make(chan Stats, 1)
	go func() { answer <- s.Stats() }()
	select {
	case <-answer:
	case <-time.After(10 * time.Second):
		t.Error("Stats waits for the disk")
	}
}

func TestStatsDoNotWaitForAVolumeThatDescribesNothing(t *testing.T) {
	for name, kind := range map[string]errorfs.OpKind{"statfs": errorfs.OpGetDiskUsage, "stat": errorfs.OpStat, "list": errorfs.OpList} {
		t.Run(name, func(t *testing.T) {
			var hangs atomic.Bool
			o := initialized(t)
			o.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == kind && hangs.Load() {
					<-t.Context().Done()
				}
				return nil
			}))
			s, _ := open(t, o)
			for s.Stats().FreeBytes == 0 { // a busy machine may miss the first figures
			}
			hangs.Store(true)
			answer := make(chan Stats, 1)
			go func() { answer <- s.Stats() }()
			select {
			case stats := <-answer:
				if stats.FreeBytes == 0 {
					t.Error("Stats has forgotten the last free space")
				}
			case <-time.After(10 * time.Second):
				t.Error("Stats waits for the disk")
			}
		})
	}
}
