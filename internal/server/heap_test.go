package server

import "testing"

func TestGarbageShrinksAsTheHeapNearsItsBudget(t *testing.T) {
	for liveMiB, want := range map[uint64]int{0: 100, 350: 100, 400: 70, 500: 40, 700: 20, 8000: 20} {
		if got := garbagePercent(liveMiB<<20, heapBudget); got != want {
			t.Errorf("with %d MiB live: %d%% garbage, want %d%%", liveMiB, got, want)
		}
	}
}
