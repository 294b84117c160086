package main

import (
	"context"
	"fmt"
	"time"

	"github.com/alecthomas/kong"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/proxy"
)

// Each subcommand that injects a fault is named after its lab.Kind.
type labFaultCommand struct {
	labName
	Link     linkFault   `cmd:"" help:"Harm the packets from some nodes to others."`
	Client   clientFault `cmd:"" help:"Delay or block the nodes' client connections (lab up --client-proxy)."`
	Kill     nodeFault   `cmd:"" help:"End nodes with SIGKILL. Healing starts them again."`
	Stop     nodeFault   `cmd:"" help:"End nodes with SIGTERM."`
	Restart  nodeFault   `cmd:"" help:"Stop and start nodes in turn, waiting until each is ready."`
	Pause    nodeFault   `cmd:"" help:"Pause nodes with SIGSTOP."`
	Stutter  nodeFault   `cmd:"" help:"Pause nodes for 5 to 50 ms at a time, a tenth of the time, as a crowded hypervisor may."`
	Freeze   nodeFault   `cmd:"" help:"Pause nodes and stop their monotonic clocks, as a hypervisor may (lab up --faulty)."`
	Wipe     nodeFault   `cmd:"" help:"Kill nodes and empty their disks."`
	Rollback nodeFault   `cmd:"" help:"Copy the nodes' disks now. Healing restarts them on the copies."`
	Corrupt  nodeFault   `cmd:"" help:"Kill nodes and flip a bit in each of their files."`
	PowerCut nodeFault   `cmd:"" help:"Kill nodes and remove their seals. With lab up --faulty, also tear their unsynced writes."`
	Stall    nodeFault   `cmd:"" help:"Make the nodes' disks hang (lab up --faulty)."`
	Full     nodeFault   `cmd:"" help:"Fill the nodes' disks (lab up --faulty)."`
	Clock    clockFault  `cmd:"" help:"Move the nodes' wall clocks (lab up --faulty)."`

	List listFaults `cmd:"" help:"List the faults in force."`
	Heal healFaults `cmd:"" help:"Heal one fault, or all."`
}

func (*labFaultCommand) Help() string {
	return "Select nodes as n3, all, zone:a, leader, follower:0, leader-zone or other-zone:0."
}

type faultFlags struct {
	For   time.Duration `help:"Heal the fault after this long."`
	Group int           `help:"The group whose leader and followers are meant."`
}

func (f faultFlags) inject(ctx context.Context, parsed *kong.Context, parent *labFaultCommand, fault lab.Fault) error {
	card, err := lab.FindCard(ctx, parent.Lab)
	if err != nil {
		return err
	}
	fault.Kind, fault.Group = lab.Kind(parsed.Selected().Name), f.Group
	entry, err := card.Add(ctx, lab.Entry{Fault: fault, For: f.For})
	if err == nil {
		printFault(entry)
	}
	return err
}

func printFault(e lab.Entry) { fmt.Printf("fault %d: %s\n", e.ID, e.Fault) }

type linkFault struct {
	From []string `required:"" placeholder:"NODES" help:"The senders, such as n0,n1 or zone:a or leader."`
	To   []string `required:"" placeholder:"NODES" help:"The receivers."`
	Both bool     `help:"Harm the way back too."`
	proxy.Condition
	faultFlags
}

func (c *linkFault) Run(ctx context.Context, parsed *kong.Context, parent *labFaultCommand) error {
	return c.inject(ctx, parsed, parent, lab.Fault{From: c.From, To: c.To, Both: c.Both, Condition: c.Condition})
}

type nodeFault struct {
	Nodes []string `arg:"" help:"Such as n3, all, zone:a, leader or follower:0."`
	faultFlags
}

func (c *nodeFault) Run(ctx context.Context, parsed *kong.Context, parent *labFaultCommand) error {
	return c.inject(ctx, parsed, parent, lab.Fault{Nodes: c.Nodes})
}

type clientFault struct {
	nodeFault
	Delay time.Duration `help:"Hold bytes this long, each way."`
	Block bool          `help:"Hold them until the fault is healed."`
}

func (c *clientFault) Run(ctx context.Context, parsed *kong.Context, parent *labFaultCommand) error {
	return c.inject(ctx, parsed, parent, lab.Fault{Nodes: c.Nodes, Condition: proxy.Condition{Delay: c.Delay, Block: c.Block}})
}

type clockFault struct {
	nodeFault
	Jump time.Duration `required:"" help:"How far, such as --jump=3h or --jump=-3h."`
}

func (c *clockFault) Run(ctx context.Context, parsed *kong.Context, parent *labFaultCommand) error {
	return c.inject(ctx, parsed, parent, lab.Fault{Nodes: c.Nodes, Jump: c.Jump})
}

type listFaults struct{}

func (listFaults) Run(ctx context.Context, parent *labFaultCommand) error {
	card, err := lab.FindCard(ctx, parent.Lab)
	if err != nil {
		return err
	}
	entries, err := card.List(ctx)
	for _, e := range entries {
		printFault(e)
	}
	return err
}

type healFaults struct {
	ID int `arg:"" optional:"" help:"The fault's number; leave it out to heal all."`
}

func (c *healFaults) Run(ctx context.Context, parent *labFaultCommand) error {
	card, err := lab.FindCard(ctx, parent.Lab)
	if err != nil {
		return err
	}
	return card.Heal(ctx, c.ID)
}
