package session

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/kv"
)

func TestHeavinessFollowsAConnectionsRate(t *testing.T) {
	var (
		written recentWrites
		now     time.Duration
	)
	for _, c := range []struct {
		perSecond time.Duration // writes of 1,000 bytes
		want      uint8
	}{{1, 0}, {5, 1}, {100, 2}, {10000, 3}, {1, 0}} {
		r := kv.Request{Write: true, Body: make([]byte, 1000)}
		for end := now + time.Minute; now < end; now += time.Second / c.perSecond {
			written.weigh(&r, now)
		}
		if r.Heaviness != c.want {
			t.Errorf("%d writes a second have a heaviness of %d, want %d", c.perSecond, r.Heaviness, c.want)
		}
	}
}
