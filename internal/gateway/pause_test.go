package gateway

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/bubble"
)

func TestInputThatGatheredInALongPauseIsAsOldAsThePause(t *testing.T) {
	const began = 10 * time.Second
	for _, c := range []struct{ pause, lastBytes, want time.Duration }{
		{4 * time.Second, 3500 * time.Millisecond, 0},
		{4 * time.Second, 3990 * time.Millisecond, 3990 * time.Millisecond}, // it may have come after the pause
		{2 * time.Second, time.Second, time.Second},
	} {
		bubble.Test(t, func(t *testing.T) {
			unnoticed, noted := &Gateway{born: time.Now()}, &Gateway{born: time.Now()}
			time.Sleep(began + c.pause)
			unnoticed.checkedAt.set(began)
			noted.pausedAt.set(began)
			noted.resumedAt.set(noted.now())
			noted.checkedAt.set(noted.now())
			for _, g := range []*Gateway{unnoticed, noted} {
				if got := g.firstBytesAt(began+c.lastBytes) - began; got != c.want {
					t.Errorf("input that ended %v into a pause of %v is dated %v into it; want %v", c.lastBytes, c.pause, got, c.want)
				}
			}
		})
	}
}
