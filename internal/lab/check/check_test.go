package check

import (
	"context"
	"math"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
)

func write(id int64, call, end time.Duration) Op {
	return Op{Write: true, ID: id, Outcome: Answered, Call: call, Return: end}
}

func read(result int64, call, end time.Duration) Op {
	return Op{Result: result, Outcome: Answered, Call: call, Return: end}
}

func (op Op) got(result int64) Op      { op.Result = result; return op }
func (op Op) expecting(value int64) Op { op.Expect, op.Result = value, 1; return op }
func (op Op) ending(o Outcome) Op      { op.Outcome, op.Result = o, 0; return op }
func (op Op) final() Op                { op.Final = true; return op }
func (op Op) second() Op               { op.Second = true; return op }
func (op Op) decoy() Op                { op.Decoy = true; return op }

func record(t *testing.T, space Space, ops []Op) string {
	t.Helper()
	dir := t.TempDir()
	recorder, err := NewRecorder(dir)
	if err != nil {
		t.Fatal(err)
	}
	tape := recorder.NewTape()
	for _, op := range ops {
		op.Key.Space = space
		tape.Record(&op)
	}
	tape.Flush()
	if err := recorder.Close(); err != nil {
		t.Fatal(err)
	}
	return dir
}

func judge(t *testing.T, ctx context.Context, clockError time.Duration, dirs ...string) Result {
	t.Helper()
	result, err := History(ctx, Clocks{Error: clockError}, dirs...)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func TestCatches(t *testing.T) {
	for _, c := range []struct {
		name, want string
		space      Space
		ops        []Op
	}{
		{"stale read", StaleRead, Register, []Op{write(1, 1, 2), write(2, 3, 4), read(1, 5, 6), read(2, 7, 8).final()}},
		{"lost write", LostWrite, Register, []Op{write(1, 1, 2), read(Absent, 3, 4).final()}},
		{"doubled put", LostWrite, Register, []Op{write(1, 1, 9).ending(Unknown), read(1, 2, 3), write(2, 4, 5), read(1, 10, 11).final()}},
		{"doubled increment", AppliedTwice, Counter, []Op{write(1, 1, 2).got(1), read(2, 3, 4).final()}},
		{"doubled ambiguous increment", AppliedTwice, Counter, []Op{write(1, 1, 2).ending(Unknown), read(2, 3, 4).final()}},
		{"lost increment", LostWrite, Counter, []Op{write(1, 1, 4).got(1), write(2, 2, 3).got(1)}},
		{"stale count", StaleRead, Counter, []Op{write(1, 1, 2).got(1), read(0, 3, 4)}},
		{"refused write", RefusedApplied, Register, []Op{write(1, 1, 2).ending(Refused), read(1, 3, 4)}},
		{"garbage", GarbageRead, Hash, []Op{read(Garbage, 1, 2)}},
		{"two trips", TwoTrips, Pair, []Op{write(1, 1, 4).expecting(Absent), write(2, 2, 3).expecting(Absent)}},
		{"half an assignment", LostWrite, Pair, []Op{write(1, 1, 2).expecting(Absent), read(1, 3, 4).final(), read(Absent, 3, 4).final().second()}},
		{"one key unchecked", FalseMatch, Pair, []Op{write(1, 1, 2).expecting(Absent).decoy()}},
		{"needless miss", FalseMiss, Pair, []Op{write(1, 1, 2).expecting(Absent).got(0), read(Absent, 3, 4).final()}},
		{"half a transaction", StaleRead, Twin, []Op{write(1, 1, 9), read(1, 2, 3), read(Absent, 4, 5).second()}},
	} {
		t.Run(c.name, func(t *testing.T) {
			if r := judge(t, t.Context(), 0, record(t, c.space, c.ops)); r.Verdict != Wrong || r.Wrong[c.want] != 1 {
				t.Errorf("got %s %v, want %q", r.Verdict, r.Wrong, c.want)
			}
		})
	}
}

func TestDoubtIsNeverAPass(t *testing.T) {
	right := record(t, Register, []Op{write(1, 1, 2), read(1, 3, 4).final()})
	if r := judge(t, t.Context(), 0, right); r.Verdict != OK {
		t.Fatalf("a right history: %+v", r)
	}
	expired, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	for name, r := range map[string]Result{
		"timeout":       judge(t, expired, 0, right),
		"empty":         judge(t, t.Context(), 0, record(t, Register, nil)),
		"no final read": judge(t, t.Context(), 0, record(t, Register, []Op{write(1, 1, 2), read(1, 3, 4)})),
		"one name read": judge(t, t.Context(), 0, record(t, Twin, []Op{write(1, 1, 2), read(1, 3, 4).final()})),
	} {
		if r.Verdict != Undecided {
			t.Errorf("%s: got %s", name, r.Verdict)
		}
	}
	if err := os.Truncate(partFile(right, 0), recordBytes/2); err != nil {
		t.Fatal(err)
	}
	if r, err := History(t.Context(), Clocks{}, right); err == nil || r.Verdict == OK {
		t.Errorf("a torn file: got %s, %v", r.Verdict, err)
	}
}

func TestMachinesWithSkewedClocks(t *testing.T) {
	writer := record(t, Register, []Op{write(1, 10, 20), read(1, 90, 99).final()})
	reader := record(t, Register, []Op{read(Absent, 25, 26)})
	if r := judge(t, t.Context(), 1, writer, reader); r.Verdict != Wrong {
		t.Errorf("with close clocks: got %s", r.Verdict)
	}
	if r := judge(t, t.Context(), 3, writer, reader); r.Verdict != OK {
		t.Errorf("with loose clocks: got %s", r.Verdict)
	}
}

func TestAnOffsetExcusesOnlyTheClock(t *testing.T) {
	const ahead = 1000
	writer := record(t, Register, []Op{write(1, 10, 20), read(1, 90, 99).final()})
	for _, c := range []struct {
		name    string
		read    Op
		offset  time.Duration
		verdict Verdict
	}{
		{"a read before the write, on a fast clock", read(Absent, ahead+5, ahead+6), ahead, OK},
		{"the same with no offset", read(Absent, ahead+5, ahead+6), 0, Wrong},
		{"a stale read, on a fast clock", read(Absent, ahead+25, ahead+26), ahead, Wrong},
		{"a read after the write, on a slow clock", read(1, 25-ahead, 26-ahead), -ahead, OK},
		{"a read of the future, on a fast clock", read(1, ahead+5, ahead+6), ahead, Wrong},
	} {
		reader := record(t, Register, []Op{c.read})
		clocks := Clocks{Ahead: map[string]time.Duration{reader + "/": c.offset}, Error: 1}
		if r, err := History(t.Context(), clocks, writer, reader); err != nil || r.Verdict != c.verdict {
			t.Errorf("%s: got %s and %v, want %s", c.name, r.Verdict, err, c.verdict)
		}
	}
	misspelt := Clocks{Ahead: map[string]time.Duration{"elsewhere": ahead}}
	if r, err := History(t.Context(), misspelt, writer); err == nil || r.Verdict == OK {
		t.Errorf("an offset for no directory: got %s and %v", r.Verdict, err)
	}
}

// simulate returns a right history of one key, in which about overlap ops are
// under way at any time and some writes are ambiguous.
func simulate(random *rand.Rand, space Space, length, overlap int) []Op {
	var ops []Op
	var value int64
	for i := range length {
		at := time.Duration(10 * (i + overlap))
		op := write(int64(i+1), at-time.Duration(random.IntN(5*overlap)), at+time.Duration(random.IntN(5*overlap)))
		for j := i - 1; j >= 0 && space == Pair && op.Expect == Absent; j-- {
			if seen := ops[j]; !seen.Write && seen.Return < op.Call {
				op.Expect = seen.Result
				break
			}
		}
		ambiguous := random.IntN(8) == 0
		switch {
		case random.IntN(2) == 0:
			op, ambiguous = read(value, op.Call, op.Return), false
		case ambiguous && random.IntN(2) == 0:
		case space == Counter:
			value++
			op.Result = value
		case space != Pair || op.Expect == value:
			value, op.Result = op.ID, 1
		}
		if ambiguous {
			op = op.ending(Unknown)
		}
		ops = append(ops, op)
	}
	end := time.Duration(10 * (length + 2*overlap))
	return append(ops, read(value, end, end).final(), read(value, end, end).final().second())
}

// plainlyRight gives the whole history, unreduced, to Porcupine and the obvious model.
func plainlyRight(space Space, ops []Op) bool {
	var history []porcupine.Operation
	for _, op := range ops {
		if op.Outcome == Unknown {
			op.Return = math.MaxInt64
		}
		history = append(history, porcupine.Operation{Input: op, Call: int64(op.Call), Return: int64(op.Return)})
	}
	return porcupine.CheckOperations(porcupine.Model{
		Init: func() any { return Absent },
		Step: func(state, input, _ any) (bool, any) {
			value, op := state.(int64), input.(Op)
			replied := func(result int64) bool { return op.Outcome == Unknown || op.Result == result }
			switch {
			case !op.Write:
				return replied(value), value
			case space == Counter:
				return replied(value + 1), value + 1
			case space == Pair && op.Expect != value:
				return replied(0), value
			}
			return replied(1), op.ID
		},
	}, history)
}

// The shortcuts must neither miss a violation nor invent one.
func TestAgreesWithPlainSearch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, space := range []Space{Register, Pair, Counter} {
		verdicts := map[bool]int{}
		for range 5000 {
			ops := simulate(random, space, 10, 4)
			switch victim := &ops[random.IntN(10)]; {
			case space == Pair && victim.Write && victim.Outcome == Answered && random.IntN(2) == 0:
				victim.Result = 1 - victim.Result
			case space == Counter && victim.Outcome == Answered, space == Register && !victim.Write:
				victim.Result = max(0, victim.Result+int64(random.IntN(5)-2))
			default:
				ops = append(ops, read(ops[random.IntN(10)].ID, victim.Call, victim.Return))
			}
			var pointers []*Op
			for i := range ops {
				ops[i].Key.Space = space
				pointers = append(pointers, &ops[i])
			}
			v, want := checkKey(t.Context(), pointers), plainlyRight(space, ops)
			if verdicts[want]++; (v == nil) != want {
				t.Fatalf("right=%v, but found %+v in %v", want, v, pointers)
			}
		}
		if min(verdicts[true], verdicts[false]) < 250 {
			t.Errorf("space %d: too one-sided to prove much: %v", space, verdicts)
		}
	}
}

func TestLongBusyKey(t *testing.T) {
	for _, space := range []Space{Register, Pair, Counter} {
		ops := simulate(rand.New(rand.NewPCG(2, 2)), space, 50_000, 100)
		if r := judge(t, t.Context(), 0, record(t, space, ops)); r.Verdict != OK || r.Ops != len(ops) {
			t.Errorf("space %d: %+v", space, r)
		}
		ops = append(ops, read(Absent, 400_000, 400_001))
		if r := judge(t, t.Context(), 0, record(t, space, ops)); r.Wrong[StaleRead] != 1 {
			t.Errorf("space %d with a stale read: %+v", space, r)
		}
	}
}

func TestSearchRefutesByItself(t *testing.T) {
	first, second, stale := write(1, 1, 2), write(2, 3, 4), read(1, 5, 6)
	if search(t.Context(), []*version{{}, {write: &first, firstRead: &stale, lastRead: &stale}, {write: &second}}) == nil {
		t.Error("Porcupine accepted a stale read")
	}
}

func TestALargePartIsReadInPasses(t *testing.T) {
	var ops []Op
	for key := (Key{}); len(ops)*recordBytes <= passBytes; key.Index++ {
		for i := time.Duration(0); i < 5000 && key.spread()%parts == 0; i++ {
			ops = append(ops, read(Absent, i, i))
			ops[len(ops)-1].Key = key
		}
	}
	ops[0].Result, ops[len(ops)-1].Result = Garbage, Garbage
	if r := judge(t, t.Context(), 0, record(t, Register, ops)); r.Ops != len(ops) || r.Wrong[GarbageRead] != 2 {
		t.Errorf("of %d ops: %+v", len(ops), r)
	}
}
