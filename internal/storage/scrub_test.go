package storage

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/bubble"
)

// pass is one pass with no rests.
func (c *scrubber) pass() error { return c.passWhile(func() bool { return true }) }

func TestALongScrubRestsAsItGoes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const size, rate = 12 << 20, 256 << 10
		o := initialized(t)
		o.ScrubBytesPerSecond = rate
		s, _ := open(t, o)
		fillRandomly(t, s.Group(1), size/4096, 4096)
		check(t, s.flush())
		time.Sleep(time.Minute)
		if read := s.scrub.bytes.Load(); read == 0 || read > size/2 {
			t.Errorf("the scrub read %d bytes of %d in its first minute", read, size)
		}
		time.Sleep((scrubRestFactor + 1) * size / rate * time.Second)
		if s.scrub.passes.Load() == 0 {
			t.Errorf("the pass has not ended, after %d bytes", s.scrub.bytes.Load())
		}
	})
}
