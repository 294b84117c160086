package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/cluster"
)

// joinFlags let a node run with no cluster file.
type joinFlags struct {
	Seed    []string `group:"Joining" placeholder:"ADDRESS" help:"The HTTP address of any node of the cluster, or of several. It is needed only to join, to move, or after the loss of the disk."`
	Zone    string   `group:"Joining" placeholder:"NAME" help:"A new node's zone."`
	NewZone bool     `group:"Joining" help:"Accept a new zone although its name looks like a slip for another's."`
	Host    string   `group:"Joining" placeholder:"NAME" help:"The machine that it shares with other nodes of its zone, if any."`
	Rack    string   `group:"Joining" placeholder:"NAME" help:"Its rack. A group's voters avoid sharing a host or a rack."`
	Spare   *bool    `group:"Joining" negatable:"" help:"Whether it may take a dead node's place while it holds nothing. By default a new node may."`
	Peer    string   `group:"Joining" placeholder:"ADDRESS" help:"Where other nodes reach this one. The default is as before, or else this machine's address toward them, and port 7100."`
	Client  string   `group:"Joining" placeholder:"ADDRESS" help:"Where clients reach it. The default is as before, or else the host of --peer, and port 6379."`
	HTTP    string   `group:"Joining" name:"http" placeholder:"ADDRESS" help:"Where operators reach it. The default is as before, or else the host of --peer, and port 7200."`
}

func (f joinFlags) wanted() cluster.Node {
	return cluster.Node{Zone: f.Zone, Host: f.Host, Rack: f.Rack, Peer: f.Peer, Client: f.Client, HTTP: f.HTTP}
}

type forgetCommand struct {
	Node string `arg:"" help:"The node that is gone for good."`
	privilegedFlags
}

func (*forgetCommand) Help() string {
	return "The node must hold no replica, so replace or drain it first, and each group's leader, or all its voters, must confirm that. " +
		"Nothing waits for it afterwards, and it stops if it " +
		"is running. Another node may take its addresses, but its name is never used again. Once nodes have joined by a seed, " +
		"the last founders are forgotten only if --cluster gives a file that lists those nodes, as `holdfast nodes` prints it."
}

func (c *forgetCommand) Run(ctx context.Context) error {
	config, client, err := c.connect()
	if err != nil {
		return err
	}
	survey := client.Survey(ctx, config)
	for _, g := range survey.All() {
		if g.Has(c.Node) {
			return cluster.ErrMember(c.Node, cluster.GroupID(g.ID))
		}
	}
	for _, g := range survey.All() {
		silent := func(voter string) bool { _, answered := g.Replicas[voter]; return !answered }
		if !g.Led && (len(g.Voters) == 0 || slices.ContainsFunc(g.Voters, silent)) {
			return fmt.Errorf("no leader of %s answers, so %s may still be one of its members; nothing was changed. "+
				"Start that group's nodes, or see holdfast doctor", cluster.GroupID(g.ID).Title(), c.Node)
		}
	}
	// A node that leads a group is in touch with others, which any one that answers need not be. It checks all this again.
	led := slices.IndexFunc(survey.All(), func(g api.Group) bool { return g.Led })
	if led < 0 {
		return errors.New("no group's leader answers; see holdfast doctor")
	}
	leader, err := config.Named(survey.All()[led].Leader)
	if err != nil {
		return err
	}
	switch err = client.Forget(ctx, leader, c.Node, c.fileLists(config)); {
	case api.LeavesInDoubt(err):
		return cluster.ErrInDoubt
	case err == nil:
		c.warnOfFirstFile(config, c.Node)
		_, err = fmt.Println("done: the cluster has forgotten", c.Node)
	}
	return err
}

// fileLists reports whether the operator has given a cluster file that lists every node which may still run.
func (f clusterFlags) fileLists(config *cluster.Config) bool {
	file, err := cluster.Load(f.Cluster)
	return err == nil && !slices.ContainsFunc(config.Nodes, func(n cluster.Node) bool {
		_, err := file.Named(n.Name)
		return err != nil && !n.Retired
	})
}

// warnOfFirstFile is for the commands that take a founder out of service. See journal/bugs/C1b-former-founders-given-to-init.md.
func (f clusterFlags) warnOfFirstFile(config *cluster.Config, leaving string) {
	if n, err := config.Named(leaving); err == nil && !n.Added && len(config.Founders()) < len(config.Nodes) && !f.fileLists(config) {
		fmt.Printf("warning: %s was a founder. If the founders' machines are ever given to init again, with a cluster file that lacks the later nodes and while "+
			"those are down, they serve a second, empty cluster. So replace every copy of that file with what `holdfast nodes` prints.\n", leaving)
	}
}

type nodesCommand struct {
	clusterFlags
}

func (*nodesCommand) Help() string {
	return "The file lists the nodes that have joined too. One that was forgotten keeps its position, as a retired node."
}

func (c *nodesCommand) Run() error {
	config, _, err := c.connect()
	if err == nil {
		_, err = os.Stdout.Write(config.AsFile().Marshal())
	}
	return err
}
