package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/check"
	"github.com/tarrow/holdfast/internal/lab/load"
	"github.com/tarrow/holdfast/internal/lab/rides"
)

// capacityProbe is the closed loop by which a relative scenario measures capacity.
var capacityProbe = load.Pace{Closed: 2048, Duration: 5 * time.Second}

// Run runs a scenario, and leaves the history and the nodes' logs in dir. An
// error means that the run could not be made; the report says if it passed.
func Run(ctx context.Context, s Scenario, dir string, out *Printer) (*Report, error) {
	report, err := s.run(ctx, dir, out)
	if err == nil {
		report.Missed = append(report.Missed, s.missed(report)...)
	}
	return report, err
}

// run judges the answers, and leaves the marks to its caller.
func (s Scenario) run(ctx context.Context, dir string, out *Printer) (*Report, error) {
	out.Say("%s: %s", s.Name, s.Why)
	recorder, err := check.NewRecorder(dir)
	if err != nil {
		return nil, err
	}
	report := &Report{Scenario: s.Name, Seed: s.Workload.Seed}
	s.Cluster.Logs, s.Cluster.Seed = filepath.Join(dir, "logs"), s.Workload.Seed
	err = (&trial{Scenario: s, report: report, out: out}).conduct(ctx, recorder)
	if err := cmp.Or(ctx.Err(), err, recorder.Close()); err != nil {
		return nil, err
	}
	if err := report.check(ctx, out, check.Clocks{}, dir); err != nil {
		return nil, err
	}
	return report, nil
}

// trial is a scenario under way.
type trial struct {
	Scenario
	report  *Report
	out     *Printer
	cluster *lab.Cluster
	clients *load.Generator
	town    *rides.Town
}

func (t *trial) conduct(ctx context.Context, recorder *check.Recorder) (err error) {
	began := time.Now()
	t.planStock()
	if t.cluster, err = lab.Start(ctx, t.Cluster); err != nil {
		return err
	}
	defer t.cluster.Close()
	config := t.cluster.Config()
	t.report.StartSeconds = time.Since(began).Seconds()
	t.out.Say("%d nodes with %d groups were ready in %.1f s", len(config.Nodes), config.Groups, t.report.StartSeconds)

	heaviest := t.Pace
	if t.Relative {
		heaviest = capacityProbe
	}
	target := load.Target{Cluster: config, Password: t.cluster.Password}
	if t.Image != "" {
		target.Name = imageLoadName
	}
	if t.clients, err = load.Connect(ctx, target, t.Workload, heaviest, recorder); err != nil {
		return err
	}
	defer t.clients.Close()
	if err := t.prepare(ctx); err != nil {
		return err
	}
	errFaults := t.loadAndHarm(ctx)
	if t.report.Rides != nil {
		t.report.Missed = append(t.report.Missed, t.report.Rides.Wrong...)
	}

	t.out.Say("waiting for every replica to catch up, then reading every key back")
	errRecovery := t.cluster.WaitCaughtUp(ctx)
	t.clients.ReadBack(ctx)
	// A crash ends every wait, so it would otherwise be reported many times.
	if err := cmp.Or(t.cluster.Crashes(), errors.Join(errFaults, errRecovery)); err != nil {
		t.report.Missed = append(t.report.Missed, err.Error())
	}
	return nil
}

// prepare settles what the scenario leaves to be found out from the cluster.
func (t *trial) prepare(ctx context.Context) error {
	if config := t.cluster.Config(); t.Chaos {
		t.Faults = slices.Concat(t.Faults, chaos(t.Workload.Seed, len(config.Nodes), config.Groups, t.Pace.Duration))
	}
	if err := t.stock(ctx); err != nil {
		return err
	}
	if err := t.foundTown(ctx); err != nil {
		return err
	}
	if t.Relative {
		capacity := t.clients.Run(ctx, capacityProbe).Summarize().Goodput
		t.out.Say("a closed loop measured a capacity of %.0f requests a second", capacity)
		t.report.Capacity, t.Pace.Rate, t.Pace.Surges = capacity, t.Pace.Rate*capacity, slices.Clone(t.Pace.Surges)
		for i := range t.Pace.Surges {
			t.Pace.Surges[i].Rate *= capacity
		}
	}
	victims, err := t.cluster.Select(ctx, 0, t.Pass.OnlyLedBy...)
	if err != nil {
		return fmt.Errorf("only-led-by: %w", err)
	}
	t.report.victims = lab.Names(victims)
	return nil
}

// loadAndHarm returns once the load has ended and every fault has been healed.
func (t *trial) loadAndHarm(ctx context.Context) (errFaults error) {
	var errCommands, errRemoval error
	var running sync.WaitGroup
	t.report.measure(ctx, t.clients, t.Pace, t.out, func(loading context.Context) {
		d := &director{cluster: t.cluster, clients: t.clients, out: t.out, start: time.Now(), window: t.Judged}
		running.Go(func() {
			errFaults = d.play(ctx, loading, t.Faults)
			t.report.Events = d.events
			t.timeCatchUp(loading)
		})
		running.Go(func() { errRemoval = t.removeKeys(loading) })
		running.Go(func() { t.runTown(ctx) })
		running.Go(func() { errCommands = t.runCommands(loading) })
		if t.Reshuffle {
			running.Go(func() { t.reshuffle(loading) })
		}
		t.report.Usage = watchUsage(loading, t.cluster.Nodes())
	})
	if t.report.Capacity > 0 && len(t.Pace.Surges) > 0 {
		t.report.Surge = reportSurge(t.report.Load.Timeline, t.Pace.Surges[0], t.Pace.Duration, t.report.Capacity)
	}
	t.report.Packets = t.cluster.Packets()
	if goodput := t.report.Load.Goodput; goodput > 0 {
		t.report.Usage.MicrosPerOp = t.report.Usage.NodeCores * 1e6 / goodput
	}
	running.Wait()
	return errors.Join(errFaults, errCommands, errRemoval)
}

// measure runs the load and watches the leaders. It calls meanwhile with a
// context that ends with the pace's duration, and waits for it.
func (r *Report) measure(ctx context.Context, clients *load.Generator, pace load.Pace, out *Printer, meanwhile func(loading context.Context)) *load.Tally {
	leaders, stopWatching := watchLeaders(ctx, clients.Cluster)
	loading, stop := context.WithTimeout(ctx, pace.Duration)
	defer stop()
	var running sync.WaitGroup
	running.Go(func() { meanwhile(loading) })
	running.Go(func() { showProgress(loading, out, clients, leaders, pace.Duration) })
	tally := clients.Run(ctx, pace)
	running.Wait()
	r.Load, r.Leaders = tally.Summarize(), stopWatching()
	return tally
}

func showProgress(ctx context.Context, out *Printer, clients *load.Generator, leaders *leaderWatch, duration time.Duration) {
	interval := max(time.Second, duration/20).Round(time.Second)
	before, failedBefore := clients.Progress()
	for elapsed := interval; lab.Sleep(ctx, interval); elapsed += interval {
		answered, failed := clients.Progress()
		out.Say("%5.0fs  %7.0f requests/s   %d failed   %d leader changes",
			elapsed.Seconds(), float64(answered-before)/interval.Seconds(), failed-failedBefore, leaders.changes())
		before = answered
	}
}

// check judges the histories in dirs. Its time limit is generous, and running
// into it leaves the verdict undecided.
func (r *Report) check(ctx context.Context, out *Printer, clocks check.Clocks, dirs ...string) (err error) {
	out.Say("checking the history")
	const perRequest = 50 * time.Microsecond
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute+time.Duration(r.Load.All.Count)*perRequest)
	defer cancel()
	result, err := check.History(ctx, clocks, dirs...)
	if r.Check = &result; result.Verdict != check.OK {
		r.Missed = append(r.Missed, fmt.Sprint("the history is ", result.Verdict))
	}
	return err
}
