package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/check"
	"github.com/tarrow/holdfast/internal/lab/load"
	"github.com/tarrow/holdfast/internal/lab/scenario"
)

var labOutput = scenario.NewPrinter(os.Stdout)

type reportFlags struct {
	JSON string `name:"json" group:"Results" placeholder:"FILE" help:"Also write the report as JSON, with figures for each group and moment."`
}

func (f reportFlags) deliver(report *scenario.Report) error {
	report.Print(labOutput)
	if f.JSON == "" {
		return report.Err()
	}
	return errors.Join(report.Err(), report.Save(f.JSON))
}

type evidenceFlags struct {
	reportFlags
	Out string `group:"Results" placeholder:"DIR" help:"Keep the history and logs here. Otherwise they are kept only if the run fails."`
}

func (f evidenceFlags) conduct(ctx context.Context, run func(dir string) (*scenario.Report, error)) (err error) {
	dir := f.Out
	if dir == "" {
		temporary, errMake := lab.NewTempDir("")
		if errMake != nil {
			return errMake
		}
		dir = temporary.Path
		defer func() {
			if err == nil || ctx.Err() != nil {
				temporary.Remove()
			} else {
				temporary.Keep()
				err = fmt.Errorf("%w\nThe history and logs are in %s", err, dir)
			}
		}()
	}
	report, err := run(dir)
	if err != nil {
		return err
	}
	return f.deliver(report)
}

// scenarioFlags override a scenario's settings.
type scenarioFlags struct {
	Rate     float64       `help:"Requests a second."`
	Duration time.Duration `help:"How long the load runs. Faults move in proportion."`
	Nodes    int           `help:"Nodes in the cluster."`
	Groups   int           `help:"Consensus groups."`
	Seed     uint64        `help:"Seeds the requests and the random faults."`
	Binary   string        `type:"existingfile" xor:"nodes" placeholder:"FILE" help:"Run this holdfast program as the nodes."`
	Control  bool          `xor:"nodes" help:"Build nodes without the defences that the scenario tests, and expect a missed mark. Needs Go and the source."`
	Set      []string      `sep:"none" placeholder:"YAML" help:"Change any other setting, as in --set 'cluster: {no-relay: true}'."`
	evidenceFlags
}

func (f scenarioFlags) run(ctx context.Context, name string) error {
	s, err := scenario.Find(name)
	if err != nil {
		return err
	}
	for _, text := range f.Set {
		if err := s.Amend([]byte(text)); err != nil {
			return err
		}
	}
	s.Stretch(cmp.Or(f.Duration, s.Pace.Duration))
	s.Pace.Rate, s.Workload.Seed = cmp.Or(f.Rate, s.Pace.Rate), cmp.Or(f.Seed, s.Workload.Seed)
	s.Cluster.Nodes, s.Cluster.Groups = cmp.Or(f.Nodes, s.Cluster.Nodes), cmp.Or(f.Groups, s.Cluster.Groups)
	s.Cluster.Binary = cmp.Or(f.Binary, s.Cluster.Binary)
	run := scenario.Run
	if f.Control {
		run = scenario.RunControl
	}
	return f.conduct(ctx, func(dir string) (*scenario.Report, error) { return run(ctx, *s, dir, labOutput) })
}

type labRunCommand struct {
	Scenario string `arg:"" help:"A name from lab list, or a .yaml file of your own."`
	scenarioFlags
}

func (c *labRunCommand) Run(ctx context.Context) error { return c.run(ctx, c.Scenario) }

type labDemoCommand struct{ scenarioFlags }

func (c *labDemoCommand) Run(ctx context.Context) error { return c.run(ctx, "demo") }

type labSoakCommand struct{ scenarioFlags }

func (c *labSoakCommand) Run(ctx context.Context) error { return c.run(ctx, "soak") }

type labListCommand struct{}

func (labListCommand) Run() error {
	for _, name := range scenario.Names() {
		s, err := scenario.Find(name)
		if err != nil {
			return err
		}
		fmt.Printf("%-20s %s\n", name, s.Why)
	}
	return nil
}

type labLoadCommand struct {
	Pace    load.Pace `embed:""`
	HotRate float64   `help:"More requests a second, all to one city, during the second half of the load."`

	labName
	Cluster      string    `group:"Another cluster" type:"existingfile" placeholder:"FILE" help:"Load the cluster that this file describes, instead of the lab's."`
	PasswordFile string    `group:"Another cluster" placeholder:"FILE" help:"Holds its password."`
	Zone         string    `group:"Another cluster" help:"Play only this zone's share of the clients and the rate. Needs --name and --out."`
	Name         string    `group:"Another cluster" help:"A new word, the same for all zones, that goes into every key."`
	Start        time.Time `group:"Another cluster" placeholder:"TIME" help:"Begin at this RFC 3339 time, so that the zones begin together."`
	Stocked      bool      `group:"Another cluster" help:"Skip the storing of the stock. The cluster must hold it under the same --name, with no write since."`
	Unwatched    bool      `group:"Another cluster" help:"Do not poll the nodes for changes of leader, as when another sender does."`

	Workload load.Workload `embed:"" group:"Workload"`
	evidenceFlags
}

func (*labLoadCommand) Help() string {
	return "By default 600 clients send 1,600 requests a second for 20 s: 79% reads, 15% puts, 4% assignments " +
		"and 2% increments, skewed over 600 cities of 1,000 drivers. The keys stay in the cluster afterwards."
}

// BeforeApply sets the defaults, which flags then replace.
func (c *labLoadCommand) BeforeApply() error {
	c.Workload, c.Pace = load.Dispatch(), load.Pace{Rate: 1600, Duration: 20 * time.Second}
	return nil
}

func (c *labLoadCommand) Run(ctx context.Context) error {
	if c.Zone != "" && (c.Name == "" || c.Out == "") {
		return errors.New("with --zone, give every zone the same --name, and each its own --out for lab check")
	}
	target, err := c.target(ctx)
	if err != nil {
		return err
	}
	if half := c.Pace.Duration / 2; c.HotRate > 0 {
		c.Pace.Surges = []load.Surge{{At: half, For: half, Rate: c.HotRate, Hot: true}}
	}
	drive := scenario.Drive{Target: target, Workload: c.Workload, Pace: c.Pace, Start: c.Start, Stocked: c.Stocked, Unwatched: c.Unwatched}
	return c.conduct(ctx, func(dir string) (*scenario.Report, error) { return drive.Run(ctx, dir, labOutput) })
}

func (c *labLoadCommand) target(ctx context.Context) (target load.Target, err error) {
	card := lab.Card{ClusterFile: c.Cluster}
	if c.Cluster == "" {
		card, err = lab.FindCard(ctx, c.Lab)
	} else {
		card.Password, err = api.ReadPassword(c.PasswordFile)
	}
	if err != nil {
		return target, err
	}
	config, err := cluster.Load(card.ClusterFile)
	return load.Target{Cluster: config, Password: card.Password, Zone: c.Zone, Name: c.Name}, err
}

type labCheckCommand struct {
	Dirs       []string                 `arg:"" help:"The --out directory of every zone's lab load."`
	ClockAhead map[string]time.Duration `placeholder:"DIR=OFFSET" help:"How far the clock of a directory's machine was ahead of the others', as in b=36ms or c=-2ms. Repeat it for each."`
	ClockError time.Duration            `default:"1ms" help:"How far any machine's clock may have been from true, once its offset is taken off."`
	reportFlags
}

func (c *labCheckCommand) Run(ctx context.Context) error {
	report, err := scenario.Merge(ctx, check.Clocks{Ahead: c.ClockAhead, Error: c.ClockError}, c.Dirs, labOutput)
	if err != nil {
		return err
	}
	return c.deliver(report)
}

type labSumCommand struct {
	Dirs []string      `arg:"" help:"The --out directory of every sender's lab load. Only its tally.json is read."`
	From time.Duration `help:"Leave out the requests that fell due earlier in the load, which needs a --window."`
	To   time.Duration `help:"Leave out those that fell due from then on."`
	reportFlags
}

func (c *labSumCommand) Run() error {
	total, err := scenario.Sum(c.Dirs)
	if err == nil && (c.From != 0 || c.To != 0) {
		total, err = total.Between(c.From, cmp.Or(c.To, total.Duration))
	}
	if err != nil {
		return err
	}
	return c.deliver(&scenario.Report{Scenario: "load", Load: total.Summarize()})
}
