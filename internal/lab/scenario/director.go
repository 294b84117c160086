package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/load"
)

const (
	// respite lets a restarted node install its signal handlers before its next fault.
	respite = 500 * time.Millisecond
	// operatorDelay is how long a node that may need an operator is left to recover alone.
	operatorDelay = 10 * time.Second
	// rollbackWindow is how long a rollback, which strikes as it ends, counts as a fault.
	rollbackWindow = 10 * time.Second
)

// Event is something that the lab did during a run.
type Event struct {
	Second float64 `json:"at_s"`
	What   string  `json:"what"`
}

// director injects a run's faults on time, with two exceptions. A node suffers
// one fault at a time. And after a fault has destroyed disks, no other does
// until those nodes are ready again, so chance never destroys a majority.
type director struct {
	cluster *lab.Cluster
	clients *load.Generator
	out     *Printer
	start   time.Time
	window  Span

	nodeTurns []sync.Mutex
	diskTurn  sync.Mutex

	mu     sync.Mutex
	events []Event
}

// play returns when every fault has been healed. Once loading ends it heals
// those in force, and starts no more.
func (d *director) play(ctx, loading context.Context, faults []Timed) error {
	d.nodeTurns = make([]sync.Mutex, len(d.cluster.Nodes()))
	errs := make([]error, len(faults))
	var playing sync.WaitGroup
	playing.Go(func() {
		if d.window.For > 0 && lab.Sleep(loading, time.Until(d.start.Add(d.window.At))) {
			defer d.clients.MarkFault()()
			lab.Sleep(loading, d.window.For)
		}
	})
	for i, f := range faults {
		playing.Go(func() {
			if lab.Sleep(loading, time.Until(d.start.Add(f.At))) {
				if err := d.takeTurn(ctx, loading, f); err != nil {
					errs[i] = fmt.Errorf("%s, due at %s: %w", f.Fault, f.At, err)
				}
			}
		})
	}
	playing.Wait()
	return errors.Join(errs...)
}

func (d *director) takeTurn(ctx, loading context.Context, f Timed) error {
	if f.Kind.DestroysDisk() {
		d.diskTurn.Lock()
		defer d.diskTurn.Unlock()
	}
	nodes, err := d.cluster.Select(ctx, f.Group, f.Nodes...)
	if err != nil {
		return err
	}
	f.Nodes = lab.Names(nodes)
	if f.Kind != lab.Clock && f.Kind != lab.Client {
		for _, n := range slices.SortedFunc(slices.Values(nodes), func(a, b *lab.Node) int { return int(a.ID) - int(b.ID) }) {
			d.nodeTurns[n.ID-1].Lock()
			defer d.nodeTurns[n.ID-1].Unlock()
		}
	}
	if loading.Err() != nil {
		return nil
	}
	justRebooted := slices.DeleteFunc(slices.Clone(nodes), (*lab.Node).RemembersTheNodes)
	if err := d.inflict(ctx, loading, f); err != nil {
		return err
	}
	if f.Kind.DestroysDisk() {
		for _, n := range justRebooted {
			err = errors.Join(err, d.vouchIfItWaits(ctx, n))
		}
		for _, n := range nodes {
			err = errors.Join(err, n.WaitReady(ctx))
		}
	}
	lab.Sleep(loading, respite)
	return err
}

// vouchIfItWaits plays the operator for a node that has both rebooted and lost its disk. Unless
// its groups have leaders, they wait until someone vouches for its cluster file.
func (d *director) vouchIfItWaits(ctx context.Context, n *lab.Node) error {
	patient, cancel := context.WithTimeout(ctx, operatorDelay)
	defer cancel()
	if n.WaitReady(patient) == nil {
		return nil
	}
	d.note(time.Now(), "vouch --current-file on "+n.Name)
	return n.VouchForFile(ctx)
}

func (d *director) inflict(ctx, loading context.Context, f Timed) error {
	if f.Kind != lab.Rollback {
		defer d.markFault()()
	}
	began := time.Now()
	injury, err := d.cluster.Inject(ctx, f.Fault)
	if err != nil {
		return err
	}
	d.note(began, injury.String())
	if f.Kind == lab.Restart {
		d.note(time.Now(), "all are ready again")
		return nil
	}
	lab.Sleep(loading, cmp.Or(f.For, math.MaxInt64))
	if f.Kind == lab.Rollback {
		time.AfterFunc(rollbackWindow, d.markFault())
	}
	d.note(time.Now(), "end of "+injury.String())
	return injury.Heal()
}

func (d *director) markFault() (end func()) {
	if d.window.For > 0 {
		return func() {}
	}
	return d.clients.MarkFault()
}

func (d *director) note(when time.Time, what string) {
	event := Event{when.Sub(d.start).Round(time.Millisecond).Seconds(), what}
	d.out.Say("%5.1fs  >> %s", event.Second, what)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.events = append(d.events, event)
}
