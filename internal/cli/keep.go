package cli

import (
	"context"
	"fmt"
	"os"

	"github.com/tarrow/holdfast/internal/admin/backup"
	"github.com/tarrow/holdfast/internal/admin/operate"
)

type keepCommand struct {
	Group   int    `arg:"" help:"The group whose replicas hold different data."`
	Node    string `arg:"" help:"A voter whose copy is right."`
	Dispute uint64 `placeholder:"N" help:"Settle only the dispute with this number, which doctor gives."`
	operationFlags
}

func (*keepCommand) Help() string {
	return "The named copy is kept, with those that agree with it, even if they are a minority. Every other replica moves " +
		"its data to given-up-group-* in its data directory, and is rebuilt from a kept one. A member that is down does so " +
		"when it returns. A majority of the voters must agree to the order, so the group needs a leader. It is safe to interrupt " +
		"this command: run it again to resume. An order that was interrupted may still take effect, but never in the place of a later one."
}

func (c *keepCommand) Run(ctx context.Context) error {
	operator, client, err := c.operator([]string{c.Node})
	if err != nil {
		return err
	}
	order, err := operate.NewKeep(client.Survey(ctx, operator.Cluster), c.Group, c.Node, c.Dispute)
	if err != nil {
		return err
	}
	if order.Dispute == 0 {
		_, err := fmt.Printf("nothing to do: no replica of group %d that answers knows of a dispute\n", c.Group)
		return err
	}
	if err := operator.Run(ctx, order.Goal); err != nil {
		return err
	}
	_, err = fmt.Printf("done: dispute %d of group %d is settled; the copies that were not kept stay in given-up-group-%[2]d-* on their nodes until you delete them\n", order.Dispute, c.Group)
	return err
}

type salvageCommand struct {
	From   string `required:"" placeholder:"DIR" help:"A given-up-group-*, disputed-group-* or damaged-group-* directory."`
	Backup string `required:"" placeholder:"DIR" url:"" help:"A backup of the same cluster, which gives the other groups. It is not changed."`
	Out    string `required:"" placeholder:"DIR" url:"" help:"An empty or missing directory for the new backup."`

	OtherCluster bool `help:"Use a backup that nothing shows to be of the copy's cluster, such as the one that it was restored from."`
}

func (*salvageCommand) Help() string {
	return "It recovers data that was set aside by a mistaken keep or restore-groups, as damaged, or by a level 1 release. In the new backup, that group is as old as the " +
		"moment when it was set aside. Restore that backup to read it."
}

func (c *salvageCommand) Run() error {
	return backup.Salvage(c.From, c.Backup, c.Out, c.OtherCluster, os.Stdout)
}
