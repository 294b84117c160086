package admission

import (
	"testing"
	"time"
)

func TestARankGetsWhatLighterOnesLeave(t *testing.T) {
	const rate, size, seconds = 1e6, 1000, 20
	for _, c := range []struct{ offered, want [4]int }{ // writes in each 10 ms, of which ten fit
		{[4]int{1, 2, 3, 100}, [4]int{1, 2, 3, 4}},
		{[4]int{1, 100, 100, 100}, [4]int{1, 9, 0, 0}},
		{[4]int{100, 0, 0, 100}, [4]int{10, 0, 0, 0}},
	} {
		var a Allowance
		var passed [4]int
		for now := time.Duration(0); now < seconds*time.Second; now += 10 * time.Millisecond {
			a.Refill(rate, now)
			for rank, count := range c.offered {
				for ; count > 0 && !a.IsSpent(Rank(rank)); count-- {
					a.Spend(size, Rank(rank))
					passed[rank]++
				}
			}
		}
		for rank, count := range passed {
			if got := (count + seconds*50) / (seconds * 100); got != c.want[rank] {
				t.Errorf("of %v, rank %d passed %d, want %d", c.offered, rank, got, c.want[rank])
			}
		}
	}
}

// The store's debt grows with what is written. It is paid in steps, as compactions end, and its load is 1 at fullDebt.
func TestTheGovernorFindsTheStoresRate(t *testing.T) {
	const step, fullDebt, compaction = 10 * time.Millisecond, 768e6, 4 * time.Second
	for _, sustained := range []float64{3e6, 12e6, 50e6} {
		var a Allowance
		var debt, mostDebt, written float64
		for now := time.Duration(0); now < 20*time.Minute; now += step {
			a.NoteLoad(debt/fullDebt, now)
			a.Refill(0, now)
			for offered := 4 * sustained * step.Seconds(); offered > 0 && !a.IsSpent(3) && now < 15*time.Minute; offered -= 1000 {
				a.Spend(1000, 3)
				debt, written = debt+1000, written+1000
			}
			if mostDebt = max(mostDebt, debt); now%compaction == 0 {
				debt = max(0, debt-sustained*compaction.Seconds())
			}
		}
		if share := written / sustained / (15 * 60); share < 0.95 || mostDebt > 3*fullDebt {
			t.Errorf("a store of %.0f bytes a second was given %.2f of that, and its load reached %.1f", sustained, share, mostDebt/fullDebt)
		}
		if a.governor.rate != 0 {
			t.Errorf("the governor still limits an idle store to %.0f bytes a second", a.governor.rate)
		}
	}
}
