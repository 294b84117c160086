package storage

import (
	"testing"
	"time"
)

func TestOnlyABusyLogOfLargeAndSlowFramesIsOverloaded(t *testing.T) {
	for _, c := range []struct {
		what         string
		count, bytes uint64
		each         time.Duration
		overloaded   bool
	}{
		{"idle", 0, 0, 0, false},
		{"a bulk load on a fast disk", 500, 1 << 20, 2 * time.Millisecond, false},
		{"a disk that is slow to sync", 20, 50 << 10, 50 * time.Millisecond, false},
		{"a large value now and then", 4, 8 << 20, 70 * time.Millisecond, false},
		{"a bulk load on a slow disk", 50, 1 << 20, 20 * time.Millisecond, true},
	} {
		after := logLoad{}.next(logLoad{at: time.Second, count: c.count, took: time.Duration(c.count) * c.each, bytes: c.count * c.bytes})
		if (after.load > 1) != c.overloaded {
			t.Errorf("%s gives a load of %.2f", c.what, after.load)
		}
	}
}
