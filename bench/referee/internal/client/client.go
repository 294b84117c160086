// Package client plays the dispatch clients, with one policy for every system.
package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tarrow/holdfast/bench/referee/internal/clock"
	"github.com/tarrow/holdfast/bench/referee/internal/fabric"
	"github.com/tarrow/holdfast/bench/referee/internal/history"
	"github.com/tarrow/holdfast/bench/referee/internal/resp"
	"github.com/tarrow/holdfast/bench/referee/internal/system"
	"github.com/tarrow/holdfast/bench/referee/internal/workload"
)

// The client policy.
const (
	attemptTimeout = 500 * time.Millisecond
	deadline       = 5 * time.Second
	shunFor        = time.Second
	grace          = time.Second           // for a connection to open, or to recover, after its attempt
	firstBackoff   = 10 * time.Millisecond // doubles four times; the wait is uniform below it
	maxConnections = 16000                 // shared evenly among the pools
	warmPerPool    = 16
)

// Clients is all the logical clients of a run.
type Clients struct {
	w      *workload.Workload
	sys    system.System
	nodes  []*system.Node
	values values
	group  []int                   // by city
	routes [][]atomic.Int64        // by the client's home node, then group
	pools  [workload.Zones][]*pool // by zone, then node
	clock  clock.Clock

	mu     sync.Mutex
	ops    []*history.Op
	errors map[string]int
	known  map[history.Key]sighting // the freshest value seen of each pair
}

type sighting struct {
	value int64
	at    time.Duration
}

// Connect learns the routes and warms the connection pools.
func Connect(ctx context.Context, w *workload.Workload, sys system.System, nodes []*system.Node, net *fabric.Fabric) (*Clients, error) {
	c := &Clients{
		w: w, sys: sys, nodes: nodes, values: newValues(w.ValueBytes[0], w.ValueBytes[1]),
		routes: make([][]atomic.Int64, len(nodes)), errors: map[string]int{}, known: map[history.Key]sighting{},
	}
	for city := range int32(w.Cities) {
		c.group = append(c.group, resp.Group(resp.Slot(history.Key{City: city}.Name(false)), w.Groups))
	}
	perPool := maxConnections / workload.Zones / len(nodes)
	if sys.Multiplexed() {
		perPool = 1 << 24
	}
	for zone := range c.pools {
		for _, n := range nodes {
			c.pools[zone] = append(c.pools[zone], &pool{
				connect: func(ctx context.Context) (system.Conn, error) { return sys.Connect(ctx, net.Clients(zone), n) },
				slots:   make(chan struct{}, perPool),
				groups:  make([]health, w.Groups),
			})
		}
	}
	ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
	defer cancel()
	errs := make([]error, len(nodes))
	var wg sync.WaitGroup
	for i, n := range nodes {
		wg.Go(func() { errs[i] = c.warm(ctx, n) })
	}
	wg.Wait()
	if err := errors.Join(errs...); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

func (c *Clients) warm(ctx context.Context, n *system.Node) error {
	routes, err := c.sys.Routes(ctx, n)
	if err != nil {
		return err
	}
	c.routes[n.Index] = make([]atomic.Int64, len(routes))
	c.setRoutes(n, routes)
	for _, pools := range c.pools {
		for range warmPerPool {
			conn, err := pools[n.Index].connect(ctx)
			if err != nil {
				return fmt.Errorf("connect to %s: %w", n.Name, err)
			}
			pools[n.Index].put(conn)
		}
	}
	return nil
}

func (c *Clients) setRoutes(n *system.Node, routes []int) {
	for g, node := range routes {
		c.routes[n.Index][g].Store(int64(node))
	}
}

// Close drops the idle connections.
func (c *Clients) Close() {
	for _, p := range slices.Concat(c.pools[:]...) {
		p.background.Wait()
		p.flush()
	}
}

// History returns every op, and how often attempts met each error. Call it when
// nothing is in flight.
func (c *Clients) History() ([]*history.Op, map[string]int) { return c.ops, c.errors }

// record enters op in the history and builds its request.
func (c *Clients) record(op *history.Op) *system.Request {
	c.mu.Lock()
	c.ops = append(c.ops, op)
	op.ID, op.Group = int64(len(c.ops)), c.group[op.Key.City]
	if op.Kind == history.Assign {
		op.Expect = c.known[op.Key].value
	}
	c.mu.Unlock()

	r := &system.Request{Kind: op.Kind, Keys: [2]string{op.Key.Name(op.Trip)}, Counter: op.Key.Space == history.Counter}
	if op.Kind != history.Get {
		r.ID = uuidV7()
	}
	if op.Kind == history.Put || op.Kind == history.Assign {
		r.Value = c.values.encode(op.Key.Space, op.ID)
	}
	if op.Kind == history.Assign {
		expect := c.values.encode(history.Pair, op.Expect)
		r.Keys, r.Expect = [2]string{op.Key.Name(false), op.Key.Name(true)}, [2]string{expect, expect}
		if op.Decoy {
			r.Expect[slices.Index(r.Keys[:], op.Key.Name(op.Trip))] = "never written"
		}
	}
	return r
}

// succeed records a reply, and learns from it what the next assign should expect.
func (c *Clients) succeed(op *history.Op, reply system.Reply) {
	op.Outcome, op.Result = history.OK, reply.N
	seen := sighting{op.ID, op.Return}
	if op.Kind == history.Get && op.Key.Space != history.Counter {
		op.Result = c.values.decode(op.Key.Space, reply.Value)
		seen = sighting{op.Result, op.Call}
	}
	if op.Key.Space == history.Pair && op.Result > 0 {
		c.mu.Lock()
		defer c.mu.Unlock()
		if seen.at >= c.known[op.Key].at {
			c.known[op.Key] = seen
		}
	}
}

// do makes attempts at op until one succeeds or the policy gives up.
func (c *Clients) do(ctx context.Context, op *history.Op) {
	op.Start = c.clock.Now()
	r, order := c.record(op), c.endpoints(op)
	giveUp := op.Due + deadline
	var redirect *system.Node
	for next := 0; ; {
		began := c.clock.Now()
		var p *pool
		if redirect != nil {
			p = c.pools[op.Zone][redirect.Index]
		} else {
			p, next = c.pick(op, order, next, began)
		}
		if op.Outcome == history.Refused {
			op.Call = began // refused attempts must have had no effect, so they widen nothing
		}
		attemptCtx, cancel := context.WithDeadline(ctx, c.clock.At(min(began+attemptTimeout, giveUp)))
		reply := p.attempt(attemptCtx, r)
		cancel()
		op.Return = c.clock.Now()
		op.Attempts++

		if reply.Outcome == history.OK {
			p.node.succeed(began)
			p.groups[op.Group].succeed(began)
			c.succeed(op, reply)
			return
		}
		c.blame(p, op, reply, began)
		if reply.Outcome == history.Unknown && op.Kind != history.Get {
			op.Outcome = history.Unknown
		}
		if reply.Fatal || op.Outcome == history.Unknown && !c.sys.Once() {
			return
		}
		wait := rand.N(firstBackoff << min(op.Attempts-1, 4))
		if redirect == nil && reply.Redirect != nil {
			redirect, wait = reply.Redirect, 0
			if reply.Err == "MOVED" { // as a cluster client mends its slot map
				c.route(op).Store(int64(redirect.Index))
			}
		} else {
			redirect = nil
		}
		if !clock.Sleep(ctx, min(wait, giveUp-op.Return)) || c.clock.Now() >= giveUp {
			return
		}
	}
}

func (c *Clients) blame(p *pool, op *history.Op, reply system.Reply, began time.Duration) {
	c.mu.Lock()
	c.errors[reply.Err]++
	c.mu.Unlock()
	switch {
	case reply.Err == ErrPoolFull:
	case reply.Err == system.Timeout && op.Return-began < attemptTimeout/2:
		// The overall deadline cut the attempt short, which is not the node's doing.
	case reply.Broken:
		p.node.fail(op.Return)
	default:
		p.node.succeed(began)
		if !reply.Fatal && reply.Redirect == nil {
			p.groups[op.Group].fail(op.Return)
		}
	}
}

// route is the entry for op's group in the map of its client's home node.
func (c *Clients) route(op *history.Op) *atomic.Int64 {
	inZone := (len(c.nodes) - op.Zone + workload.Zones - 1) / workload.Zones
	return &c.routes[op.Zone+op.Client/workload.Zones%inZone*workload.Zones][op.Group]
}

// endpoints is the order in which op tries the nodes: the one its home node
// names, then the rest of its zone, then the other zones.
func (c *Clients) endpoints(op *history.Op) []int {
	n, turn := len(c.nodes), op.Client/workload.Zones
	first := int(c.route(op).Load())
	order := append(make([]int, 0, n), first)
	for _, local := range []bool{true, false} {
		for i := range n {
			if node := (turn + i) % n; node != first && (node%workload.Zones == op.Zone) == local {
				order = append(order, node)
			}
		}
	}
	return order
}

// pick takes the first endpoint from order[from] on that is not shunned, or if
// all are, order[from] itself. It also returns where to look next time.
func (c *Clients) pick(op *history.Op, order []int, from int, now time.Duration) (*pool, int) {
	for i := from; i < from+len(order); i++ {
		if p := c.pools[op.Zone][order[i%len(order)]]; p.node.admit(now) && p.groups[op.Group].admit(now) {
			return p, i + 1
		}
	}
	return c.pools[op.Zone][order[from%len(order)]], from + 1
}
