package check

import (
	"context"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// Verdict is the judgement on a history.
type Verdict string

// The verdicts.
const (
	OK        Verdict = "ok"
	Wrong     Verdict = "wrong"
	Undecided Verdict = "undecided"
)

// The kinds of violation.
const (
	StaleRead       = "stale read"
	LostWrite       = "lost write"
	AppliedTwice    = "applied twice"
	TwoTrips        = "driver on two trips"
	FalseMatch      = "assignment ignored a mismatch"
	FalseMiss       = "assignment missed without cause"
	RefusedApplied  = "refused but applied"
	GarbageRead     = "garbage read"
	NotLinearizable = "not linearizable"
)

const (
	// passBytes is about how much of a history each worker loads at a time.
	passBytes   = 32 << 20
	maxWorkers  = 8
	maxExamples = 5
)

// Violation is a wrong answer, with the ops that show it.
type Violation struct {
	Kind string   `json:"kind"`
	Why  string   `json:"why"`
	Ops  []string `json:"ops"`
}

func violation(kind, why string, ops ...*Op) *Violation {
	v := &Violation{Kind: kind, Why: why}
	for _, op := range slices.Compact(ops) {
		if op != nil {
			v.Ops = append(v.Ops, op.String())
		}
	}
	return v
}

// Result is a verdict and its grounds.
type Result struct {
	Verdict  Verdict `json:"verdict"`
	Ops      int     `json:"ops"`
	Keys     int     `json:"keys"`
	TimedOut bool    `json:"timed_out"`
	// Unread counts the written keys that have no final read.
	Unread int `json:"keys_without_final_read"`
	// Wrong counts keys, by the first violation found in each.
	Wrong    map[string]int `json:"wrong_keys"`
	Examples []*Violation   `json:"examples,omitempty"`
}

// History judges the histories in dirs as one, for as long as ctx allows.
func History(ctx context.Context, clocks Clocks, dirs ...string) (Result, error) {
	offsets, err := clocks.offsets(dirs)
	if err != nil {
		return Result{Verdict: Undecided}, err
	}
	c := &checker{dirs: dirs, offsets: offsets, clockError: clocks.Error, result: Result{Verdict: OK, Wrong: map[string]int{}}}
	var work errgroup.Group
	work.SetLimit(min(runtime.GOMAXPROCS(0), maxWorkers))
	for part := range parts {
		work.Go(func() error { return c.checkPart(ctx, part) })
	}
	err = work.Wait()
	r := c.result
	r.TimedOut = ctx.Err() != nil
	switch {
	case len(r.Wrong) > 0:
		r.Verdict = Wrong
	case err != nil || r.TimedOut || r.Unread > 0 || r.Ops == 0:
		r.Verdict = Undecided
	}
	return r, err
}

type checker struct {
	dirs       []string
	offsets    []time.Duration // by directory
	clockError time.Duration

	mu     sync.Mutex
	result Result
}

// checkPart reads a large part several times, for a share of its keys each time.
func (c *checker) checkPart(ctx context.Context, part int) error {
	var size uint64
	for _, dir := range c.dirs {
		info, err := os.Stat(partFile(dir, part))
		if err != nil {
			return err
		}
		size += uint64(info.Size())
	}
	passes := size/passBytes + 1
	for pass := uint64(0); pass < passes && ctx.Err() == nil; pass++ {
		byKey, err := c.load(part, func(k Key) bool { return k.spread()/parts%passes == pass })
		if err != nil {
			return err
		}
		for _, ops := range byKey {
			c.note(ops, checkKey(ctx, ops))
		}
	}
	return nil
}

func (c *checker) load(part int, wanted func(Key) bool) (map[Key][]*Op, error) {
	byKey := map[Key][]*Op{}
	for i, dir := range c.dirs {
		err := readPart(partFile(dir, part), func(op Op) {
			if wanted(op.Key) {
				op.Call, op.Return = op.Call-c.offsets[i]-c.clockError, op.Return-c.offsets[i]+c.clockError
				byKey[op.Key] = append(byKey[op.Key], new(op))
			}
		})
		if err != nil {
			return nil, err
		}
	}
	return byKey, nil
}

// checkKey may miss a violation once ctx has ended.
func checkKey(ctx context.Context, ops []*Op) *Violation {
	if ops[0].Key.Space == Counter {
		return checkCounter(ops)
	}
	versions, v := gatherVersions(ops)
	if v != nil {
		return v
	}
	var order []*version
	if ops[0].Key.Space == Pair {
		order, v = orderAssignments(versions)
	} else {
		order, v = orderPuts(versions)
	}
	if v != nil {
		return v
	}
	return search(ctx, order)
}

func (c *checker) note(ops []*Op, v *Violation) {
	written := slices.ContainsFunc(ops, func(op *Op) bool { return op.Write })
	readBack := func(second bool) bool {
		return slices.ContainsFunc(ops, func(op *Op) bool { return op.Final && op.Second == second })
	}
	unread := written && (!readBack(false) || ops[0].Key.Space.TwoNames() && !readBack(true))

	c.mu.Lock()
	defer c.mu.Unlock()
	r := &c.result
	r.Keys++
	r.Ops += len(ops)
	if unread {
		r.Unread++
	}
	if v != nil {
		if r.Wrong[v.Kind]++; len(r.Examples) < maxExamples {
			r.Examples = append(r.Examples, v)
		}
	}
}

// staleOrLost names the violation of an op that met an outdated value.
func staleOrLost(op *Op) string {
	if op.Final || op.Write {
		return LostWrite
	}
	return StaleRead
}
