package gateway

import (
	"slices"
	"sync/atomic"
	"time"
)

// Stats counts from the Gateway's start, except where it says "now".
type Stats struct {
	Connections   int    `json:"connections"`    // open now
	BufferedBytes int64  `json:"buffered_bytes"` // drawn from Options.BufferBytes now
	Accepted      uint64 `json:"accepted"`
	Rejected      uint64 `json:"rejected"` // for being over MaxClients, or while lines are full
	Delayed       uint64 `json:"delayed"`  // in the accept queue
	Evicted       uint64 `json:"evicted"`  // for stalling, or to make room
	Blocked       int64  `json:"blocked"`  // in a blocking command, now
	// Recent is of all users together.
	Recent Rates `json:"recent"`
	// Replies is keyed by an error's first word, or "OK" for any other reply.
	// The keys are always the same few.
	Replies map[string]uint64 `json:"replies"`
	// Reads and Writes time data commands, from arrival to answer.
	Reads  Histogram `json:"reads"`
	Writes Histogram `json:"writes"`
}

// Histogram is a distribution of latencies.
type Histogram struct {
	Bounds []time.Duration `json:"bounds"`
	// Counts[i] is for latencies above Bounds[i-1] and up to Bounds[i]. It has
	// one more element than Bounds, for those above them all.
	Counts []uint64      `json:"counts"`
	Sum    time.Duration `json:"sum"`
}

var latencyBounds = [...]time.Duration{
	100 * time.Microsecond, 250 * time.Microsecond, 500 * time.Microsecond,
	time.Millisecond, 2500 * time.Microsecond, 5 * time.Millisecond,
	10 * time.Millisecond, 25 * time.Millisecond, 50 * time.Millisecond,
	100 * time.Millisecond, 250 * time.Millisecond, 500 * time.Millisecond,
	time.Second, 2 * time.Second, 3 * time.Second,
}

// replyWords starts with the word for success and the word for unlisted errors.
var replyWords = [...]string{
	"OK", "ERR", "TRYAGAIN", "CLUSTERDOWN", "MOVED", "UNKNOWN", "EXPIRED",
	"WRONGTYPE", "CROSSSLOT", "NOAUTH", "WRONGPASS", "NOPERM", "OOM", "EXECABORT",
}

type counters struct {
	accepted, rejected, delayed, evicted atomic.Uint64
	blocked                              atomic.Int64

	replies       [len(replyWords)]atomic.Uint64
	reads, writes latencies
}

func (c *counters) noteBlocked(was, is bool) {
	if is && !was {
		c.blocked.Add(1)
	} else if was && !is {
		c.blocked.Add(-1)
	}
}

func (c *counters) countReply(word []byte) {
	index := 0
	if word != nil {
		index = max(1, slices.Index(replyWords[:], string(word)))
	}
	c.replies[index].Add(1)
}

type latencies struct {
	counts [len(latencyBounds) + 1]atomic.Uint64
	sum    atomic.Int64
}

func (l *latencies) observe(latency time.Duration) {
	bucket, _ := slices.BinarySearch(latencyBounds[:], latency)
	l.counts[bucket].Add(1)
	l.sum.Add(int64(latency))
}

func (l *latencies) histogram() Histogram {
	h := Histogram{Bounds: slices.Clone(latencyBounds[:]), Sum: time.Duration(l.sum.Load())}
	for i := range l.counts {
		h.Counts = append(h.Counts, l.counts[i].Load())
	}
	return h
}

// Stats returns the Gateway's counters.
func (g *Gateway) Stats() Stats {
	g.mu.Lock()
	open := len(g.connections)
	g.mu.Unlock()
	s := Stats{
		Connections: open, BufferedBytes: g.commands.usedWith(draw{}) + g.replies.usedWith(draw{}),
		Accepted: g.counts.accepted.Load(), Rejected: g.counts.rejected.Load(), Evicted: g.counts.evicted.Load(),
		Delayed: g.counts.delayed.Load(), Replies: map[string]uint64{}, Reads: g.counts.reads.histogram(), Writes: g.counts.writes.histogram(),
	}
	s.Blocked = g.counts.blocked.Load()
	for _, rates := range g.userRates() {
		s.Recent = s.Recent.Plus(rates)
	}
	for i, word := range replyWords {
		s.Replies[word] = g.counts.replies[i].Load()
	}
	return s
}
