package server

import "testing"

func TestProcessorsGrowAtOnceAndShrinkSlowly(t *testing.T) {
	f := fit{processors: minProcessors, most: 16}
	for _, step := range []struct {
		busy        float64
		looks, want int
	}{
		{0.1, 100, minProcessors},
		{2.9, 1, 6},
		{5.9, 1, 12},
		{11.9, 1, 16},
		{4, shrinkAfter, 16},
		{4, 1, 6},
		{4.5, 1, 7},
	} {
		for range step.looks {
			if got := f.next(step.busy); got != step.want {
				t.Fatalf("with %v busy: %d processors, want %d", step.busy, got, step.want)
			}
		}
	}
}
