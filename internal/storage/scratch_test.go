package storage

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// O1218.
func TestAToolsDatabaseFailsOnceItsDiskIsFull(t *testing.T) {
	full := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, ".sst") {
			return syscall.ENOSPC
		}
		return nil
	}))
	db := must(OpenToolDB("data", &pebble.Options{FS: full, DisableWAL: true, MemTableSize: 1 << 20}))
	ended := make(chan error)
	go func() {
		var err error
		for i := 0; err == nil && i < 1<<20; i++ {
			err = db.Set(fmt.Append(nil, i), make([]byte, 1000), pebble.NoSync)
		}
		ended <- errors.Join(err, db.dropDead(nil, nil), db.Close())
	}()
	select {
	case err := <-ended:
		if !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("the writes ended with %v", err)
		}
	case <-time.After(time.Minute):
		t.Fatal("the writes wait for ever")
	}
}

// O1219.
func TestScansOfAScratchDoNotPassEveryDeadKeyForEver(t *testing.T) {
	const rounds, live = 4000, 10
	for name, fieldAt := range map[string]func(int) int{"overwritten": func(i int) int { return i % live }, "deleted": func(i int) int { return i }} {
		s := &Scratch{db: must(openScratch(t.TempDir()))}
		key, start, end := func(i int) []byte { return fmt.Appendf(nil, "field%06d", fieldAt(i)) }, []byte("field"), []byte("fielz")
		for i := range rounds {
			if i >= live {
				s.Delete(key(i - live))
			}
			s.Set(key(i), fmt.Append(nil, i))
			found, isNewest := 0, false
			check(t, s.Scan(start, end, func(k, value []byte) bool {
				found, isNewest = found+1, isNewest || bytes.Equal(k, key(i)) && string(value) == fmt.Sprint(i)
				return true
			}))
			if found != min(i+1, live) || !isNewest {
				t.Fatalf("%s: after %d rounds a scan found %d keys", name, i, found)
			}
		}
		keys := must(s.db.NewIter(nil))
		for keys.First(); keys.Next(); {
		}
		if passed := keys.Stats().InternalStats.PointCount; passed > rounds && s.dropping < 100*time.Millisecond { // a slow disk rightly puts the next off
			t.Errorf("%s: a scan of %d keys passes %d", name, live, passed)
		}
		check(t, errors.Join(keys.Close(), s.Close()))
	}
}
