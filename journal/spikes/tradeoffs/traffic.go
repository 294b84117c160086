package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/sim"
)

const (
	ms = time.Millisecond
	// failed is the latency of a request that was not served.
	failed = time.Duration(math.MaxInt64)
)

// Five nodes stand in three zones, as in the lab. The first leader, n1, shares
// its zone with n4; n2 and n5 share another; n3 is alone.
func zone(id cluster.NodeID) int { return int(id-1) % 3 }

func usualLink(from, to cluster.NodeID) sim.Link {
	if zone(from) == zone(to) {
		return sim.Link{Delay: ms / 10, Jitter: ms / 20}
	}
	return sim.Link{Delay: ms, Jitter: ms / 5}
}

// workload is open loop, over 1,000 Zipf-skewed keys, to every node alike.
type workload struct {
	rate, reads      float64
	minSize, maxSize int
}

var (
	dispatch   = workload{rate: 1600, reads: 0.79, minSize: 64, maxSize: 1024}
	large      = workload{rate: 400, reads: 0.79, minSize: 16 << 10, maxSize: 16 << 10}
	writesOnly = workload{rate: 100, minSize: 64, maxSize: 1024}
)

// traffic sends a workload to a cluster, and checks and times the answers.
type traffic struct {
	*sim.Cluster
	workload
	random *rand.Rand
	zipf   *rand.Zipf
	keys   [1000]register
	puts   []*put

	until time.Duration
	tally *tally
	// lastWrite is when a write was last served, and freeze the longest gap since.
	lastWrite, freeze time.Duration
}

// register knows when the newest put began that is sure to have taken effect.
type register struct{ floor time.Duration }

type put struct {
	key         int
	value       string
	began, seen time.Duration // seen is when a client first knew of its effect
}

// newTraffic returns a settled cluster that holds every key, if it is to be read.
func newTraffic(o sim.Options, w workload) *traffic {
	random := rand.New(rand.NewPCG(o.Seed, 1))
	t := &traffic{Cluster: sim.New(o), workload: w, random: random, zipf: rand.NewZipf(random, 1.01, 1, 999), tally: &tally{}}
	t.SetLinks(usualLink)
	for _, n := range t.Nodes() {
		disk := sim.HealthyDisk
		disk.Flush = 0 // each flush copies all the data
		n.SetDisk(disk)
	}
	t.Run(2 * time.Second)
	for key := 0; w.reads > 0 && key < len(t.keys); key++ {
		t.put(t.Node(1), key)
		t.Run(ms)
	}
	t.Run(2 * time.Second)
	t.Tap = func(from, to cluster.NodeID, size int) {
		if t.Now() < t.until && zone(from) != zone(to) {
			t.tally.bytes, t.tally.packets = t.tally.bytes+size+28, t.tally.packets+1
		}
	}
	return t
}

// begin sends requests for a while, and counts afresh.
func (t *traffic) begin(d time.Duration) {
	t.until, t.tally, t.lastWrite, t.freeze = t.Now()+d, &tally{}, t.Now(), 0
	var next func()
	next = func() {
		if t.Now() >= t.until {
			return
		}
		n, key := t.Node(cluster.NodeID(1+t.random.IntN(5))), int(t.zipf.Uint64())
		switch {
		case !n.Running():
		case t.random.Float64() < t.reads:
			t.get(n, key)
		default:
			t.put(n, key)
		}
		t.After(time.Duration(t.random.ExpFloat64()/t.rate*1e9), next)
	}
	t.After(0, next)
}

// finish waits for every answer.
func (t *traffic) finish() *tally {
	t.Run(t.until - t.Now() + sim.AnswerWithin)
	if t.Err() != nil {
		panic(t.Err())
	}
	t.freeze = max(t.freeze, t.until-t.lastWrite)
	t.tally.changes = t.elections() - 1
	return t.tally
}

func (t *traffic) elections() (count int) {
	for _, e := range t.Events {
		if e.Kind == "elected" {
			count++
		}
	}
	return count
}

func (t *traffic) put(n *sim.Node, key int) {
	size := t.minSize + t.random.IntN(t.maxSize-t.minSize+1)
	p := &put{key: key, value: fmt.Sprintf("%08d", len(t.puts)) + strings.Repeat("x", size-8), began: t.Now(), seen: failed}
	t.puts = append(t.puts, p)
	call := n.Submit("SET", strconv.Itoa(key), p.value)
	call.Done = func() {
		t.tally.writes.add(call)
		if call.Served() {
			t.saw(p)
			t.lastWrite, t.freeze = t.Now(), max(t.freeze, t.Now()-t.lastWrite)
		}
	}
}

func (t *traffic) saw(p *put) {
	p.seen, t.keys[p.key].floor = min(p.seen, t.Now()), max(t.keys[p.key].floor, p.began)
}

// get finds a read stale if its value was known to be in place before another
// put began, whose effect was itself known before the read began.
func (t *traffic) get(n *sim.Node, key int) {
	floor, call := t.keys[key].floor, n.Submit("GET", strconv.Itoa(key))
	call.Done = func() {
		if t.tally.reads.add(call); !call.Served() {
			return
		}
		_, value, _ := strings.Cut(strings.TrimSuffix(call.Reply, "\r\n"), "\r\n")
		number, _ := strconv.Atoi(value[:min(8, len(value))])
		if p := t.puts[number]; p.key != key || p.value != value || p.seen < floor {
			t.Failf("%s gave a wrong or stale value of key %d", n.Name, key)
		} else {
			t.saw(p)
		}
	}
}

// tally is what one or more runs measured.
type tally struct {
	reads, writes  latencies
	bytes, packets int // between zones, with IP and UDP headers
	changes        int
}

func (t *tally) merge(other *tally) {
	for z := range t.reads {
		t.reads[z], t.writes[z] = append(t.reads[z], other.reads[z]...), append(t.writes[z], other.writes[z]...)
	}
	t.bytes, t.packets, t.changes = t.bytes+other.bytes, t.packets+other.packets, t.changes+other.changes
}

func (t *tally) all() []time.Duration { return slices.Concat(t.reads.all(), t.writes.all()) }

func (t *tally) failures() string {
	all := t.all()
	served := len(slices.DeleteFunc(t.all(), func(d time.Duration) bool { return d == failed }))
	return fmt.Sprintf("%.2g%%", 100*float64(len(all)-served)/float64(len(all)))
}

func (t *tally) cost() string {
	count := float64(len(t.all()))
	return fmt.Sprintf("%.2f | %.1f", float64(t.bytes)/count/1000, float64(t.packets)/count)
}

// latencies are by the client's zone.
type latencies [3][]time.Duration

func (l *latencies) add(call *sim.Call) {
	took := failed
	if call.Served() {
		took = call.EndedAt - call.BeganAt
	}
	l[zone(call.Node.ID)] = append(l[zone(call.Node.ID)], took)
}

func (l *latencies) all() []time.Duration { return slices.Concat(l[:]...) }

// String gives the median of all, and the worst zone's 99th percentile.
func (l latencies) String() string {
	return show(quantile(l.all(), 0.5)) + " | " + show(max(quantile(l[0], 0.99), quantile(l[1], 0.99), quantile(l[2], 0.99)))
}

func quantile(sample []time.Duration, q float64) time.Duration {
	if slices.Sort(sample); len(sample) == 0 {
		return 0
	}
	return sample[int(q*float64(len(sample)-1))]
}

func show(d time.Duration) string {
	switch {
	case d == failed:
		return "never"
	case d < 30*ms:
		return fmt.Sprintf("%.1f", d.Seconds()*1000)
	}
	return fmt.Sprintf("%.0f", d.Seconds()*1000)
}
