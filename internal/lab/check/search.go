package check

import (
	"context"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// windowVersions is how many values Porcupine sees at once. Its memory grows
// with the square of a history's length, and a busy key has millions of ops.
const windowVersions = 256

// search asks Porcupine for a legal order of each window of a key's values.
// Leaving out whole values, with their reads, cannot make a right history wrong.
func search(ctx context.Context, order []*version) *Violation {
	for start := 0; start < len(order)-1 && ctx.Err() == nil; start += windowVersions - 1 {
		window := order[start:min(start+windowVersions, len(order))]
		var timeout time.Duration // Porcupine takes zero for none
		if deadline, limited := ctx.Deadline(); limited {
			timeout = max(time.Until(deadline), 1)
		}
		switch porcupine.CheckOperationsTimeout(registerModel(window[0]), steps(window), timeout) {
		case porcupine.Illegal:
			return violation(NotLinearizable, "no order explains the ops between these two", window[0].write, window[len(window)-1].write)
		case porcupine.Unknown:
			<-ctx.Done() // so that the caller, too, sees that time is up
		}
	}
	return nil
}

// step is an op as the model sees it.
type step struct {
	op *Op
	// For a write that was applied: the value that it makes, and whether the one
	// that it replaced is out of sight.
	makes *version
	blind bool
}

func steps(window []*version) (list []porcupine.Operation) {
	add := func(s step, end time.Duration) {
		list = append(list, porcupine.Operation{Input: s, Call: int64(s.op.Call), Return: int64(end)})
	}
	for i, v := range window {
		if v.write != nil {
			add(step{v.write, v, i == 0 || v.write.Key.Space != Pair}, v.writtenBy().at)
		}
		for _, read := range v.reads() {
			add(step{op: read}, read.Return)
		}
		if v.firstMiss != nil && i < len(window)-1 {
			add(step{op: v.firstMiss}, v.firstMiss.Return)
		}
	}
	return list
}

func (v *version) reads() []*Op {
	if v.firstRead == nil {
		return nil
	}
	return slices.Compact([]*Op{v.firstRead, v.lastRead})
}

// register is a compare-and-set register that also counts the reads still owed
// to its value. A unique value never returns, so replacing it sooner is a dead
// end, and saying so at once spares the search from backtracking.
type register struct {
	value int64
	owed  int
}

func registerModel(first *version) porcupine.Model {
	initial := register{value: Garbage}
	if first.write == nil {
		initial = register{Absent, len(first.reads())}
	}
	return porcupine.Model{
		Init: func() any { return initial },
		Step: func(state, input, _ any) (bool, any) {
			r, s := state.(register), input.(step)
			switch {
			case !s.op.Write:
				return r.value == s.op.Result, register{r.value, r.owed - 1}
			case s.makes == nil:
				return r.value != s.op.Expect, r
			}
			return r.owed == 0 && (s.blind || r.value == s.op.Expect), register{s.op.ID, len(s.makes.reads())}
		},
	}
}
