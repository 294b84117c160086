package cli

import (
	"context"
	"fmt"
	"os"

	"github.com/tarrow/holdfast/internal/admin/backup"
)

type backupCommand struct {
	privilegedFlags
	Out string `required:"" placeholder:"DIR" help:"An empty or missing directory for the backup."`
}

func (*backupCommand) Help() string {
	return "The backup holds every write acknowledged before it began. Each group is consistent in itself; " +
		"different groups are copied at different moments. The files are not encrypted."
}

func (c *backupCommand) Run(ctx context.Context) error {
	config, client, err := c.connect()
	if err != nil {
		return err
	}
	if err := backup.Take(ctx, client, config, c.Out, os.Stdout, os.Stderr); err != nil {
		return err
	}
	_, err = fmt.Printf("done: %d groups are in %s\n", config.Groups, c.Out)
	return err
}

type restoreCommand struct {
	directoryFlags
	From string `required:"" placeholder:"DIR" help:"The backup's directory."`
}

func (*restoreCommand) Help() string {
	return "Run it in the place of init on every founding node of the new cluster, from the same backup, and " +
		"give that cluster a new key. It needs the same number of groups; its nodes may differ."
}

func (c *restoreCommand) Run() error {
	if err := backup.Restore(c.nodeOptions(), c.From, os.Stdout); err != nil {
		return err
	}
	_, err := fmt.Printf("done: start %s with `holdfast serve`\n", c.Name)
	return err
}
