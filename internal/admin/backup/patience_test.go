package backup

import (
	"io"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/bubble"
)

func TestTheWaitForAFreeStreamUsesUpNoPatience(t *testing.T) {
	// Each attempt fails, after a gap and its own time.
	for _, c := range []struct {
		gap, attempt time.Duration
		attempts     int
	}{{time.Second, 0, 62}, {time.Second, stallLimit, 3}, {time.Hour, 0, 14}} {
		bubble.Test(t, func(t *testing.T) {
			run, copied := &taking{options: Options{Patience: time.Minute}, progress: &progress{out: io.Discard}}, &groupCopy{}
			for copied.failure == nil {
				time.Sleep(c.gap)
				copied.beginAttempt()
				time.Sleep(c.attempt)
				_ = run.retryOrGiveUp(copied, false, io.EOF)
			}
			if copied.attempts != c.attempts {
				t.Errorf("with gaps of %v, the group was given up after %d attempts, want %d", c.gap, copied.attempts, c.attempts)
			}
		})
	}
}
