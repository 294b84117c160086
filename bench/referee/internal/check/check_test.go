package check

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/tarrow/holdfast/bench/referee/internal/history"
)

// simulate makes a linearizable history of one key, in which about width ops overlap.
func simulate(rng *rand.Rand, space history.Space, n, width int, finalRead bool) (ops []*history.Op) {
	var value int64
	var seen []*history.Op // reads, whose values a client could expect
	for i := range n {
		at := time.Duration(10 * (i + width))
		op := &history.Op{ID: int64(i + 1), Key: history.Key{Space: space}, Outcome: history.OK, Result: value,
			Call: at - time.Duration(rng.IntN(10*width)), Return: at + time.Duration(rng.IntN(10*width))}
		ops = append(ops, op)
		if rng.IntN(2) == 0 {
			seen = append(seen, op)
			continue
		}
		op.Kind, op.Result = []history.Kind{history.Put, history.Assign, history.Incr}[space], 0
		op.Outcome = []history.Outcome{history.Refused, history.Unknown, history.OK, history.OK, history.OK}[rng.IntN(5)]
		for _, s := range slices.Backward(seen) {
			if s.Return < op.Call {
				op.Expect = s.Result
				break
			}
		}
		if op.Outcome == history.Refused || op.Outcome == history.Unknown && rng.IntN(2) == 0 {
			continue
		}
		switch {
		case op.Kind == history.Incr:
			value++
			op.Result = value
		case op.Kind == history.Put:
			value = op.ID
		case op.Expect == value:
			value, op.Result = op.ID, 1
		}
		if op.Outcome != history.OK {
			op.Result = 0
		}
	}
	if finalRead {
		end := time.Duration(10 * (n + 3*width))
		ops = append(ops, &history.Op{Key: history.Key{Space: space}, Outcome: history.OK, Result: value, Call: end, Return: end, Final: true})
	}
	return ops
}

// plain is the textbook check, with none of the shortcuts.
func plain(ops []*history.Op) bool {
	var all []porcupine.Operation
	for _, op := range ops {
		switch op.Outcome {
		case history.OK:
			all = append(all, porcupine.Operation{Input: op, Call: int64(op.Call), Return: int64(op.Return)})
		case history.Unknown:
			all = append(all, porcupine.Operation{Input: op, Call: int64(op.Call), Return: math.MaxInt64})
		}
	}
	return porcupine.CheckOperations(porcupine.Model{
		Init: func() any { return int64(0) },
		Step: func(state, input, _ any) (bool, any) {
			value, op := state.(int64), input.(*history.Op)
			unknown := op.Outcome == history.Unknown
			switch {
			case op.Kind == history.Get:
				return op.Result == value, value
			case op.Kind == history.Put:
				return true, op.ID
			case op.Kind == history.Incr:
				return unknown || op.Result == value+1, value + 1
			case op.Expect == value:
				return unknown || op.Result == 1, op.ID
			}
			return unknown || op.Result == 0, value
		},
	}, all)
}

func TestAgreesWithPlainPorcupine(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for space := range history.Space(3) {
		wrong := 0
		for range 20000 {
			ops := simulate(rng, space, 12, 1+rng.IntN(4), rng.IntN(2) == 0)
			switch op := ops[rng.IntN(len(ops))]; { // damage one answer
			case op.Kind == history.Assign && op.Outcome == history.OK:
				op.Result = 1 - op.Result
			case op.Kind == history.Get || op.Kind == history.Incr && op.Outcome == history.OK:
				op.Result = rng.Int64N(op.Result + 3)
			}
			v, decided := checkKey(ops, time.Now().Add(time.Minute))
			if want := plain(ops); !decided || (v == nil) != want {
				t.Fatalf("linearizable is %t, but got %v for %v", want, v, ops)
			}
			if v != nil {
				wrong++
			}
		}
		if wrong < 2000 || wrong > 18000 {
			t.Errorf("space %d: %d wrong histories do not test both answers", space, wrong)
		}
	}
}

func TestHotKeysStayCheckable(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 4))
	for space := range history.Space(3) {
		if r := History(simulate(rng, space, 10000, 300, true), 20*time.Second); r.Verdict != OK {
			t.Errorf("space %d: %+v", space, r)
		}
	}
}

func TestDoubtIsNeverAPass(t *testing.T) {
	ops := simulate(rand.New(rand.NewPCG(5, 6)), history.Register, 100, 2, true)
	if r := History(ops, 0); r.Verdict != Undecided {
		t.Errorf("with no time to check: %+v", r)
	}
	if r := History(append(ops, &history.Op{Final: true}), time.Minute); r.Verdict != Undecided {
		t.Errorf("with a failed final read: %+v", r)
	}
}
