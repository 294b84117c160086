package dashboard

import (
	"time"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/gateway"
)

// point is the whole cluster's client traffic between two surveys.
type point struct {
	Time   time.Time `json:"time"`
	Reads  load      `json:"reads"`
	Writes load      `json:"writes"`
	// Failures counts, per second, the requests that the cluster could not serve.
	Failures float64 `json:"failures"`
}

type load struct {
	PerSecond float64       `json:"per_second"`
	P50       time.Duration `json:"p50_ns"`
	P99       time.Duration `json:"p99_ns"`
}

func trafficBetween(before, after *api.Survey, now time.Time, elapsed time.Duration) point {
	var reads, writes gateway.Histogram
	var failures uint64
	for name, status := range after.Statuses {
		earlier := before.Statuses[name]
		if earlier == nil {
			continue
		}
		addGrowth(&reads, earlier.Clients.Reads, status.Clients.Reads)
		addGrowth(&writes, earlier.Clients.Writes, status.Clients.Writes)
		for _, word := range []string{"TRYAGAIN", "CLUSTERDOWN", "UNKNOWN", "OOM"} {
			failures += growth(earlier.Clients.Replies[word], status.Clients.Replies[word])
		}
	}
	return point{Time: now, Reads: loadOf(reads, elapsed), Writes: loadOf(writes, elapsed), Failures: float64(failures) / elapsed.Seconds()}
}

// growth is how far a counter has risen. One that fell was reset by a restart.
func growth(before, after uint64) uint64 {
	if after < before {
		return after
	}
	return after - before
}

func addGrowth(sum *gateway.Histogram, before, after gateway.Histogram) {
	if sum.Counts == nil {
		sum.Bounds, sum.Counts = after.Bounds, make([]uint64, len(after.Bounds)+1)
	}
	for i := range min(len(sum.Counts), len(before.Counts), len(after.Counts)) {
		sum.Counts[i] += growth(before.Counts[i], after.Counts[i])
	}
}

func loadOf(h gateway.Histogram, elapsed time.Duration) load {
	var total float64
	for _, count := range h.Counts {
		total += float64(count)
	}
	if total == 0 {
		return load{}
	}
	return load{PerSecond: total / elapsed.Seconds(), P50: latencyAt(h, 0.5*total), P99: latencyAt(h, 0.99*total)}
}

// latencyAt estimates the latency of the given rank as Prometheus does: as if
// latencies were spread evenly within each bucket.
func latencyAt(h gateway.Histogram, rank float64) time.Duration {
	var lower time.Duration
	for i, upper := range h.Bounds {
		count := float64(h.Counts[i])
		if rank <= count {
			return lower + time.Duration(float64(upper-lower)*rank/count)
		}
		rank, lower = rank-count, upper
	}
	return lower
}
