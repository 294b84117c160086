package load

import (
	"errors"
	"fmt"
	"time"
)

// A long load passes through several conditions. Its windows let each be judged by itself afterwards.

func (t *thread) noteWindow(r *request, bucket int) {
	if t.tally.Window == 0 {
		return
	}
	window := at(&t.tally.Windows, int((r.due-t.start)/t.tally.Window))
	if window.Zones == nil {
		window.Zones = map[string][]Cell{t.zone: make([]Cell, t.Cluster.Groups)}
	}
	window.Zones[t.zone][t.groups[r.Key.City]].histogram(r.Write, false).add(bucket)
	at(&window.ByWarmth, int(t.workload.warmthOf(r.Key))).histogram(r.Write, false).add(bucket)
}

// Between returns the figures of the requests that fell due in a part of the run. It has no freezes and no timeline.
func (t *Tally) Between(from, to time.Duration) (*Tally, error) {
	switch {
	case t.Window == 0:
		return nil, errors.New("the load kept no windows; run it with --window")
	case from < 0 || from >= to || to > t.Duration || from%t.Window != 0 || to%t.Window != 0:
		return nil, fmt.Errorf("%s to %s is not a span of the load's windows; give multiples of %s, up to %s", from, to, t.Window, t.Duration)
	}
	part := newTally(to - from)
	for i := range t.Windows {
		if start := time.Duration(i) * t.Window; from <= start && start < to {
			part.Merge(&t.Windows[i])
		}
	}
	part.Connections, part.Freezes = t.Connections, make([]time.Duration, len(t.Freezes))
	return part, nil
}
