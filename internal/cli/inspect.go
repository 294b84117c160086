package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/admin/doctor"
	"github.com/tarrow/holdfast/internal/admin/overview"
	"github.com/tarrow/holdfast/internal/cluster"
)

type statusCommand struct {
	clusterFlags
	Groups bool `help:"List every group, and not only the busiest and those that need attention."`
	// Keys shows what is behind a hot or a large group. It is off because the names of keys may be private;
	// give it with the password of a user who may scan. See journal/seeing-load.md.
	Keys    bool `help:"Also list the hottest and the largest keys. It needs --password-file, and the right to scan."`
	Clients bool `help:"Also list the busiest users and clients. It needs --password-file, and the right to operate."`
	optionalLogin
	JSON bool `name:"json" help:"Print JSON, with every node and group."`
}

// optionalLogin is for the commands that show private names only to those who have the right.
type optionalLogin struct {
	PasswordFile string `env:"HOLDFAST_PASSWORD_FILE" placeholder:"FILE" help:"To see private names: holds the nodes' password, or the password of --user."`
	User         string `default:"default" env:"HOLDFAST_USER" placeholder:"NAME" help:"To see private names: a user of the nodes' users file."`
}

func (c *statusCommand) connect() (*cluster.Config, *api.Client, error) {
	switch {
	case !c.Keys && !c.Clients:
		return c.inspect()
	case c.PasswordFile == "":
		return nil, nil, errors.New("give --password-file with --keys or --clients, since the names of keys and users may be private")
	}
	return privilegedFlags{c.clusterFlags, c.PasswordFile, c.User}.connect()
}

func (c *statusCommand) Run(ctx context.Context) error {
	config, client, err := c.connect()
	if err != nil {
		return err
	}
	survey := client.Survey(ctx, config)
	summary := overview.New(survey)
	if c.Keys {
		keys, _, err := client.NotableKeys(ctx, config.Nodes) // the table of nodes shows those that do not answer
		if summary.Keys = &keys; err != nil {
			return err
		}
	}
	if c.Clients {
		usage, err := client.Usage(ctx, config.Nodes)
		if summary.Usage = &usage; err != nil {
			return err
		}
	}
	if c.JSON {
		err = printJSON(summary)
	} else {
		err = summary.Print(os.Stdout, c.Groups)
	}
	if err == nil && len(survey.Statuses) == 0 {
		err = errors.New("no node answered")
	}
	return err
}

type doctorCommand struct {
	clusterFlags
	optionalLogin
	JSON  bool `name:"json" help:"Print the findings as JSON."`
	Lines bool `help:"Also print the state and the traffic of each line between zones. With --json, print only those."`
}

func (*doctorCommand) Help() string {
	return "Looks at every node's links, disk, clock and groups for a few seconds. It prints nothing and " +
		"exits 0 if all is well; otherwise it prints a line for each finding and exits 1."
}

func (c *doctorCommand) Run(ctx context.Context) error {
	config, client, err := c.inspect()
	if err != nil {
		return err
	}
	findings, lines := doctor.Examine(ctx, client, config)
	if ctx.Err() != nil {
		return errors.New("interrupted")
	}
	if password, err := api.ReadPassword(c.PasswordFile); err == nil {
		doctor.NameFloods(ctx, client.As(c.User, password), config, findings)
	}
	if err = c.print(findings, lines); err == nil && len(findings) > 0 {
		os.Exit(1)
	}
	return err
}

func (c *doctorCommand) print(findings []doctor.Finding, lines []doctor.Line) error {
	switch {
	case c.JSON && c.Lines:
		return printJSON(lines)
	case c.JSON:
		return printJSON(findings)
	}
	for _, finding := range findings {
		fmt.Println(finding.Text)
	}
	if c.Lines {
		return doctor.PrintLines(os.Stdout, lines)
	}
	return nil
}

type historyCommand struct {
	clusterFlags
	Since time.Duration `default:"1h" placeholder:"DURATION" help:"How far to look back (default ${default})."`
	Group *int          `placeholder:"N" help:"Show only this group."`
	JSON  bool          `name:"json" help:"Print JSON."`
}

func (*historyCommand) Help() string {
	return "Each node keeps its last few thousand events in memory, and writes every one to its log."
}

func (c *historyCommand) Run(ctx context.Context) error {
	config, client, err := c.inspect()
	if err != nil {
		return err
	}
	events, unreachable := client.History(ctx, config.Nodes, c.Since)
	for _, n := range config.Nodes {
		if reason, failed := unreachable[n.Name]; failed {
			fmt.Fprintf(os.Stderr, "%s does not answer (%s), so its events are missing\n", n.Name, reason)
		}
	}
	if len(unreachable) == len(config.Nodes) {
		return errors.New("no node answers; check the cluster file and the network")
	}
	if c.Group != nil {
		events = slices.DeleteFunc(events, func(e api.Event) bool { return e.Group != *c.Group })
	}
	if c.JSON {
		return printJSON(events)
	}
	return overview.PrintHistory(os.Stdout, events)
}

type slowlogCommand struct {
	privilegedFlags
	Count uint `default:"40" placeholder:"N" help:"How many to show (default ${default})."`
	JSON  bool `name:"json" help:"Print JSON, with times in nanoseconds."`
}

func (c *slowlogCommand) Run(ctx context.Context) error {
	config, client, err := c.connect()
	if err != nil {
		return err
	}
	entries, unreachable, err := client.SlowCommands(ctx, config.Nodes)
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(unreachable)) {
		fmt.Fprintf(os.Stderr, "%s does not answer (%s), so its commands are missing\n", name, unreachable[name])
	}
	if entries = entries[:min(uint(len(entries)), c.Count)]; c.JSON {
		return printJSON(entries)
	}
	return overview.PrintSlowCommands(os.Stdout, entries)
}

func printJSON(value any) error {
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}
