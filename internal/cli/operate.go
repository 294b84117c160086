package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/admin/operate"
)

// operationFlags are shared by the commands that move replicas or leaders.
type operationFlags struct {
	privilegedFlags
	Parallel int           `default:"8" placeholder:"N" help:"How many groups to change at once (default ${default})."`
	Patience time.Duration `default:"1m" placeholder:"DURATION" help:"Give up after this long with no step taken and no data being copied (default ${default})."`
}

// operator connects to a cluster that must have the named nodes.
func (f operationFlags) operator(names []string) (o operate.Operator, _ *api.Client, _ error) {
	config, client, err := f.connect()
	if err != nil {
		return o, nil, err
	}
	for _, name := range names {
		if _, err := config.Named(name); err != nil {
			return o, nil, err
		}
	}
	if f.Parallel < 1 {
		return o, nil, errors.New("give --parallel as 1 or more")
	}
	return operate.Operator{Nodes: client, Cluster: config, Parallel: f.Parallel, Patience: f.Patience, Progress: os.Stdout}, client, nil
}

// reach drives the cluster to a goal that concerns the named nodes.
func (f operationFlags) reach(ctx context.Context, goal operate.Goal, done string, names ...string) error {
	return f.reachEmptying(ctx, "", goal, done, names...)
}

// reachEmptying is reach for a goal that leaves a node without replicas.
func (f operationFlags) reachEmptying(ctx context.Context, emptied string, goal operate.Goal, done string, names ...string) error {
	operator, client, err := f.operator(names)
	if err != nil {
		return err
	}
	release := operate.HoldWhileMoving(ctx, client, operator.Cluster, emptied, names)
	defer release()
	if err := operator.Run(ctx, goal); err != nil {
		return err
	}
	f.warnOfFirstFile(operator.Cluster, emptied)
	_, err = fmt.Println("done:", done)
	return err
}

const (
	newNodeHelp = "First start the new node on an empty directory, with `serve --seed` and `--zone`. "
	resumeHelp  = "Each replica joins as a learner and catches up before the old one is removed. It is safe to " +
		"interrupt this command: run it again to resume."
)

type addCommand struct {
	Node string `arg:"" help:"The node that is to take replicas."`
	operationFlags
}

func (*addCommand) Help() string { return newNodeHelp + resumeHelp }

func (c *addCommand) Run(ctx context.Context) error {
	return c.reach(ctx, operate.Add(c.Node), c.Node+" holds its share of replicas; `holdfast balance` gives it groups to lead", c.Node)
}

type replaceCommand struct {
	Old string `arg:"" help:"The node to retire. It may be dead."`
	New string `arg:"" help:"The node that takes its replicas, usually in the same zone."`
	operationFlags
}

func (*replaceCommand) Help() string { return newNodeHelp + resumeHelp }

func (c *replaceCommand) Run(ctx context.Context) error {
	return c.reachEmptying(ctx, c.Old, operate.Replace(c.Old, c.New), retired(c.Old), c.Old, c.New)
}

type drainCommand struct {
	Node string `arg:"" help:"The node to empty. It may be dead."`
	// Force empties a node when no other can take its replicas. It gains no speed, and nothing was measured.
	// It is off because the groups then survive fewer failures. Give it only to shrink a cluster below its
	// number of replicas. See journal/regrown-groups.md.
	Force bool `help:"Remove the node's replicas with none in their place. That leaves its groups short of voters, and less able to survive a failure."`
	operationFlags
}

func (*drainCommand) Help() string {
	return "Replicas go to the least loaded nodes that the zone rule allows, but never to an empty one. " + resumeHelp
}

func (c *drainCommand) Run(ctx context.Context) error {
	if c.Force {
		return c.reachEmptying(ctx, c.Node, operate.Evict(c.Node), retired(c.Node)+"; fill its groups with `holdfast add`", c.Node)
	}
	return c.reachEmptying(ctx, c.Node, operate.Drain(c.Node), retired(c.Node), c.Node)
}

func retired(name string) string {
	return name + " holds no replica and may be switched off; if it is gone for good, run `holdfast forget " + name + "`"
}

type moveLeaderCommand struct {
	Group int    `arg:"" help:"The group's number."`
	To    string `arg:"" help:"The voter that is to lead it."`
	operationFlags
}

func (c *moveLeaderCommand) Run(ctx context.Context) error {
	return c.reach(ctx, operate.MoveLeader(c.Group, c.To), fmt.Sprintf("%s leads group %d", c.To, c.Group), c.To)
}

type balanceCommand struct {
	operationFlags
}

func (*balanceCommand) Help() string {
	return "A leader that keeps its majority never moves by itself, so restarts and failures leave some nodes " +
		"leading more than their share."
}

func (c *balanceCommand) Run(ctx context.Context) error {
	return c.reach(ctx, operate.BalanceLeaders, "the leaders are spread evenly")
}
