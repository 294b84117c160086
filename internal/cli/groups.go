package cli

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/tarrow/holdfast/internal/admin/groups"
	"github.com/tarrow/holdfast/internal/cluster"
)

type addGroupsCommand struct {
	Count int      `arg:"" optional:"" help:"How many groups to add. Give this or --total."`
	Total int      `placeholder:"N" help:"Add groups until there are this many. This may safely be repeated."`
	On    []string `placeholder:"NODE" help:"Choose among these nodes. By default any but an idle spare may be chosen."`
	privilegedFlags
}

func (*addGroupsCommand) Help() string {
	return "The groups go on the nodes that hold the fewest replicas, spread over zones, racks and hosts. They have no slots until " +
		"move-slots or rebalance gives them some. Leave the cluster file as it is: its groups setting is only the initial number."
}

func (c *addGroupsCommand) Run(ctx context.Context) error {
	if min(c.Count, c.Total) != 0 || max(c.Count, c.Total) < 1 {
		return errors.New("give either how many groups to add, or --total, as 1 or more")
	}
	config, client, err := c.connect()
	if err != nil {
		return err
	}
	wanted, open := groups.Wanted{Count: c.Count, On: c.On}, len(config.GroupsThatAre(cluster.GroupOpen))
	if c.Total > 0 {
		if wanted.Count = c.Total - open; wanted.Count < 0 {
			return fmt.Errorf("the cluster has %d groups already; holdfast remove-group makes them fewer", open)
		}
	}
	added, config, err := groups.Add(ctx, client, config, wanted, os.Stdout)
	if err == nil {
		_, err = fmt.Printf("done: the cluster has %d groups; added with no slots yet: %d\n", len(config.GroupIDs()), len(added))
	}
	return err
}

type removeGroupCommand struct {
	Group int   `arg:"" help:"The group to remove."`
	To    []int `placeholder:"GROUP" help:"The groups that are to take its slots. By default those that have fewest do."`
	privilegedFlags
}

func (*removeGroupCommand) Help() string {
	return "Its slots move to other groups first, while they are served. Its replicas are then erased, and its number is never used again."
}

func (c *removeGroupCommand) Run(ctx context.Context) error {
	config, client, err := c.connect()
	if err == nil {
		err = groups.Remove(ctx, client, config, c.Group, os.Stdout, c.To...)
	}
	if err == nil {
		_, err = fmt.Printf("done: group %d has been removed\n", c.Group)
	}
	return err
}
