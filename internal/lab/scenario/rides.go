package scenario

import (
	"cmp"
	"context"
	"strings"
	"time"

	"github.com/tarrow/holdfast/internal/lab/rides"
)

// foundTown prepares the scenario's rides, if it has any.
func (t *trial) foundTown(ctx context.Context) (err error) {
	if t.Rides == (rides.Options{}) {
		return nil
	}
	if t.Rides.MovedBefore > 0 {
		t.out.Say("moving each of %d drivers %d times", t.Rides.Drivers, t.Rides.MovedBefore)
	}
	began := time.Now()
	if t.town, err = rides.Found(ctx, t.cluster, t.Rides); err == nil {
		t.out.Say("%d drivers of the dispatch example were on the map in %.1f s", t.Rides.Drivers, time.Since(began).Seconds())
	}
	return err
}

func (t *trial) runTown(ctx context.Context) {
	if t.town != nil {
		t.report.Rides = t.town.Run(ctx, t.Pace.Duration, t.faultsAt)
	}
}

// faultsAt describes the faults that are planned for some time into the load.
func (s Scenario) faultsAt(elapsed time.Duration) string {
	var faults []string
	for _, f := range s.Faults {
		if elapsed >= f.At && (f.For == 0 || elapsed < f.At+f.For) {
			faults = append(faults, f.Fault.String())
		}
	}
	return cmp.Or(strings.Join(faults, "; "), "healthy")
}

func (r *Report) printRides(p *Printer) {
	if r.Rides == nil {
		return
	}
	for _, phase := range r.Rides.Phases {
		p.row("nearest driver", "%d claims, p50 %s, p99 %s: %s", phase.Claims, phase.P50, phase.P99, phase.Name)
	}
	if len(r.Rides.Wrong) > 0 {
		p.row("offers", "WRONG: %s", r.Rides.Wrong[0])
	} else {
		p.row("offers", "ok: %d were each heard once, by a free driver, and %d trips each got one driver", r.Rides.Offers, r.Rides.Trips)
	}
}
