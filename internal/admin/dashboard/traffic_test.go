package dashboard

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/gateway"
)

func TestTrafficSumsNodesAcrossRestartsAndOutages(t *testing.T) {
	served := func(unknown uint64, writes ...uint64) *api.Status {
		return &api.Status{Clients: gateway.Stats{
			Replies: map[string]uint64{"UNKNOWN": unknown, "ERR": 99 * unknown},
			Writes:  gateway.Histogram{Bounds: []time.Duration{time.Millisecond, 11 * time.Millisecond}, Counts: writes},
		}}
	}
	before := &api.Survey{Statuses: map[string]*api.Status{"steady": served(1, 500, 5, 0), "restarted": served(9, 900, 90, 0)}}
	after := &api.Survey{Statuses: map[string]*api.Status{
		"steady": served(5, 560, 15, 0), "restarted": served(0, 20, 10, 0), "was unreachable": served(7, 7000, 0, 0),
	}}
	got := trafficBetween(before, after, time.Time{}, 2*time.Second)
	want := point{Writes: load{PerSecond: 50, P50: 625 * time.Microsecond, P99: 10500 * time.Microsecond}, Failures: 2}
	if got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
