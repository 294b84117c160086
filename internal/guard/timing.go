package guard

import "time"

// DriftPercent is how much of each promise the leader gives up, to allow for a
// follower's clock running faster than its own.
const DriftPercent = 3

// Timing holds every interval that the guard uses. The figures in the comments
// are for the default election timeout.
type Timing struct {
	Timeout time.Duration // 300 ms: the one-way delay that must be tolerated
	Beat    time.Duration // 30 ms between beats
	Promise time.Duration // 400 ms: the shortest promise, and the silence that ends contact
	Cap     time.Duration // 1 s: the longest promise
	Echo    time.Duration // 720 ms: the oldest that the newest answer to a beat may be
	Slow    time.Duration // 800 ms: a round trip beyond any that must be tolerated
}

// TimingFor derives all intervals from the cluster's election timeout. A
// promise outlasts the timeout by three beats, so that a link whose delay jumps
// by the whole timeout loses no support.
func TimingFor(electionTimeout time.Duration) Timing {
	return Timing{
		Timeout: electionTimeout,
		Beat:    electionTimeout / 10,
		Promise: electionTimeout * 4 / 3,
		Cap:     electionTimeout * 10 / 3,
		Echo:    electionTimeout * 12 / 5,
		Slow:    electionTimeout * 8 / 3,
	}
}

// promiseFor is the promise to ask of a peer. A lease counts from when the
// request was sent, so a promise must outlast the round trip to be of any use.
func (t Timing) promiseFor(roundTrip time.Duration) time.Duration {
	return min(max(t.Promise, roundTrip*5/4+t.Timeout/2), t.Cap)
}

// never is a time before any node's birth.
const never = time.Duration(-1 << 60)
