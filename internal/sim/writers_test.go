package sim

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// writers is an open-loop load of writes from impatient clients. One that has no answer after
// attemptTimeout, or gets an error, sends its request ID again through the next node.
type writers struct {
	*Cluster
	perSecond float64
	value     string

	tags    []string  // by group
	weights []float64 // of the groups, cumulative
	writes  []*loadWrite
	stopped bool
}

type loadWrite struct {
	due, took time.Duration
	served    bool
}

const (
	attemptTimeout = 500 * time.Millisecond
	retryPause     = 20 * time.Millisecond
	giveUpAfter    = 5 * time.Second
)

func (c *Cluster) startWriters(perSecond float64, valueBytes int) *writers {
	w, total := &writers{Cluster: c, perSecond: perSecond, value: strings.Repeat("x", valueBytes)}, 0.0
	for g := range cluster.GroupID(c.Config.Groups) {
		total += 1 / math.Sqrt(float64(g+1))
		w.tags, w.weights = append(w.tags, c.Tag(g)), append(w.weights, total)
	}
	var next func()
	next = func() {
		if !w.stopped {
			w.begin()
			c.After(time.Duration(c.random.ExpFloat64()/w.perSecond*float64(time.Second)), next)
		}
	}
	c.After(0, next)
	return w
}

func (w *writers) begin() {
	g, _ := slices.BinarySearch(w.weights, w.random.Float64()*w.weights[len(w.weights)-1])
	one, date := &loadWrite{due: w.now}, w.Wall().UnixMilli()
	w.writes = append(w.writes, one)
	id := fmt.Sprintf("%08x-%04x-7000-a000-%012x", date>>16, date&0xffff, len(w.writes))
	key := fmt.Sprint(w.tags[g], "load", w.random.IntN(keysPerGroup))
	nodes := voters(w.Cluster, cluster.GroupID(g))
	w.attempt(one, nodes, w.random.IntN(len(nodes)), []string{"ONCE", id, "SET", key, w.value})
}

func (w *writers) attempt(one *loadWrite, nodes []*Node, turn int, args []string) {
	call := nodes[turn%len(nodes)].Submit(args...)
	retry := func() {
		if !call.HungUp && !one.served && w.now-one.due < giveUpAfter {
			w.After(w.upTo(retryPause), func() { w.attempt(one, nodes, turn+1, args) })
		}
		call.HungUp = true
	}
	call.Done = func() {
		if call.Served() && !call.HungUp {
			one.served, one.took = true, w.now-one.due
		}
		retry()
	}
	w.After(attemptTimeout, retry)
}

// since returns the writes that were due at or after a time.
func (w *writers) since(from time.Duration) []*loadWrite {
	first := slices.IndexFunc(w.writes, func(one *loadWrite) bool { return one.due >= from })
	if first < 0 {
		return nil
	}
	return w.writes[first:]
}

// p99 is the 99th percentile of the waits of some writes. One that was not served waited for ever.
func p99(writes []*loadWrite) time.Duration {
	var waits []time.Duration
	for _, one := range writes {
		if waits = append(waits, one.took); !one.served {
			waits[len(waits)-1] = never
		}
	}
	if slices.Sort(waits); len(waits) == 0 {
		return 0
	}
	return waits[(len(waits)*99+99)/100-1]
}
