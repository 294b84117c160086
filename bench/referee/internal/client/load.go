package client

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tarrow/holdfast/bench/referee/internal/clock"
	"github.com/tarrow/holdfast/bench/referee/internal/history"
	"github.com/tarrow/holdfast/bench/referee/internal/system"
	"github.com/tarrow/holdfast/bench/referee/internal/workload"
)

// OpenLoop sends requests at Poisson times whatever became of earlier ones, and
// returns when the last has ended.
func (c *Clients) OpenLoop(ctx context.Context, gen *workload.Generator, clk clock.Clock) {
	c.clock = clk
	var inFlight sync.WaitGroup
	defer inFlight.Wait()
	defer clock.PinThread()()
	rng := rand.New(rand.NewPCG(uint64(c.w.Seed), 0))
	for t := 0.0; t < c.w.DurationS && ctx.Err() == nil; t += rng.ExpFloat64() / c.w.RateAt(t) {
		op := gen.Next(rng)
		op.Due = clock.Seconds(t)
		clk.SleepUntil(op.Due)
		inFlight.Go(func() { c.do(ctx, op) })
	}
}

// ClosedLoop keeps a fixed number of requests in flight, to find peak throughput.
func (c *Clients) ClosedLoop(ctx context.Context, gen *workload.Generator, clk clock.Clock, workers int) {
	c.clock = clk
	var wg sync.WaitGroup
	for i := range workers {
		wg.Go(func() {
			ctx, cancel := context.WithCancel(ctx) // or every attempt would take the lock of one shared context
			defer cancel()
			rng := rand.New(rand.NewPCG(uint64(c.w.Seed), uint64(i)))
			for clk.Now() < clock.Seconds(c.w.DurationS) && ctx.Err() == nil {
				op := gen.Next(rng)
				op.Due = clk.Now()
				c.do(ctx, op)
			}
		})
	}
	for _, n := range c.nodes {
		wg.Go(func() { c.followRoutes(ctx, n) })
	}
	wg.Wait()
}

// followRoutes reads a node's map again each second, until the load ends. Cluster clients do so less often,
// but a peak is meant to show the state that they would settle in.
func (c *Clients) followRoutes(ctx context.Context, n *system.Node) {
	ctx, cancel := context.WithDeadline(ctx, c.clock.At(clock.Seconds(c.w.DurationS)))
	defer cancel()
	for clock.Sleep(ctx, time.Second) {
		routes, _ := c.sys.Routes(ctx, n) // after a failure the old map stands
		c.setRoutes(n, routes)
	}
}

// FinalReads reads every key that any op tried to write, from the nodes' own
// hosts. Keys still unread when ctx ends stay in the history as failed reads.
func (c *Clients) FinalReads(ctx context.Context) {
	written := map[history.Key]bool{}
	for _, op := range c.ops {
		if op.Kind != history.Get {
			written[op.Key] = true
		}
	}
	keys := make(chan history.Key)
	var wg sync.WaitGroup
	for i := range 128 {
		wg.Go(func() {
			r := finalReader{Clients: c, node: i % len(c.nodes)}
			defer r.moveOn()
			for key := range keys {
				r.readKey(ctx, key)
			}
		})
	}
	for key := range written {
		keys <- key
	}
	close(keys)
	wg.Wait()
}

// finalReader stays with one node for as long as it answers.
type finalReader struct {
	*Clients
	node int
	conn system.Conn
}

func (r *finalReader) readKey(ctx context.Context, key history.Key) {
	driver := r.read(ctx, key, false)
	if key.Space == history.Pair && r.read(ctx, key, true) != driver {
		// A late assign may have come between the two reads. A third tells.
		r.read(ctx, key, false)
	}
}

func (r *finalReader) read(ctx context.Context, key history.Key, trip bool) int64 {
	op := &history.Op{Kind: history.Get, Key: key, Trip: trip, Final: true}
	req := r.record(op)
	for ctx.Err() == nil {
		attemptCtx, cancel := context.WithTimeout(ctx, 2*time.Second)
		var reply system.Reply
		if r.conn == nil {
			if conn, err := r.sys.Connect(attemptCtx, r.nodes[r.node].Host, r.nodes[r.node]); err == nil {
				r.conn = conn
			}
		}
		if r.conn != nil {
			op.Call = r.clock.Now()
			reply = r.conn.Do(attemptCtx, req)
			op.Return = r.clock.Now()
		}
		cancel()
		if reply.Outcome == history.OK {
			r.succeed(op, reply)
			break
		}
		r.moveOn()
		if reply.Redirect != nil {
			r.node = reply.Redirect.Index
		}
		clock.Sleep(ctx, firstBackoff)
	}
	return op.Result
}

func (r *finalReader) moveOn() {
	if r.conn != nil {
		r.conn.Close()
	}
	r.conn, r.node = nil, (r.node+1)%len(r.nodes)
}
