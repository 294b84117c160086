package client

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"
)

const (
	// A request is hedged after twice the time in which nineteen of twenty are answered.
	firstLatency, leastHedgeWait = 10 * time.Millisecond, 5 * time.Millisecond
	// maxHedgedBytes leaves out requests that are slow because they are large.
	maxHedgedBytes = 64 << 10
)

// latency follows the 95th percentile of the times that it is given. It steps up nineteen times as far as it steps down.
type latency struct{ beyondFirst atomic.Int64 }

func (l *latency) estimate() time.Duration { return firstLatency + time.Duration(l.beyondFirst.Load()) }

// note may lose a sample that comes at the same moment as another.
func (l *latency) note(took time.Duration) {
	estimate := l.estimate()
	step := estimate / 400
	if took > estimate {
		step *= -19
	}
	l.beyondFirst.Store(int64(estimate - step - firstLatency))
}

func (l *latency) hedgeWait() time.Duration { return max(leastHedgeWait, 2*l.estimate()) }

// result is how an attempt ended.
type result struct {
	node *node
	cmd  *redis.Cmd
	outcome
}

// settles reports whether the other attempt need not be waited for. An error may leave a write's ID unused, and so does not settle it.
func (r result) settles(write bool) bool { return answered(r.cmd.Err()) || !write && !r.retry }

// attempt sends a request to a node, and to a second if the first is late. Both have the same ID, so at most one takes effect.
func (c *Client) attempt(ctx context.Context, first *node, r request) result {
	try := func(n *node) result {
		cmd, outcome := n.try(ctx, slices.Clone(r.args), r.blocks)
		return result{n, cmd, outcome}
	}
	if !r.hedging || c.router.knowsOneNode() {
		return try(first)
	}
	usual, began, results := &c.readLatency, time.Now(), make(chan result, 2)
	if r.write {
		usual = &c.writeLatency
	}
	defer func() { usual.note(time.Since(began)) }()
	go func() { results <- try(first) }()

	wait, inDoubt := usual.hedgeWait(), false
	var earlier result
	for {
		second, replies := (*node)(nil), uint64(0)
		for second == nil {
			select {
			case only := <-results:
				only.inDoubt = only.inDoubt || inDoubt
				return only
			case <-time.After(wait):
				second, replies = c.hedgeTarget(first), first.replies.Load()
			}
		}
		hedged := time.Now()
		go func() { results <- try(second) }()

		if earlier = <-results; earlier.settles(r.write) {
			// The cluster is quick, and the first node has answered nobody meanwhile.
			if earlier.node == second && time.Since(hedged) < 4*wait && first.replies.Load() == replies {
				c.router.avoid(first)
			}
			return earlier
		}
		if inDoubt = inDoubt || earlier.inDoubt; earlier.node != second || !earlier.elsewhere || ctx.Err() != nil {
			break
		}
		c.router.avoid(second) // it was no hedge at all, so try another
	}
	later := <-results
	inDoubt = inDoubt || later.inDoubt
	if !later.settles(r.write) && earlier.node == first {
		later = earlier
	}
	later.inDoubt = inDoubt
	return later
}

// hedgeTarget returns nil if there is no other node, or no budget. Requests
// that are stuck at a node which has since been given up need none.
func (c *Client) hedgeTarget(first *node) *node {
	if other := c.router.pickOther(first); other != nil && (first.pingAt.Load() != nil || c.hedges.take(time.Now())) {
		return other
	}
	return nil
}
