package kv

import "time"

// Expiry is the time until which a write may be logged. A session shares it with the node's loop, which may be too
// late to answer, so that the session knows when it can say UNKNOWN by itself. Times are on the session's clock.
type Expiry struct {
	lock                   Lock
	arrived, latest, until time.Duration
}

// GuardWith must be called before the Expiry reaches another goroutine. Only the first call counts.
func (e *Expiry) GuardWith(lock Lock) {
	if e != nil && e.lock == nil {
		e.lock = lock
	}
}

func (e *Expiry) hold() Lock {
	if e.lock == nil {
		return noLock{}
	}
	e.lock.Lock()
	return e.lock
}

// Allow is for the session, as it submits a request that arrived at some time. No attempt may expire after latest.
func (e *Expiry) Allow(arrived, latest time.Duration) {
	defer e.hold().Unlock()
	e.arrived, e.latest = arrived, latest
}

// Grant is for the loop, before each attempt. It returns the request's age at which that must expire, which is at most the one wanted.
func (e *Expiry) Grant(wanted time.Duration) (age time.Duration) {
	if e == nil {
		return wanted
	}
	defer e.hold().Unlock()
	age = min(wanted, e.latest-e.arrived)
	e.until = max(e.until, e.arrived+age)
	return age
}

// Close returns when the last attempt expires, or zero if there was none. No later attempt outlasts that.
func (e *Expiry) Close() (until time.Duration) {
	defer e.hold().Unlock()
	e.latest = e.until
	return e.until
}
