package server

import "testing"

func TestGarbageShrinksAsTheHeapNearsItsBudget(t *testing.T) {
	for liveMiB, want := range map[int64]int{0: 100, 350: 100, 400: 75, 500: 40, 700: 20, 8000: 20} {
		if got := garbagePercent(liveMiB<<20, 0, heapBudget); got != want {
			t.Errorf("with %d MiB live: %d%% garbage, want %d%%", liveMiB, got, want)
		}
	}
}

func TestBallastNeverTakesTheHeapBeyondItsBudget(t *testing.T) {
	for live := int64(0); live <= heapBudget*3/4; live += 1 << 20 {
		garbage := (live + maxBallastBytes) * int64(garbagePercent(live, maxBallastBytes, heapBudget)) / 100
		if live+garbage > heapBudget*21/20 || garbage < min(live+maxBallastBytes, heapBudget-live)*4/5 {
			t.Fatalf("%d MiB live may have %d MiB of garbage", live>>20, garbage>>20)
		}
	}
}

func TestAQuietNodeDoesNotFillItsBallast(t *testing.T) {
	for _, c := range []struct {
		what                 string
		live, garbageASecond int64
		collectedEvery       int // seconds, by Go itself
		dueAt                int
	}{
		{"idle", 30, 1, 1000, 31},
		{"lightly loaded", 30, 10, 1000, garbageSeconds},
		{"busy", 30, 100, 3, 0},
	} {
		age, dueAt := garbageAge{}, 0
		for second := 1; second < 100 && dueAt == 0; second++ {
			if age.isDue(uint64(second/c.collectedEvery), c.live, c.garbageASecond*int64(second%c.collectedEvery)) {
				dueAt = second
			}
		}
		if dueAt != c.dueAt {
			t.Errorf("%s: a collection was asked for after %d s, want %d", c.what, dueAt, c.dueAt)
		}
	}
}
