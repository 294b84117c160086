package loan

import (
	"bytes"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/resp"
)

const (
	// A request waits for maxWait at most. A write is refused timeToRefuse before it expires, so that its client is told no UNKNOWN.
	maxWait, timeToRefuse = 2 * time.Second, 200 * time.Millisecond
	// So many requests may wait in a group, with so many bytes. One loan that is stuck leaves room for the others.
	maxWaiting, maxWaitingBytes, maxWaitingForOne = 8192, 32 << 20, 2048
)

var (
	replyLent       = resp.AppendError(nil, "TRYAGAIN a key is lent to a command that spans slots, which has yet to finish; back off and retry")
	replySilentHome = resp.AppendError(nil, "TRYAGAIN no answer from the group of the first key; back off and retry")
)

// Request is one attempt that has been taken by the leader, and has changed nothing.
type Request struct {
	Route entry.Route
	kv.Request
	// Logged is set unless it is a read that needs no entry.
	Logged  bool
	Listing kv.Listing
}

// queue is the requests that wait in one term.
type queue struct {
	waiting     []*waiter // oldest first, with some that are done
	bytes       int
	resumed     map[entry.Route]*waiter // which keep their places until they are answered
	mayHaveTurn bool
}

type waiter struct {
	Request
	age           kv.ID
	refuseAt      time.Duration
	awaited       []*record
	isLend        bool
	resumed, done bool
}

// Wait takes a request that has met a deal's loan, or that waits for all the present loans if the deal is zero.
func (k *Keeper) Wait(req Request, deal kv.ID) {
	w := k.resumed[req.Route.AsLogged()]
	delete(k.resumed, req.Route.AsLogged())
	awaited := k.loansOf(kv.LoanID{Slot: req.Slot, Deal: deal})
	if w == nil && len(awaited) == 1 && awaited[0].waiters >= maxWaitingForOne {
		k.group.Refuse(req.Route, nil)
		return
	}
	if w == nil && slices.ContainsFunc(awaited, k.isStuck) {
		k.group.Refuse(req.Route, replyLent)
		return
	}
	if w == nil {
		if w = k.enqueue(req); w == nil {
			return
		}
	}
	w.Logged, w.Listing, w.awaited, w.resumed, k.mayHaveTurn = req.Logged, req.Listing, awaited, false, true
	for _, r := range awaited {
		if r.waiters++; isOlder(w.age, r.Age) && w.holdsLendsBack() {
			k.settle(r)
		}
	}
}

// isStuck reports whether a loan is not worth waiting for. Its requests would gather at their origins, and hold up those for other keys.
func (k *Keeper) isStuck(r *record) bool {
	beyondWait := k.group.Now() - r.since - maxWait
	return beyondWait > 0 && beyondWait > k.group.Patience(r.Deal.Node())
}

func (k *Keeper) loansOf(id kv.LoanID) (loans []*record) {
	if id.Deal == (kv.ID{}) {
		return slices.DeleteFunc(slices.Clone(k.open), func(r *record) bool { return r.IsOutcome() })
	} else if r := k.byID[id]; r != nil {
		return []*record{r}
	}
	return nil
}

func isOlder(a, b kv.ID) bool { return bytes.Compare(a[:], b[:]) < 0 }

// enqueue refuses a request that there is no room for, and then returns nil.
func (k *Keeper) enqueue(req Request) *waiter {
	if len(k.waiting) >= maxWaiting || k.bytes+len(req.Body) > maxWaitingBytes {
		k.group.Refuse(req.Route, nil)
		return nil
	}
	req.Body, req.Keys, req.After = bytes.Clone(req.Body), slices.Clone(req.Keys), bytes.Clone(req.After)
	w := &waiter{Request: req, refuseAt: k.group.Now() + maxWait}
	if until := req.Route.Expiry.Until; until != 0 {
		w.refuseAt = min(w.refuseAt, until-timeToRefuse)
	}
	var isStep bool
	if w.age, isStep = req.AgeOfDeal(); !isStep {
		w.age = k.group.NewID(req.Slot)
	}
	_, w.isLend = req.AsksLoan()
	place, _ := slices.BinarySearchFunc(k.waiting, w.age, func(other *waiter, age kv.ID) int { return bytes.Compare(other.age[:], age[:]) })
	k.waiting, k.bytes = slices.Insert(k.waiting, place, w), k.bytes+len(req.Body)
	return w
}

// Takes is for each write that is about to be proposed for the first time. It reports whether that is a Lend which
// must not be yet, and which the Keeper has therefore kept or refused.
func (k *Keeper) Takes(route entry.Route, write *kv.Request) bool {
	if len(k.waiting)+len(k.silent) == 0 {
		return false
	}
	switch asked, isLend := write.AsksLoan(); {
	case !isLend:
		return false
	case slices.Contains(k.silent, k.group.GroupOf(asked.Home)):
		k.group.Refuse(route, replySilentHome)
	case k.wouldPass(write, asked.Age):
		k.enqueue(Request{Route: route, Request: *write, Logged: true})
	default:
		return false
	}
	return true
}

// wouldPass reports whether an older request waits for any of a Lend's keys.
func (k *Keeper) wouldPass(lend *kv.Request, age kv.ID) bool {
	for _, w := range k.waiting {
		if !isOlder(w.age, age) {
			break
		} else if !w.done && w.holdsLendsBack() && w.mayNeedKeysOf(lend) {
			return true
		}
	}
	return false
}

// holdsLendsBack is false for a read of the whole group, which waits only for the loans that came before it.
func (w *waiter) holdsLendsBack() bool { return w.Write || w.Scope != kv.WholeGroup }

func (w *waiter) mayNeedKeysOf(lend *kv.Request) bool {
	if w.Scope != kv.NamedKeys {
		return w.Scope == kv.WholeGroup || w.Slot == lend.Slot
	}
	return w.Slot == lend.Slot && slices.ContainsFunc(w.Keys, func(key uint32) bool { return slices.Contains(lend.Keys, key) })
}

// Answered must be told of every attempt that the leader ends.
func (k *Keeper) Answered(route entry.Route) {
	if len(k.resumed) == 0 {
		return
	}
	if w := k.resumed[route.AsLogged()]; w != nil {
		k.remove(w)
	}
}

func (k *Keeper) remove(w *waiter) {
	delete(k.resumed, w.Route.AsLogged())
	for _, r := range w.awaited {
		r.waiters--
	}
	w.done, k.bytes, k.mayHaveTurn = true, k.bytes-len(w.Body), true
}

// Release resumes the requests whose turn has come. It is called in each turn, before the leader proposes.
func (k *Keeper) Release() {
	for k.mayHaveTurn {
		k.mayHaveTurn = false
		k.waiting = slices.DeleteFunc(k.waiting, func(w *waiter) bool { return w.done })
		for _, w := range k.waiting {
			for len(w.awaited) > 0 && w.awaited[0].ended {
				w.awaited = w.awaited[1:]
			}
			if w.done || w.resumed || len(w.awaited) > 0 || w.isLend && k.wouldPass(&w.Request.Request, w.age) {
				continue
			}
			if k.resumed == nil {
				k.resumed = map[entry.Route]*waiter{}
			}
			w.resumed, k.resumed[w.Route.AsLogged()] = true, w
			k.group.Resume(w.Request)
		}
	}
}

// isParked is false while the request may be in the log. It can then only be forgotten, and not refused.
func (w *waiter) isParked() bool { return !w.resumed }

func (k *Keeper) refuseLate() {
	for _, w := range k.waiting {
		if !w.done && k.group.Now() >= w.refuseAt {
			if k.remove(w); w.isParked() {
				k.group.Refuse(w.Route, replyLent)
			}
		}
	}
}

// EndTerm empties the queue, and returns the attempts that will now never run.
func (k *Keeper) EndTerm() (routes []entry.Route) {
	for _, w := range k.waiting {
		if w.done {
			continue
		}
		if w.isParked() {
			routes = append(routes, w.Route)
		}
		k.remove(w)
	}
	k.queue = queue{}
	return routes
}
