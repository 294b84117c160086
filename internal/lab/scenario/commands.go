package scenario

import (
	"context"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/load"
)

// Command is one of the operator's, to be run under load. It begins at its time, or once the one before has ended.
type Command struct {
	At time.Duration
	// Run has its arguments. It is given the cluster file, and the password if Privileged.
	Run        string
	Privileged bool
	// Says is a pattern that its output must match, and Fails says that it must exit with an error.
	Says  string
	Fails bool
}

// CommandRun is when a command ran, from the start of the load.
type CommandRun struct {
	Run   string        `json:"run"`
	Began time.Duration `json:"began_ns"`
	Ended time.Duration `json:"ended_ns"`
}

// runCommands returns what went otherwise than the scenario says. A command must end before the load does.
func (t *trial) runCommands(loading context.Context) error {
	start := time.Now()
	for _, c := range t.Commands {
		args := append(strings.Fields(c.Run), "--cluster", t.cluster.ClusterFile)
		if c.Privileged {
			args = append(args, "--password-file", t.cluster.PasswordFile)
		}
		lab.Sleep(loading, c.At-time.Since(start))
		began := time.Since(start)
		output, err := t.cluster.Run(loading, args...)
		t.report.Commands = append(t.report.Commands, CommandRun{c.Run, began, time.Since(start)})
		t.out.Say("        >> holdfast %s\n%s", c.Run, output)
		if matches, _ := regexp.MatchString(c.Says, output); !matches || (err != nil) != c.Fails {
			return fmt.Errorf("holdfast %s should have said %q, and ended with: %v", c.Run, c.Says, err)
		}
	}
	return nil
}

func (r *Report) printCommands(p *Printer) {
	for _, c := range r.Commands {
		var worst load.Latency
		for _, moment := range between(r.Load.Timeline, c.Began-time.Second, c.Ended) {
			worst = max(worst, moment.P99)
		}
		p.row("command", "%s took %.1f s; the p99 of its worst moment was %s", c.Run, (c.Ended - c.Began).Seconds(), worst)
	}
}
