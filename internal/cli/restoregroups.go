package cli

import (
	"context"
	"fmt"
	"os"

	"github.com/tarrow/holdfast/internal/admin/backup"
)

type restoreGroupsCommand struct {
	Groups []int    `arg:"" help:"Every group that is lost."`
	From   string   `required:"" placeholder:"DIR" url:"" help:"The backup's directory, or its s3:// URL."`
	Gone   []string `placeholder:"NODE" help:"Every node that does not answer. You declare that none will ever run again on its present disk."`
	// OtherCluster is off so that a mistaken directory is refused. Give it if this cluster was restored
	// from that backup, and has none of its own yet. See journal/restoring-one-group.md.
	OtherCluster bool `help:"Allow a backup that was taken of another cluster, or that does not show which."`
	// DropUnfinished is off because such a copy may have the only record of recent writes. Give it if
	// the move had copied too little to be of use. See journal/bugs/H1258-restore-groups-erases-a-targets-copy.md.
	DropUnfinished bool `help:"Delete what a lost group had yet moved to another, and take those slots from the backup too. Do without any living group's file that cannot be read."`
	// AcceptLoss is off because the step cannot be undone. Give it once no copy can be found. See journal/restoring-one-group.md.
	AcceptLoss bool `help:"Give the groups up, with their writes since the backup. Without this, nothing changes."`
	privilegedFlags
}

func (*restoreGroupsCommand) Help() string {
	return "It is for groups of which no copy is left. They are removed for good, and new groups get their slots from the backup " +
		"while the others serve. It is safe to interrupt this command: run it again to finish."
}

func (c *restoreGroupsCommand) Run(ctx context.Context) error {
	config, client, err := c.connect()
	if err != nil {
		return err
	}
	lost := &backup.LostGroups{
		Client: client, Cluster: config, Groups: c.Groups, Dir: c.From,
		OfOtherCluster: c.OtherCluster, Gone: c.Gone, DropUnfinished: c.DropUnfinished, Out: os.Stdout,
	}
	run, done := lost.Restore, "done: every slot has a group; take a new backup, and replace and forget the nodes that are gone"
	if !c.AcceptLoss {
		run, done = lost.Check, "nothing has changed; give --accept-loss to go on"
	}
	if err = run(ctx); err == nil {
		_, err = fmt.Println(done)
	}
	return err
}
