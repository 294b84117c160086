package load

import (
	"encoding/json"
	"math"
	"strconv"
	"time"
)

// Latency is a wait. In JSON it is milliseconds, or null if it is Infinite.
type Latency time.Duration

// Infinite is the latency of a request that failed.
const Infinite Latency = math.MaxInt64

func (l Latency) milliseconds() float64 { return math.Round(float64(l)/1e4) / 100 }

// MarshalJSON implements json.Marshaler.
func (l Latency) MarshalJSON() ([]byte, error) {
	if l == Infinite {
		return json.Marshal(nil)
	}
	return json.Marshal(l.milliseconds())
}

func (l Latency) String() string {
	if l == Infinite {
		return "failed"
	}
	return strconv.FormatFloat(l.milliseconds(), 'f', 1, 64) + " ms"
}

const (
	finestLatency    = 50 * time.Microsecond
	bucketsPerOctave = 32
)

// Histogram counts latencies, each rounded up by at most 2.2%. It is small
// enough to keep for every group, zone and moment, and histograms add exactly.
type Histogram struct {
	Buckets []uint32 `json:"buckets"`
	Failed  uint64   `json:"failed"`
}

func bucketOf(l Latency) int {
	if l == Infinite {
		return -1
	}
	return int(math.Ceil(math.Log2(max(1, float64(l)/float64(finestLatency))) * bucketsPerOctave))
}

func (h *Histogram) add(bucket int) {
	if bucket < 0 {
		h.Failed++
		return
	}
	*at(&h.Buckets, bucket)++
}

// at returns an element of a list, which it lengthens if need be.
func at[T any](list *[]T, i int) *T {
	if missing := i + 1 - len(*list); missing > 0 {
		*list = append(*list, make([]T, missing)...)
	}
	return &(*list)[i]
}

func (h *Histogram) merge(others ...Histogram) {
	for _, other := range others {
		h.Failed += other.Failed
		for bucket, count := range other.Buckets {
			*at(&h.Buckets, bucket) += count
		}
	}
}

func (h *Histogram) count() uint64 {
	total := h.Failed
	for _, count := range h.Buckets {
		total += uint64(count)
	}
	return total
}

// quantile returns 0 for an empty histogram.
func (h *Histogram) quantile(share float64) Latency {
	wanted := uint64(math.Ceil(share * float64(h.count())))
	if wanted == 0 {
		return 0
	}
	var seen uint64
	for bucket, count := range h.Buckets {
		if seen += uint64(count); seen >= wanted {
			return Latency(float64(finestLatency) * math.Exp2(float64(bucket)/bucketsPerOctave))
		}
	}
	return Infinite
}
