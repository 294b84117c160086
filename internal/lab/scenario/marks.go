package scenario

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/lab/load"
)

// Marks are a scenario's pass conditions. The first two are strict by default;
// any other that is zero is not checked.
type Marks struct {
	MayFail bool `yaml:"may-fail"` // requests may fail
	// LeaderChanges is the most for any one group, or -1 for no limit. At 0, a
	// group's term must not grow either.
	LeaderChanges int `yaml:"leader-changes"`
	// OnlyLedBy selects nodes. Groups that they did not lead at the start must
	// keep their leader and their term.
	OnlyLedBy []string `yaml:"only-led-by"`

	Headline time.Duration // write p99 of the worst group and zone
	// OthersP99 bounds the writes, inside fault windows, of each group that the nodes of OnlyLedBy did not lead.
	OthersP99 time.Duration `yaml:"others-p99"`
	Median    time.Duration // of all writes
	Freeze    time.Duration
	// Recovery is how soon after the first fault goodput must be back at 95% of
	// the offered load for good, and the p99 of each moment under RecoveredP99.
	Recovery     time.Duration
	RecoveredP99 time.Duration `yaml:"recovered-p99"`
	// SurgeGoodput is the least goodput during the first surge, as a share of
	// capacity. Some attempts must then also have been answered TRYAGAIN.
	SurgeGoodput float64 `yaml:"surge-goodput"`
	// HotP99 bounds the busiest group's p99 inside fault windows, and Bystanders
	// the factor by which any other group's p99 grows there.
	HotP99     time.Duration `yaml:"hot-p99"`
	Bystanders float64
	// ClaimP99 bounds the claims of the rides, while healthy and under each fault.
	ClaimP99 time.Duration `yaml:"claim-p99"`

	// CatchUp is how soon after the last fault has ended every node must be ready, and level with its leaders.
	CatchUp time.Duration `yaml:"catch-up"`

	MemoryMB int `yaml:"memory-mb"` // of any node
	// MemoryGrowth bounds the peak of a run's last third over that of its second.
	// It applies to runs long enough for caches to have filled.
	MemoryGrowth float64       `yaml:"memory-growth"`
	Start        time.Duration // until the cluster is ready
}

const (
	recoveredShare = 0.95
	cachesFull     = 15 * time.Minute
)

// misses collects the marks that a run missed.
type misses []string

func (m *misses) when(missed bool, format string, args ...any) {
	if missed {
		*m = append(*m, fmt.Sprintf(format, args...))
	}
}

func (m *misses) limit(what string, got load.Latency, mark time.Duration) {
	m.when(mark > 0 && got > load.Latency(mark), "%s was %s; the mark is %s", what, got, mark)
}

func (s Scenario) missed(r *Report) []string {
	var m misses
	pass := s.Pass
	m.when(!pass.MayFail && r.Load.All.Failed > 0, "%d requests failed", r.Load.All.Failed)
	m.limit("the worst write p99", r.Load.Headline, pass.Headline)
	m.limit("the median write", r.Load.Writes.P50, pass.Median)
	m.limit("the worst write p99 of the other groups", r.othersP99(), pass.OthersP99)
	m.limit("the longest freeze", r.Load.Freeze, pass.Freeze)
	m.limit("the start", load.Latency(r.StartSeconds*float64(time.Second)), pass.Start)
	m.limit("catching up", r.CatchUp, pass.CatchUp)
	m.leaders(pass, r)
	if r.Rides != nil {
		for _, phase := range r.Rides.Phases {
			m.limit("the p99 of claims ("+phase.Name+")", phase.P99, pass.ClaimP99)
		}
	}
	if pass.Recovery > 0 && len(s.Faults) > 0 {
		m.recovery(pass, r.Load.Timeline, s.Faults[0].At, s.Pace.Duration)
	}
	if pass.SurgeGoodput > 0 && len(s.Pace.Surges) > 0 {
		m.surge(pass, r, s.Pace.Surges[0])
	}
	if pass.HotP99 > 0 || pass.Bystanders > 0 {
		m.hotGroup(pass, r.Load.Groups)
	}
	_, second, last := r.Usage.thirds()
	m.when(pass.MemoryMB > 0 && peak(r.Usage.Memory) > pass.MemoryMB, "a node held %d MB; the mark is %d", peak(r.Usage.Memory), pass.MemoryMB)
	m.when(pass.MemoryGrowth > 0 && s.Pace.Duration >= cachesFull && float64(last) > pass.MemoryGrowth*float64(second),
		"a node's memory grew from %d to %d MB in the last third of the run", second, last)
	return m
}

func (m *misses) leaders(pass Marks, r *Report) {
	var restless []int
	for group, l := range r.Leaders {
		allowed := pass.LeaderChanges
		if len(pass.OnlyLedBy) > 0 && !slices.Contains(r.victims, l.First) {
			allowed = 0
		}
		if allowed >= 0 && l.Changes > allowed || allowed == 0 && l.TermGrowth > 0 {
			restless = append(restless, group)
		}
	}
	m.when(len(restless) > 0, "these groups changed leader or term more than they may: %v", restless)
}

// othersP99 is the figure that Marks.OthersP99 bounds.
func (r *Report) othersP99() (worst load.Latency) {
	for group, l := range r.Leaders {
		if group < len(r.Load.Groups) && !slices.Contains(r.victims, l.First) { // the load does not tally groups that were added during it
			worst = max(worst, r.Load.Groups[group].FaultedWrites)
		}
	}
	return worst
}

func between(timeline []load.Moment, from, to time.Duration) []load.Moment {
	return slices.DeleteFunc(slices.Clone(timeline), func(m load.Moment) bool {
		return m.Second < from.Seconds() || m.Second >= to.Seconds()
	})
}

func (m *misses) recovery(pass Marks, timeline []load.Moment, fault, end time.Duration) {
	for _, moment := range between(timeline, fault+pass.Recovery, end) {
		slow := pass.RecoveredP99 > 0 && moment.P99 > load.Latency(pass.RecoveredP99)
		if slow || moment.Goodput < recoveredShare*moment.Offered {
			m.when(true, "%.2f s after the fault, goodput was %.0f of %.0f requests a second and p99 was %s",
				moment.Second-fault.Seconds(), moment.Goodput, moment.Offered, moment.P99)
			return
		}
	}
}

func (m *misses) surge(pass Marks, r *Report, surge load.Surge) {
	goodput := mean(between(r.Load.Timeline, surge.At, surge.At+surge.For), goodputOf)
	m.when(goodput < pass.SurgeGoodput*r.Capacity, "goodput in the surge was %.0f against a capacity of %.0f", goodput, r.Capacity)
	m.when(r.Load.Errors["TRYAGAIN"] == 0, "no request was answered TRYAGAIN")
}

func (m *misses) hotGroup(pass Marks, groups []load.GroupSummary) {
	hot := slices.MaxFunc(groups, func(a, b load.GroupSummary) int { return cmp.Compare(a.Faulted.Count, b.Faulted.Count) })
	m.limit("the hot group's p99", hot.Faulted.P99, pass.HotP99)
	for id, g := range groups {
		m.when(pass.Bystanders > 0 && g != hot && float64(g.Faulted.P99) > pass.Bystanders*float64(g.Calm.P99),
			"group %d's p99 grew from %s to %s", id, g.Calm.P99, g.Faulted.P99)
	}
}
