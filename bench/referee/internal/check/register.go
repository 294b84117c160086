package check

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/tarrow/holdfast/bench/referee/internal/history"
)

// A version is one unique value of a key: its write, and of all its reads the
// first to return and the last to be called. The value must hold at some time
// within each of those two, and so it does within every other read; leaving the
// others out loses nothing, and keeps hot keys checkable.
type version struct {
	write               *history.Op // nil for the initial absence
	firstRead, lastRead *history.Op
}

// checkRegister checks a register, or a pair. A pair counts as one register with
// two names, so a half-applied assign shows as a value that goes back and forth.
func checkRegister(ops []*history.Op, deadline time.Time) (v *Violation, decided bool) {
	versions := map[int64]*version{history.Absent: {}}
	for _, op := range ops {
		if op.Kind != history.Get {
			versions[op.ID] = &version{write: op}
		}
	}
	var finals []*history.Op
	for _, op := range ops {
		if op.Decoy && op.Result == 1 {
			return violation(TornAssign, "an assign succeeded though one key did not match", op), true
		}
		if op.Kind != history.Get {
			continue
		}
		if v := versions[op.Result].addRead(op); v != nil {
			return v, true
		}
		if op.Final {
			finals = append(finals, op)
		}
	}
	if len(finals) == 3 && finals[0].Result == finals[2].Result && finals[0].Result != finals[1].Result {
		return violation(TornAssign, "the driver and the trip ended with different values", finals...), true
	}
	// Porcupine can take exponential time to refute, so first look for a short proof.
	if v := findOverlap(versions); v != nil {
		return v, true
	}
	if time.Now().After(deadline) {
		return nil, false
	}
	switch porcupine.CheckOperationsTimeout(model(versions), steps(versions, len(finals) > 0), max(time.Until(deadline), 1)) {
	case porcupine.Ok:
		return nil, true
	case porcupine.Illegal:
		return violation(NotLinearizable, "no order explains this key's ops, which begin", ops[:min(len(ops), 20)]...), true
	}
	return nil, false
}

func (v *version) addRead(read *history.Op) *Violation {
	if v == nil {
		return violation(Garbage, "nobody wrote this value to this key", read)
	}
	switch w := v.write; {
	case w == nil:
	case w.Outcome == history.Refused:
		return violation(RefusedApplied, "a refused write was read", w, read)
	case w.Decoy || missed(w):
		return violation(TornAssign, "an assign that did not match was read", w, read)
	case read.Return < w.Call:
		return violation(RefusedApplied, "a write was read before any attempt that was not refused", w, read)
	}
	if v.firstRead == nil || read.Return < v.firstRead.Return {
		v.firstRead = read
	}
	if v.lastRead == nil || read.Call > v.lastRead.Call {
		v.lastRead = read
	}
	return nil
}

// missed reports whether op is an assign that answered 0.
func missed(op *history.Op) bool {
	return op.Kind == history.Assign && op.Outcome == history.OK && op.Result == 0
}

// applied reports whether the value is known to have been in the key.
func (v *version) applied() bool {
	return v.write == nil || v.firstRead != nil || v.write.Outcome == history.OK && !missed(v.write)
}

func (v *version) reads() []*history.Op {
	if v.firstRead == nil {
		return nil
	}
	return slices.Compact([]*history.Op{v.firstRead, v.lastRead})
}

// A span says that a value was written by the time from, and had not yet been
// replaced at the time to.
type span struct {
	from, to    time.Duration
	first, last *history.Op // the ops that show it
}

func (v *version) span() span {
	s := span{from: math.MinInt64, to: math.MinInt64}
	if w := v.write; w != nil {
		s = span{w.Return, w.Call, w, w}
		if r := v.firstRead; r != nil && (w.Outcome != history.OK || r.Return < w.Return) {
			s.from, s.first = r.Return, r
		}
	}
	if r := v.lastRead; r != nil && r.Call > s.to {
		s.to, s.last = r.Call, r
	}
	return s
}

// findOverlap looks for two values of which each must have come before the other.
func findOverlap(versions map[int64]*version) *Violation {
	var spans []span
	for v := range maps.Values(versions) {
		if v.applied() {
			spans = append(spans, v.span())
		}
	}
	slices.SortFunc(spans, func(a, b span) int { return cmp.Compare(a.from, b.from) })
	longest := make([]span, len(spans)) // of spans[:i+1], the one that lasts longest
	for i, b := range spans {
		if longest[i] = b; i > 0 && longest[i-1].to > b.to {
			longest[i] = longest[i-1]
		}
		n, _ := slices.BinarySearchFunc(spans[:i], b.to, func(s span, t time.Duration) int { return cmp.Compare(s.from, t) })
		if n > 0 && longest[n-1].to > b.from {
			a := longest[n-1]
			return violation(staleOrLost(a.last), "a value was read after another had replaced it", a.first, b.first, b.last, a.last)
		}
	}
	return nil
}

// steps is the history as Porcupine gets it. An ambiguous write is open-ended.
// If it was read, it can be closed at that read. If not, it may as well come
// after everything else, and is left out; the exception is an assign that may be
// the reason why another assign matched, or (with no final read) missed.
func steps(versions map[int64]*version, finalRead bool) []porcupine.Operation {
	var out []porcupine.Operation
	add := func(op *history.Op, end time.Duration) {
		out = append(out, porcupine.Operation{Input: op, Call: int64(op.Call), Return: int64(end)})
	}
	expected := map[int64]bool{}
	for _, v := range versions {
		if v.write != nil {
			expected[v.write.Expect] = true
		}
	}
	for _, v := range versions {
		for _, r := range v.reads() {
			add(r, r.Return)
		}
		switch w := v.write; {
		case w == nil || w.Decoy || w.Outcome == history.Refused:
		case w.Outcome == history.OK:
			add(w, w.Return)
		case v.firstRead != nil:
			add(w, v.firstRead.Return)
		case w.Kind == history.Assign && (expected[w.ID] || !finalRead):
			add(w, math.MaxInt64)
		}
	}
	return out
}

// model is a compare-and-set register that also counts the reads still owed to
// its value. A unique value never returns, so replacing it sooner is a dead end,
// and saying so at once spares the search from backtracking.
func model(versions map[int64]*version) porcupine.Model {
	type state struct {
		value int64
		owed  int
	}
	holding := func(value int64) state { return state{value, len(versions[value].reads())} }
	return porcupine.Model{
		Init: func() any { return holding(history.Absent) },
		Step: func(before, input, _ any) (bool, any) {
			s, op := before.(state), input.(*history.Op)
			switch {
			case op.Kind == history.Get:
				return s.value == op.Result, state{s.value, s.owed - 1}
			case op.Kind == history.Assign && s.value != op.Expect:
				return !versions[op.ID].applied(), s
			}
			return s.owed == 0 && !missed(op), holding(op.ID)
		},
	}
}
