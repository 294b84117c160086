package scenario

import (
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/lab/load"
)

// SurgeReport describes the first surge of a scenario that measures capacity. Rates are shares of that capacity.
//
// The clients keep each request for five seconds, so they go on overloading the cluster after the surge,
// whatever it does. That backlog is therefore timed apart from the cluster's own recovery.
type SurgeReport struct {
	Goodput float64 `json:"goodput"`
	// TooLate is the answers, beside those, to requests that the clients had first kept for most of their five seconds.
	TooLate float64 `json:"too_late"`
	// Backlog is how long after the surge requests still waited in the clients for a connection.
	Backlog        load.Latency `json:"backlog_ms"`
	BacklogGoodput float64      `json:"backlog_goodput"`
	// Recovery is from then until a whole second in which the p99 was at most twice what it was before the surge.
	Recovery load.Latency `json:"recovery_ms"`
}

func reportSurge(timeline []load.Moment, surge load.Surge, end time.Duration, capacity float64) *SurgeReport {
	over, drained := surge.At+surge.For, surge.At+surge.For
	after := between(timeline, over, end)
	for i, m := range after {
		if m.Queued > 0 && i+1 < len(after) {
			drained = after[i+1].At()
		} else if m.Queued > 0 {
			drained = end
		}
	}
	tooLate := func(m load.Moment) float64 { return m.TooLate }
	r := &SurgeReport{
		Goodput: mean(between(timeline, surge.At, over), goodputOf) / capacity,
		TooLate: mean(between(timeline, surge.At, over), tooLate) / capacity,
		Backlog: load.Latency(drained - over), BacklogGoodput: mean(between(timeline, over, drained), goodputOf) / capacity,
		Recovery: load.Infinite,
	}
	usual := medianP99(between(timeline, 0, surge.At))
	slow := func(m load.Moment) bool { return m.P99/2 > usual }
	for _, m := range between(timeline, drained, end-time.Second) {
		if !slices.ContainsFunc(between(timeline, m.At(), m.At()+time.Second), slow) {
			r.Recovery = load.Latency(m.At() - drained)
			break
		}
	}
	return r
}

func goodputOf(m load.Moment) float64 { return m.Goodput }

func mean(moments []load.Moment, of func(load.Moment) float64) (mean float64) {
	for _, m := range moments {
		mean += of(m) / float64(len(moments))
	}
	return mean
}

func medianP99(moments []load.Moment) load.Latency {
	all := []load.Latency{0}
	for _, m := range moments {
		all = append(all, m.P99)
	}
	slices.Sort(all)
	return all[len(all)/2]
}

func (r *SurgeReport) print(p *Printer) {
	p.row("in the surge", "goodput was %.0f%% of capacity, and %.0f%% more was answered too late", 100*r.Goodput, 100*r.TooLate)
	p.row("after it", "the clients' own backlog lasted %s, with goodput at %.0f%%", r.Backlog, 100*r.BacklogGoodput)
	if r.Recovery == load.Infinite {
		p.row("", "the run ended before the p99 was back to its usual")
	} else {
		p.row("", "the p99 was back to its usual %s later", r.Recovery)
	}
}
