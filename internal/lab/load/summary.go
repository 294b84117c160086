package load

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

// fewWrites is the fewest writes whose p99 means something. Groups with fewer
// from some zone are pooled for that zone.
const fewWrites = 200

// Summary is what the clients felt.
type Summary struct {
	Connections int     `json:"connections"`
	Goodput     float64 `json:"goodput_per_s"`
	All         Spread  `json:"all"`
	Reads       Spread  `json:"reads"`
	Writes      Spread  `json:"writes"`
	// Kinds tells hot, cold and new keys apart, if there are any but the first.
	Kinds []Kind `json:"kinds,omitempty"`
	// Headline is the write p99 of the worst pair of group and client zone,
	// inside fault windows if there were any.
	Headline      Latency           `json:"worst_write_p99_ms"`
	HeadlineWhere string            `json:"worst_write_p99_where"`
	Freeze        Latency           `json:"longest_freeze_ms"`
	Errors        map[string]uint64 `json:"attempt_errors"`
	// Lateness above a few milliseconds means that the generator was short of
	// CPU, and that the latencies include its own delay.
	Lateness Latency        `json:"generator_lateness_p99_ms"`
	Groups   []GroupSummary `json:"groups"`
	Timeline []Moment       `json:"timeline"`
}

// Spread describes some requests' latencies.
type Spread struct {
	Count  uint64  `json:"count"`
	Failed uint64  `json:"failed"`
	P50    Latency `json:"p50_ms"`
	P99    Latency `json:"p99_ms"`
	P999   Latency `json:"p99_9_ms"`
}

// GroupSummary describes one group's requests, outside fault windows and inside.
type GroupSummary struct {
	Calm    Spread  `json:"calm"`
	Faulted Spread  `json:"faulted"`
	Freeze  Latency `json:"longest_freeze_ms"`
	// FaultedWrites is the p99 of the worst zone that sent enough writes inside them, or that of all zones if it is worse.
	FaultedWrites Latency `json:"worst_faulted_write_p99_ms"`
}

// Moment describes one slice of a run.
type Moment struct {
	Second  float64 `json:"at_s"`
	Goodput float64 `json:"goodput_per_s"`
	// Offered and P99 are of the requests that fell due in the slice.
	Offered float64 `json:"offered_per_s"`
	P99     Latency `json:"p99_ms"`
	// TooLate and Queued are as in Slice.
	TooLate float64 `json:"too_late_per_s,omitempty"`
	Queued  uint64  `json:"queued,omitempty"`
}

// At is when the slice began.
func (m Moment) At() time.Duration { return time.Duration(m.Second * float64(time.Second)) }

func spread(parts ...Histogram) Spread {
	var h Histogram
	h.merge(parts...)
	return Spread{h.count(), h.Failed, h.quantile(0.5), h.quantile(0.99), h.quantile(0.999)}
}

// Summarize works out the figures of a run.
func (t *Tally) Summarize() Summary {
	s := Summary{Connections: t.Connections, Errors: t.Errors, Lateness: t.Lateness.quantile(0.99), Timeline: t.timeline()}
	var reads, writes Histogram
	var faulted bool
	for group, freeze := range t.Freezes {
		var calm, inFault Histogram
		for _, cells := range t.Zones {
			cell := at(&cells, group)
			reads.merge(cell.Reads, cell.FaultedReads)
			writes.merge(cell.Writes, cell.FaultedWrites)
			calm.merge(cell.Reads, cell.Writes)
			inFault.merge(cell.FaultedReads, cell.FaultedWrites)
		}
		faulted = faulted || inFault.count() > 0
		s.Groups = append(s.Groups, GroupSummary{spread(calm), spread(inFault), Latency(freeze), t.worstFaultedWrites(group)})
		s.Freeze = max(s.Freeze, Latency(freeze))
	}
	s.All, s.Reads, s.Writes = spread(reads, writes), spread(reads), spread(writes)
	s.Goodput = float64(s.All.Count-s.All.Failed) / t.Duration.Seconds()
	s.Headline, s.HeadlineWhere = t.headline(faulted)
	s.Kinds = t.kinds()
	return s
}

func (t *Tally) headline(faulted bool) (worst Latency, where string) {
	consider := func(h *Histogram, groups, zone string) {
		if p99 := h.quantile(0.99); p99 > worst {
			worst, where = p99, groups+" from zone "+zone
		}
	}
	for _, zone := range slices.Sorted(maps.Keys(t.Zones)) {
		var pooled Histogram
		for group, cell := range t.Zones[zone] {
			if h := cell.histogram(true, faulted); h.count() >= fewWrites {
				consider(h, fmt.Sprint("group ", group), zone)
			} else {
				pooled.merge(*h)
			}
		}
		consider(&pooled, "the quiet groups", zone)
	}
	return worst, where
}

func (t *Tally) worstFaultedWrites(group int) (worst Latency) {
	var all Histogram
	for _, cells := range t.Zones {
		writes := at(&cells, group).FaultedWrites
		if all.merge(writes); writes.count() >= fewWrites {
			worst = max(worst, writes.quantile(0.99))
		}
	}
	return max(worst, all.quantile(0.99))
}

func (t *Tally) timeline() (moments []Moment) {
	width := t.sliceWidth()
	for i, slice := range t.Slices {
		moments = append(moments, Moment{
			Second:  (time.Duration(i) * width).Seconds(),
			Goodput: float64(slice.Completed) / width.Seconds(),
			Offered: float64(slice.Due.count()) / width.Seconds(),
			P99:     slice.Due.quantile(0.99),
			TooLate: float64(slice.TooLate) / width.Seconds(),
			Queued:  slice.Queued,
		})
	}
	return moments
}
