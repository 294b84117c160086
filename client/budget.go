package client

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	firstBackoff = 10 * time.Millisecond
	maxBackoff   = 500 * time.Millisecond

	// A client may retry burstRetries times at once. After that it adds at most
	// retriesPerAnswer to its answered load, plus a trickle with which it
	// notices that an outage has ended.
	burstRetries     = 100
	retriesPerAnswer = 0.2
	retriesPerSecond = 10
)

// budget is a token bucket that all of a Client's retries draw from. Its hedges draw from another.
type budget struct {
	mu       sync.Mutex
	tokens   float64
	refilled time.Time
}

func newBudget(now time.Time) *budget { return &budget{tokens: burstRetries, refilled: now} }

// wait returns when the given attempt may be followed by another. An empty
// budget prolongs the wait and does not fail the request, because giving up
// would leave a write's outcome unknown.
func (b *budget) wait(ctx context.Context, attempt int) error {
	for ; ; attempt++ {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(rand.N(min(firstBackoff<<min(attempt, 16), maxBackoff))):
		}
		if b.take(time.Now()) {
			return nil
		}
	}
}

func (b *budget) take(now time.Time) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if elapsed := now.Sub(b.refilled); elapsed > 0 {
		b.tokens, b.refilled = min(burstRetries, b.tokens+elapsed.Seconds()*retriesPerSecond), now
	}
	if b.tokens < 1 {
		return false
	}
	b.tokens--
	return true
}

func (b *budget) earn() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.tokens = min(burstRetries, b.tokens+retriesPerAnswer)
}
