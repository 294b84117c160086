package scenario

import (
	"context"
	"fmt"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/load"
)

// levelWithin is how soon a replica that keeps up has applied what was just committed.
const levelWithin = 500 * time.Millisecond

const stockProgressEvery = 5 * time.Second

// imageLoadName is part of every key of an image, so that later runs find them.
const imageLoadName = "in-image"

func (t *trial) planStock() {
	t.Cluster.LimitLater = t.Workload.Stock+t.Workload.Expiring > 0
	if _, err := os.Stat(t.Image); err == nil {
		t.Cluster.Image = t.Image
	}
}

func (t *trial) storeStock(ctx context.Context) error {
	began := time.Now()
	t.out.Say("storing %d keys", t.Workload.Cities*t.Workload.Stock)
	if err := storeStock(ctx, t.clients, t.out); err != nil {
		return err
	}
	if err := t.cluster.WaitCaughtUp(ctx); err != nil {
		return err
	}
	t.out.Say("that took %.1f s", time.Since(began).Seconds())
	if lab.Sleep(ctx, t.Rest); t.Image == "" {
		return nil
	}
	return t.cluster.SaveImage(t.Image)
}

// storeStock shows its progress, which tells a slow cluster from one that has stalled.
func storeStock(ctx context.Context, clients *load.Generator, out *Printer) error {
	storing, stored := context.WithCancel(ctx)
	defer stored()
	go func() {
		var before int64
		for began, last := time.Now(), time.Now(); lab.Sleep(storing, stockProgressEvery); {
			if keys, err := clients.CountKeys(storing); err == nil {
				out.Say("%5.0fs  %9d keys stored  %7.0f keys/s", time.Since(began).Seconds(), keys, float64(keys-before)/time.Since(last).Seconds())
				before, last = keys, time.Now()
			}
		}
	}()
	return clients.Stock(ctx)
}

// stock stores the keys that are to be cold. If some expire, it waits until that falls in the middle of the load.
func (t *trial) stock(ctx context.Context) error {
	w := t.Workload
	if w.Stock+w.Expiring == 0 {
		return nil
	}
	expiry, err := t.clients.StoreExpiring(ctx)
	if err == nil && t.Cluster.Image == "" {
		err = t.storeStock(ctx)
	}
	if err != nil {
		return err
	}
	began := time.Now()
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

// removeKeys deletes the keys that the workload says, half way through the load, which is also when any expire.
// The rest of the load is a fault window, since compactions follow, unless the scenario says UntilGone.
func (t *trial) removeKeys(loading context.Context) error {
	w := t.Workload
	doomed := int64(w.Cities * (w.Expiring + w.Deleting))
	if doomed == 0 {
		return nil
	}
	const early = 200 * time.Millisecond // so that none has expired when they are counted
	lab.Sleep(loading, t.Pace.Duration/2-early)
	before, err := t.clients.CountKeys(loading)
	if err != nil {
		return err
	}
	lab.Sleep(loading, early)
	defer t.clients.MarkFault()()
	began, gone := time.Now(), int64(0)
	var deleting errgroup.Group
	deleting.Go(func() error { return t.clients.DeleteStock(loading) })
	for enough := doomed * 99 / 100; gone < enough && lab.Sleep(loading, early/2); { // the load adds a few keys
		if left, err := t.clients.CountKeys(loading); err == nil {
			gone = before - left
		}
	}
	t.out.Say("removed %d of %d keys in %.1f s", gone, doomed, time.Since(began).Seconds())
	if err := deleting.Wait(); err != nil && loading.Err() == nil {
		return err
	}
	if !t.UntilGone {
		<-loading.Done()
	}
	return nil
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
