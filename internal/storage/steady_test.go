package storage

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/guard"
	"github.com/tarrow/holdfast/internal/storage/datadir"
	"github.com/tarrow/holdfast/internal/storage/osfs"
)

func TestTheLatestSteadyTimeOfThisBootIsRecalled(t *testing.T) {
	o := initialized(t)
	s, _ := open(t, o)
	inMemory := filepath.Join(o.SealDir, datadir.SealName(o.directory())+datadir.SteadySuffix)
	if !osfs.InMemory(o.SealDir) || osfs.BootName() == "" {
		t.Skip("the system has no memory for a seal, or no name for its boot")
	}
	want := func(at, wallOffset time.Duration) {
		t.Helper()
		if got := s.SteadyRecord(5, false); got.At != at || got.WallOffset != wallOffset {
			t.Errorf("it recalls %+v, want the record of %v with the offset %v", got, at, wallOffset)
		}
	}
	s.RecordSteady(guard.SteadyRecord{At: 10, WallOffset: 1})
	check(t, s.SaveSteady(guard.SteadyRecord{At: 20, WallOffset: 2}))
	want(20, 2)
	s.RecordSteady(guard.SteadyRecord{At: 30, WallOffset: 3})
	want(30, 3)

	// The last release has crashed. Its monotonic clock is 5 ahead.
	check(t, os.WriteFile(inMemory, must(binary.Append(nil, binary.LittleEndian, []time.Duration{45, 100, 0, 45})), 0o600))
	want(40, 105)

	// The machine reboots.
	check(t, os.Remove(inMemory))
	want(20, 2)
	editFile(t, filepath.Join(o.Dir, datadir.SteadyFile), func(b []byte) []byte { b[0]++; return b })
	want(0, 0)
}
