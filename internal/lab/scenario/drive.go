package scenario

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/check"
	"github.com/tarrow/holdfast/internal/lab/load"
)

const tallyFile = "tally.json"

// Drive is a load on a cluster that someone else runs.
type Drive struct {
	Target   load.Target
	Workload load.Workload
	Pace     load.Pace
	// Start is when to begin, so that several machines can begin together.
	Start time.Time
	// Stocked says that the cluster already holds the workload's stock under the target's name, and no other key of that name.
	Stocked bool
	// Unwatched spares the nodes the polling for changes of leader, which one of many senders is enough to do.
	Unwatched bool
}

// Run leaves the history and the raw figures in dir. One zone's history makes
// no sense without the others', so it is left for Merge to judge.
func (d Drive) Run(ctx context.Context, dir string, out *Printer) (*Report, error) {
	recorder, err := check.NewRecorder(dir)
	if err != nil {
		return nil, err
	}
	report := &Report{Scenario: "load", Seed: d.Workload.Seed}
	err = d.play(ctx, recorder, report, dir, out)
	if err := cmp.Or(ctx.Err(), err, recorder.Close()); err != nil {
		return nil, err
	}
	if d.Target.Zone != "" {
		return report, nil
	}
	return report, report.check(ctx, out, check.Clocks{}, dir)
}

func (d Drive) play(ctx context.Context, recorder *check.Recorder, report *Report, dir string, out *Printer) error {
	clients, err := load.Connect(ctx, d.Target, d.Workload, d.Pace, recorder)
	if err != nil {
		return err
	}
	defer clients.Close()
	if _, err := clients.StoreExpiring(ctx); err != nil {
		return err
	}
	if d.Stocked {
		clients.Warm(ctx)
	} else if err := storeStock(ctx, clients, out); err != nil {
		return err
	}
	lab.Sleep(ctx, time.Until(d.Start))
	var tally *load.Tally
	if d.Unwatched {
		tally = clients.Run(ctx, d.Pace)
		report.Load = tally.Summarize()
	} else {
		tally = report.measure(ctx, clients, d.Pace, out, func(context.Context) {})
	}
	out.Say("reading every key back")
	clients.ReadBack(ctx)
	return writeJSON(filepath.Join(dir, tallyFile), tally)
}

// Merge judges, as one run, the directories that the zones' drives left.
func Merge(ctx context.Context, clocks check.Clocks, dirs []string, out *Printer) (*Report, error) {
	total, err := Sum(dirs)
	if err != nil {
		return nil, err
	}
	report := &Report{Scenario: "load", Load: total.Summarize()}
	return report, report.check(ctx, out, clocks, dirs...)
}

// Sum adds up the figures that drives left, which must have begun together.
func Sum(dirs []string) (total *load.Tally, _ error) {
	for _, dir := range dirs {
		tally := new(load.Tally)
		text, err := os.ReadFile(filepath.Join(dir, tallyFile))
		if err := cmp.Or(err, json.Unmarshal(text, tally)); err != nil {
			return nil, fmt.Errorf("%s holds no finished load: %w", dir, err)
		}
		switch {
		case total == nil:
			total = tally
		case tally.Duration != total.Duration:
			return nil, fmt.Errorf("the load in %s ran for %s and the first for %s; name the parts of one run", dir, tally.Duration, total.Duration)
		case tally.Window != total.Window:
			return nil, fmt.Errorf("the load in %s has windows of %s and the first of %s; name the parts of one run", dir, tally.Window, total.Window)
		default:
			total.Merge(tally)
		}
	}
	return total, nil
}

func writeJSON(path string, value any) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(text, '\n'), 0o644)
}
