package main

import (
	"context"
	"fmt"
	"net"
	"os"
	"time"

	"github.com/tarrow/holdfast/internal/cli"
	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/faulty"
)

// labName says which running lab a command means.
type labName struct {
	Lab string `default:"default" placeholder:"NAME" help:"The lab's name, if you run several."`
}

type labUpCommand struct {
	labName
	Nodes    int `default:"5" help:"Nodes, dealt over zones a, b and c."`
	Groups   int `default:"3" help:"Consensus groups."`
	Replicas int `help:"Replicas of each group; the default is 5, or every node if there are fewer."`
	// NoRelay gains nothing for clients, and so is off. Turn it on to see what relays are worth; journal/relay.md has the figures.
	NoRelay   bool          `help:"Never reach a peer through a third node."`
	ZoneDelay time.Duration `default:"1ms" help:"One-way delay between zones."`
	// Direct saves the proxy's processor time: a cluster that elected nobody in 90 s behind the proxy was ready in 9 s.
	// It is off because link faults need the proxy. Turn it on for hundreds of nodes. See journal/lab.md.
	Direct bool `help:"Leave out the link proxy, and with it link faults."`
	// ClientProxy and Faulty allow faults of clients' links, and of disks and clocks. They are off because they put the
	// lab's own code in each request's way, at a cost that was not measured alone. Turn them on to stage those faults. See journal/lab.md.
	ClientProxy bool          `help:"Put a proxy before the client ports too, for client faults."`
	Faulty      bool          `help:"Give nodes disks and clocks that can be broken."`
	DiskRate    float64       `name:"disk-mb-per-s" placeholder:"MB" help:"With --faulty, limit each disk's writes to this many megabytes a second."`
	ReadDelay   time.Duration `help:"With --faulty, make each read that misses the page cache take this long."`
	MemoryMB    int           `name:"memory-mb" placeholder:"MB" help:"Size each node's caches, and its page cache, for this much memory."`
	Binary      string        `type:"existingfile" placeholder:"FILE" help:"Run this program as the nodes. With --faulty it must be a holdfast-lab."`
	Dir         string        `type:"existingdir" placeholder:"DIR" help:"Keep the cluster's files under this directory while it runs."`
	Flags       []string      `arg:"" optional:"" name:"serve-flags" help:"More flags for every node, after --."`
}

func (c *labUpCommand) Run(ctx context.Context) error {
	if _, err := lab.FindCard(ctx, c.Lab); err == nil {
		return fmt.Errorf("a lab named %q is running already; stop it, or name this one with --lab", c.Lab)
	}
	cluster, err := lab.Start(ctx, lab.Options{
		Nodes: c.Nodes, Groups: c.Groups, Replicas: c.Replicas, NoRelay: c.NoRelay, ZoneDelay: c.ZoneDelay,
		Direct: c.Direct, ClientProxy: c.ClientProxy, Faulty: c.Faulty, DiskMBPerSecond: c.DiskRate,
		ReadDelay: c.ReadDelay, MemoryMB: c.MemoryMB, Binary: c.Binary, Dir: c.Dir, Flags: c.Flags,
	})
	if err != nil {
		return err
	}
	defer cluster.Close()
	console := lab.NewConsole(cluster)
	stop, err := console.Publish(c.Lab)
	if err != nil {
		return err
	}
	defer stop()
	address, stopDashboard, err := serveDashboard(cluster, console)
	if err != nil {
		return err
	}
	defer stopDashboard()
	c.greet(cluster)
	fmt.Printf("  %s doctor --cluster %s\n", os.Args[0], cluster.ClusterFile)
	fmt.Printf("\nWatch it, and break it, at %s\n", address)
	<-ctx.Done()
	return cluster.Crashes()
}

func (c *labUpCommand) greet(cluster *lab.Cluster) {
	nodes := cluster.Nodes()
	fmt.Printf("%d nodes with %d groups are ready. Ctrl-C ends them and removes their files.\n\n", len(nodes), c.Groups)
	for _, n := range nodes[:min(len(nodes), 15)] {
		fmt.Printf("  %-4s zone %s   clients %s   http://%s/status\n", n.Name, n.Zone, n.Client, n.HTTP)
	}
	_, port, _ := net.SplitHostPort(nodes[0].Client)
	command := os.Args[0]
	var which string
	if c.Lab != "default" {
		which = " --lab " + c.Lab
	}
	fmt.Printf("\nThe cluster file, the password and the logs are in %s. In another terminal, try:\n\n", cluster.Dir)
	fmt.Printf("  REDISCLI_AUTH=$(cat %s) redis-cli -p %s\n", cluster.PasswordFile, port)
	fmt.Printf("  %s load%s\n", command, which)
	fmt.Printf("  %s fault%s link --from zone:a --to zone:b --drop 0.3\n", command, which)
	fmt.Printf("  %s fault%s kill leader --for 10s\n", command, which)
	fmt.Printf("  %s fault%s heal\n", command, which)
}

type labNodeCommand struct {
	Serve cli.ServeCommand `embed:""`
}

func (c *labNodeCommand) Run(ctx context.Context) error {
	options, err := c.Serve.Options()
	if err != nil {
		return err
	}
	return faulty.Run(ctx, options, os.Stdin)
}
