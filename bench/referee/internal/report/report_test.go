package report

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/tarrow/holdfast/bench/referee/internal/history"
	"github.com/tarrow/holdfast/bench/referee/internal/workload"
)

func TestMeasure(t *testing.T) {
	put := func(group int, due, end time.Duration, outcome history.Outcome) *history.Op {
		const ms = time.Millisecond
		return &history.Op{Kind: history.Put, Group: group, Due: due * ms, Return: end * ms, Outcome: outcome}
	}
	var r Report
	r.Measure(&workload.Workload{DurationS: 10, Faults: []workload.Fault{{AtS: 5, ForS: 1}}}, []*history.Op{
		put(0, 0, 10, history.OK), // then idle, which is no freeze
		put(0, 5000, 5400, history.Unknown),
		put(0, 5300, 5700, history.OK),
		put(1, 5500, 5510, history.OK), // another group's progress does not help
	})
	if r.Freeze != 700 || r.WholeRun.FailedShare != 0.25 || r.WholeRun.Writes.P50 != 10 || r.InFaults.Writes.N != 3 {
		t.Errorf("got %+v", r)
	}

	var back Report
	text, _ := json.Marshal(r)
	if err := json.Unmarshal(text, &back); err != nil || back.WholeRun.Writes.P99.String() != "inf" {
		t.Errorf("a failed request should be infinitely slow: %v, %s", err, text)
	}

	Bar{P99: time.Hour, Headline: -1, Freeze: time.Second, Failed: -1}.Apply(&r)
	if len(r.MissedBar) != 2 {
		t.Errorf("want both write p99s to miss the bar, got %q", r.MissedBar)
	}
}

func TestHeadlineSeesOneSlowPairInAFleet(t *testing.T) {
	var ops []*history.Op
	for group := range 120 {
		for zone := range 3 {
			took := time.Millisecond
			if group == 7 && zone == 2 {
				took = time.Second
			}
			for range 200 {
				ops = append(ops, &history.Op{Kind: history.Put, Group: group, Zone: zone, Return: took, Outcome: history.OK})
			}
		}
	}
	if w := window(ops); w.Writes.P99 != 1 || w.Headline != 1000 {
		t.Errorf("fleet p99 %v, headline %v; want 1 and 1000", w.Writes.P99, w.Headline)
	}
}
