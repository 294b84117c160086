package check

import (
	"math"
	"time"
)

// version is one value of a key: its write, and of all its reads the first to
// return and the last to be called. If the value held at some time within each
// of those two, it did within every other read, so the others can be left out.
type version struct {
	write               *Op // nil for the absence that every key starts with
	firstRead, lastRead *Op
	// firstMiss is the first assignment to return that expected this value and
	// missed. Its client had seen the value, so by then it had been replaced.
	firstMiss *Op
}

// gatherVersions groups a key's ops by value, and finds the violations that
// need no ordering.
func gatherVersions(ops []*Op) (map[int64]*version, *Violation) {
	versions := map[int64]*version{Absent: {}}
	for _, op := range ops {
		if op.Write {
			versions[op.ID] = &version{write: op}
		}
	}
	for _, op := range ops {
		switch expected := versions[op.Expect]; {
		case !op.Write:
			if v := versions[op.Result].addRead(op); v != nil {
				return nil, v
			}
		case op.Decoy && op.Result == 1:
			return nil, violation(FalseMatch, "it succeeded though one of its keys did not match", op)
		case op.missed() && !op.Decoy && expected != nil:
			if expected.firstMiss == nil || op.Return < expected.firstMiss.Return {
				expected.firstMiss = op
			}
		}
	}
	return versions, nil
}

func (v *version) addRead(read *Op) *Violation {
	if v == nil {
		return violation(GarbageRead, "nobody wrote this value to this key", read)
	}
	switch write := v.write; {
	case write == nil:
	case write.Outcome == Refused || write.missed():
		return violation(RefusedApplied, "a write that was said to have changed nothing was read", write, read)
	case write.Decoy:
		return violation(FalseMatch, "it was read though one of its keys did not match", write, read)
	case read.Return < write.Call:
		return violation(RefusedApplied, "a write was read before any attempt that was not refused", write, read)
	}
	if v.firstRead == nil || read.Return < v.firstRead.Return {
		v.firstRead = read
	}
	if v.lastRead == nil || read.Call > v.lastRead.Call {
		v.lastRead = read
	}
	return nil
}

func (v *version) value() int64 {
	if v.write == nil {
		return Absent
	}
	return v.write.ID
}

// applied reports whether the value is known to have been in the key. An
// ambiguous write that nobody read may as well never have happened.
func (v *version) applied() bool {
	return v.write == nil || v.firstRead != nil || v.write.Outcome == Answered && !v.write.missed()
}

// moment is a time, and the op that shows something about it.
type moment struct {
	at time.Duration
	op *Op
}

// writtenBy returns the time by which an applied value was surely in the key.
func (v *version) writtenBy() moment {
	switch write, read := v.write, v.firstRead; {
	case write == nil:
		return moment{at: math.MinInt64}
	case read != nil && (write.Outcome != Answered || read.Return < write.Return):
		return moment{read.Return, read}
	default:
		return moment{write.Return, write}
	}
}

// keptUntil returns the time before which the value cannot have been replaced.
func (v *version) keptUntil() moment {
	switch write, read := v.write, v.lastRead; {
	case read != nil && (write == nil || read.Call > write.Call):
		return moment{read.Call, read}
	case write == nil:
		return moment{at: math.MinInt64}
	default:
		return moment{write.Call, write}
	}
}
