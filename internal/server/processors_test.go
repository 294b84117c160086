package server

import "testing"

func TestProcessorsGrowAtOnceAndShrinkSlowly(t *testing.T) {
	f := fit{processors: minProcessors, most: 16}
	for _, step := range []struct {
		busy        float64
		looks, want int
	}{
		{0.1, 100, minProcessors},
		{1.9, 1, 4},
		{3.9, 1, 8},
		{7.9, 1, 16},
		{15.9, 1, 16},
		{4, shrinkAfter, 16},
		{4, 1, 8},
		{4.5, 1, 9},
		{1.5, shrinkAfter, 9},
		{1.5, 1, 4},
		{1, shrinkAfter, 4},
		{1, 1, minProcessors},
	} {
		for range step.looks {
			if got := f.next(step.busy); got != step.want {
				t.Fatalf("with %v busy: %d processors, want %d", step.busy, got, step.want)
			}
		}
	}
}
