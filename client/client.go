package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/redis/go-redis/v9"
)

// ErrUnknown marks a failed Write or PUBLISH that may or may not have been applied. Give
// a Write to Settle to find out. After any other failure the write was not applied.
//
// redis.Nil is no failure. It is how go-redis gives the reply nil, so the command has run.
var ErrUnknown = errors.New("the write may or may not have been applied")

// Options configures a Client. Only Addrs is required.
type Options struct {
	// Addrs names one or more nodes in the application's own zone. The zone's
	// other nodes are learnt from them.
	Addrs []string
	// Username may be empty, for the default user.
	Username  string
	Password  string
	TLSConfig *tls.Config
	// Timeout bounds one Read or Write with all its retries. The default is 10 s.
	// The time for which a blocking command waits counts neither here nor in AttemptTimeout.
	Timeout time.Duration
	// AttemptTimeout is how long a silent node is waited for. The default is a
	// little over the 3 s in which a live node always answers. A shorter one is
	// safe: it leaves a frozen node sooner, at the price of more retries.
	AttemptTimeout time.Duration
	// PoolSize is the most connections to each node, beside one for each blocking command that waits. The default is go-redis's.
	PoolSize int
}

// Client is safe for concurrent use. Share one in a process, so that its
// callers share one retry budget.
type Client struct {
	timeout        time.Duration
	dollarMargin   time.Duration
	router         *router
	budget, hedges *budget

	readLatency, writeLatency latency
}

// New returns a Client. It does not wait for a connection.
func New(o Options) (*Client, error) {
	if len(o.Addrs) == 0 {
		return nil, errors.New("holdfast: Options.Addrs is empty; name a node in this zone")
	}
	o.AttemptTimeout = cmp.Or(o.AttemptTimeout, 3500*time.Millisecond)
	return &Client{
		timeout: cmp.Or(o.Timeout, 10*time.Second), dollarMargin: dollarMargin,
		router: newRouter(o), budget: newBudget(time.Now()), hedges: newBudget(time.Now()),
	}, nil
}

// Close closes every connection.
func (c *Client) Close() error { return c.router.close() }

// Read runs a command that changes no key, such as GET, MGET, XREAD or PUBLISH.
func (c *Client) Read(ctx context.Context, command, key string, args ...any) *redis.Cmd {
	return c.do(ctx, append([]any{command, key}, args...), false)
}

// Write runs a command, such as SET, INCR or MCAS, at most once.
//
// If the command's reply is nil, the error is redis.Nil. That means what nil means for the
// command: SET NX did not set its key, but GETSET did, and found no old value.
func (c *Client) Write(ctx context.Context, command, key string, args ...any) *redis.Cmd {
	return c.do(ctx, append([]any{command, key}, args...), true)
}

func (c *Client) do(ctx context.Context, words []any, write bool) (cmd *redis.Cmd) {
	var inDoubt bool
	began := time.Now()
	timeout := findTimeout(words)
	if parts, each := timeout.split(words); parts == 0 {
		cmd, inDoubt = c.run(ctx, newRequest(words, write))
	} else if timeout.readsFromLastID(words) {
		return c.blockFromLastIDs(ctx, words, timeout.firstKey, parts, each)
	} else {
		cmd, inDoubt = c.block(ctx, words, write, parts, each)
	}
	if inDoubt && !answered(cmd.Err()) && (write || publishes(words)) {
		ctx, cancel := context.WithDeadline(ctx, began.Add(c.timeout))
		defer cancel()
		return c.settleInTime(ctx, cmd)
	}
	return cmd
}

// run sends a command until an attempt is final or time runs out. inDoubt says
// that some attempt may have taken effect without our hearing of it.
func (c *Client) run(ctx context.Context, r request) (cmd *redis.Cmd, inDoubt bool) {
	ctx, cancel := context.WithTimeout(ctx, c.timeout+r.blocks)
	defer cancel()
	var refusing []*node // these could not reach the group, which may be no fault of theirs
	for attempt := 0; ; attempt++ {
		node, hadTime := c.router.pick(r.slot, refusing...), ctx.Err() == nil
		outcome := c.attempt(ctx, node, r)
		cmd, inDoubt = outcome.cmd, inDoubt || outcome.inDoubt
		switch {
		case !outcome.retry:
			c.budget.earn()
			for _, other := range refusing {
				if answered(cmd.Err()) && other != outcome.node {
					c.router.avoid(other)
				}
			}
			return cmd, inDoubt
		case outcome.noMajority && !slices.Contains(refusing, node):
			refusing = append(refusing, node)
		case outcome.elsewhere && hadTime: // a node that used up the caller's time is avoided too, for the sake of the next caller
			if others := c.router.avoid(node); !others && outcome.once {
				return cmd, inDoubt
			}
		}
		if inDoubt && publishes(r.args) { // a message has no ID, so a second copy would be delivered too
			return cmd, inDoubt
		}
		if err := c.budget.wait(ctx, attempt); err != nil {
			cmd.SetErr(fmt.Errorf("holdfast: %w; attempt %d ended with: %w", err, attempt+1, cmd.Err()))
			return cmd, inDoubt
		}
	}
}
