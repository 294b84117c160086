package scenario

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/lab/load"
)

func TestTheClientsBacklogIsTimedApartFromTheClustersRecovery(t *testing.T) {
	const usual, slow = load.Latency(10 * time.Millisecond), load.Latency(time.Second)
	calm, queued := load.Moment{Goodput: 50, P99: usual}, load.Moment{Goodput: 75, Queued: 1, P99: load.Infinite}
	surging := load.Moment{Goodput: 50, TooLate: 25, Queued: 1, P99: load.Infinite}
	for name, c := range map[string]struct {
		after []load.Moment
		want  SurgeReport
	}{
		"only the clients are behind": {[]load.Moment{queued, queued, calm, calm, calm}, SurgeReport{0.5, 0.25, 2 * slow, 0.75, 0}},
		"the cluster stays slow":      {[]load.Moment{queued, {P99: slow}, {P99: slow}, calm, calm}, SurgeReport{0.5, 0.25, slow, 0.75, 2 * slow}},
		"the backlog never ends":      {[]load.Moment{queued, calm, calm, queued}, SurgeReport{0.5, 0.25, 4 * slow, 0.625, load.Infinite}},
	} {
		timeline := append([]load.Moment{calm, calm, surging, surging}, c.after...)
		for i := range timeline {
			timeline[i].Second = float64(i)
		}
		got := reportSurge(timeline, load.Surge{At: 2 * time.Second, For: 2 * time.Second}, time.Duration(len(timeline))*time.Second, 100)
		if *got != c.want {
			t.Errorf("%s: got %+v, want %+v", name, *got, c.want)
		}
	}
}
