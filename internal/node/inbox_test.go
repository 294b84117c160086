package node

import (
	"slices"
	"testing"

	"github.com/tarrow/holdfast/internal/kv"
)

func TestATurnTakesBoundedCallsAndLeavesTheRestInOrder(t *testing.T) {
	for _, c := range []struct {
		name         string
		calls, bytes int
		want         []int
	}{
		{"small calls", MaxCallsPerTurn + 1, 10, []int{MaxCallsPerTurn, 1}},
		{"calls of 64 KiB", 40, 64 << 10, []int{16, 16, 8}},
		{"calls larger than a turn", 2, 2 * maxCallBytesPerTurn, []int{1, 1}},
	} {
		var (
			box              inbox
			turn             inputs
			submitted, taken []*Call
			counts           []int
		)
		for range c.calls {
			submitted = append(submitted, &Call{Request: kv.Request{Body: make([]byte, c.bytes)}})
		}
		box.add(func(next *inputs) { next.calls = slices.Clone(submitted) })
		for !box.mayWait() {
			turn = box.take(turn)
			taken, counts = append(taken, turn.calls...), append(counts, len(turn.calls))
		}
		if !slices.Equal(counts, c.want) || !slices.Equal(taken, submitted) {
			t.Errorf("%s: the turns took %v calls, want %v, oldest first", c.name, counts, c.want)
		}
	}
}
