package scenario

import (
	"context"
	"fmt"
	"time"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/load"
)

// levelWithin is how soon a replica that keeps up has applied what was just committed.
const levelWithin = 500 * time.Millisecond

// stock stores the keys that are to be cold. If some expire, it waits until that falls in the middle of the load.
func (t *trial) stock(ctx context.Context) error {
	w, began := t.Workload, time.Now()
	if w.Stock+w.Expiring == 0 {
		return nil
	}
	t.out.Say("storing %d keys", w.Cities*(w.Stock+w.Expiring))
	expiry, err := t.clients.Stock(ctx)
	if err == nil {
		err = t.cluster.WaitCaughtUp(ctx)
	}
	if err != nil {
		return err
	}
	t.out.Say("that took %.1f s", time.Since(began).Seconds())
	lab.Sleep(ctx, t.Rest)
	began = time.Now()
	if err := t.cluster.Limit(ctx); err != nil {
		return err
	}
	t.out.Say("the nodes were killed, and were ready again with nothing in memory in %.1f s", time.Since(began).Seconds())
	t.clients.Warm(ctx)
	if w.Expiring > 0 {
		early := time.Until(expiry) - t.Pace.Duration/2
		if early < 0 {
			return fmt.Errorf("the keys expire %s too soon for the load; raise expire-in", -early.Round(time.Second))
		}
		lab.Sleep(ctx, early)
	}
	return nil
}

// markExpiry makes the time after the keys have expired a fault window.
func (t *trial) markExpiry(loading context.Context) {
	if t.Workload.Expiring > 0 && lab.Sleep(loading, t.Pace.Duration/2) {
		defer t.clients.MarkFault()()
		<-loading.Done()
	}
}

// timeCatchUp follows the last fault. The group goes on committing while a replica
// catches up, so it waits again and again, until the wait is short.
func (t *trial) timeCatchUp(loading context.Context) {
	if t.Pass.CatchUp == 0 {
		return
	}
	t.report.CatchUp = load.Infinite
	for healed, round := time.Now(), time.Now(); t.cluster.WaitCaughtUp(loading) == nil; round = time.Now() {
		if time.Since(round) < levelWithin {
			t.report.CatchUp = load.Latency(time.Since(healed))
			return
		}
	}
}
