// Package check decides whether a history keeps the store's promises.
package check

import (
	"cmp"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/tarrow/holdfast/bench/referee/internal/history"
)

// The verdicts.
const (
	OK        = "ok"
	Wrong     = "wrong"
	Undecided = "undecided" // the checker ran out of time, or a final read failed
)

// The kinds of violation.
const (
	NotLinearizable = "not-linearizable"
	StaleRead       = "stale-read"
	LostWrite       = "lost-write"
	Garbage         = "garbage-read"
	RefusedApplied  = "refused-but-applied"
	AppliedTwice    = "applied-twice"
	TornAssign      = "torn-assign"
)

// Violation is one wrong answer, with the ops that show it.
type Violation struct {
	Kind string   `json:"kind"`
	Why  string   `json:"why"`
	Ops  []string `json:"ops"`
}

func violation(kind, why string, ops ...*history.Op) *Violation {
	v := &Violation{Kind: kind, Why: why}
	for _, op := range ops {
		if op != nil {
			v.Ops = append(v.Ops, op.String())
		}
	}
	v.Ops = slices.Compact(v.Ops)
	return v
}

// Result is the verdict on a history.
type Result struct {
	Verdict       string         `json:"verdict"`
	Keys          int            `json:"keys"`
	UndecidedKeys int            `json:"undecided_keys"`
	UnreadKeys    int            `json:"keys_without_final_read"`
	WrongKeys     map[string]int `json:"wrong_keys"` // by the first violation found in each
	Examples      []*Violation   `json:"examples,omitempty"`
	Seconds       float64        `json:"seconds"`
}

// History checks every key by itself, within timeout for them all.
func History(ops []*history.Op, timeout time.Duration) Result {
	begin := time.Now()
	byKey, unread := map[history.Key][]*history.Op{}, map[history.Key]bool{}
	for _, op := range ops {
		if op.Kind != history.Get || op.Outcome == history.OK {
			byKey[op.Key] = append(byKey[op.Key], op)
		} else if op.Final {
			unread[op.Key] = true
		}
	}
	var keys [][]*history.Op
	for _, ops := range byKey {
		keys = append(keys, ops)
	}
	// Quiet keys first, so that a hard one cannot use up their time.
	slices.SortFunc(keys, func(a, b []*history.Op) int { return cmp.Compare(len(a), len(b)) })

	res := Result{Verdict: OK, Keys: len(keys), UnreadKeys: len(unread), WrongKeys: map[string]int{}}
	work := make(chan []*history.Op, 1024)
	var mu sync.Mutex
	var wg sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0), 8) {
		wg.Go(func() {
			for ops := range work {
				v, decided := checkKey(ops, begin.Add(timeout))
				mu.Lock()
				res.add(v, decided)
				mu.Unlock()
			}
		})
	}
	for _, ops := range keys {
		work <- ops
	}
	close(work)
	wg.Wait()

	if len(res.WrongKeys) > 0 {
		res.Verdict = Wrong
	} else if res.UndecidedKeys+res.UnreadKeys > 0 {
		res.Verdict = Undecided
	}
	res.Seconds = time.Since(begin).Round(time.Millisecond).Seconds()
	return res
}

func checkKey(ops []*history.Op, deadline time.Time) (v *Violation, decided bool) {
	if ops[0].Key.Space == history.Counter {
		return checkCounter(ops), true
	}
	return checkRegister(ops, deadline)
}

func (r *Result) add(v *Violation, decided bool) {
	if !decided {
		r.UndecidedKeys++
	}
	if v != nil {
		if r.WrongKeys[v.Kind]++; r.WrongKeys[v.Kind] <= 3 {
			r.Examples = append(r.Examples, v)
		}
	}
}
