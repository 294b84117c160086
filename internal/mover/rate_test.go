package mover

import (
	"fmt"
	"testing"
	"time"
)

// moveValuesOfAMegabyte writes them as the move begins, ahead of its first pass.
func (s *stage) moveValuesOfAMegabyte(count int, rate int64) time.Duration {
	return s.move(0, rate, func() {
		for ; count > 0; count-- {
			s.set(fmt.Sprint(count), 1e6)
		}
	})
}

func TestAMoveOfLargeValuesKeepsToItsRate(t *testing.T) {
	s := stage{T: t, delay: time.Millisecond}
	if took := s.moveValuesOfAMegabyte(20, 10e6); took < 1800*time.Millisecond || took > 2400*time.Millisecond {
		t.Errorf("20 MB at 10 MB/s took %v", took)
	}
}
