package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/tarrow/holdfast/internal/admin/backup"
)

// parallelism is how many groups a command works on at once.
type parallelism uint16

func (p parallelism) Validate() error {
	if p == 0 {
		return errors.New("it must be 1 or more")
	}
	return nil
}

type backupCommand struct {
	privilegedFlags
	Out string `required:"" placeholder:"DIR" url:"" help:"An empty or missing directory for the backup, or an s3:// URL."`
	// Resume saves copying the groups that an interrupted run has saved. It is off because the result is
	// only as new as that run; turn it on when that is new enough. See journal/parallel-backups.md.
	Resume bool `help:"Go on with the unfinished backup in the directory, if there is one."`
	// NoCut gets a backup from a cluster that cannot be cut, as when disks are nearly full. It is off because
	// the result may hold a write without an earlier one to another group. See journal/one-cut.md.
	NoCut    bool        `help:"Copy each group at a moment of its own, if the cluster cannot be cut at one."`
	Parallel parallelism `default:"32" help:"The most groups to copy at once. No node sends more than two."`
	// Rate spares a line or a disk that the nodes cannot see, such as this machine's; set it if others share
	// those. It is off because each node already paces what it sends. See journal/parallel-backups.md.
	Rate     uint32        `placeholder:"MIB" help:"The most MiB a second, over all groups. With or without it, each node gives way to its requests."`
	Patience time.Duration `default:"1m" help:"How long to wait for a group that has no leader."`

	Follow    bool          `help:"Keep a history in the directory until stopped, from which rewind makes a backup of any moment. It goes on with one that is there."`
	Retention time.Duration `default:"168h" help:"With --follow, how far back the history reaches. Older files are deleted."`
}

func (c *backupCommand) Validate() error {
	if c.Follow && (c.Resume || c.NoCut) {
		return errors.New("--follow always resumes, and makes no cut; leave out --resume and --no-cut")
	} else if c.Retention < time.Second {
		return errors.New("--retention must be 1s or more")
	}
	return nil
}

func (*backupCommand) Help() string {
	return "The backup holds every write acknowledged before it began. It is one cut of the whole cluster, " +
		"or else says that it is not, as before finalize. A resumed backup began when its first run did. The files are not encrypted."
}

func (c *backupCommand) Run(ctx context.Context) error {
	config, client, err := c.connect()
	if err != nil {
		return err
	}
	options := backup.Options{
		Dir: c.Out, Resume: c.Resume, NoCut: c.NoCut, Parallel: int(c.Parallel), MiBPerSecond: int(c.Rate), Patience: c.Patience,
		Progress: os.Stdout, Warnings: os.Stderr,
	}
	if c.Follow {
		return backup.Follow(ctx, client, config, options, c.Retention)
	}
	return backup.Take(ctx, client, config, options)
}

type verifyCommand struct {
	From string `required:"" placeholder:"DIR" url:"" help:"The directory or s3:// URL of a backup, or of a history."`
}

func (*verifyCommand) Help() string {
	return "It reads every file, and exits 0 only if the backup is finished and all its checksums match. Of a history it says which times can be had. It needs no cluster, and changes nothing."
}

func (c *verifyCommand) Run(ctx context.Context) error { return backup.Verify(ctx, c.From, os.Stdout) }

type restoreCommand struct {
	directoryFlags
	From string `required:"" placeholder:"DIR" url:"" help:"The backup's directory, or its s3:// URL."`
}

func (*restoreCommand) Help() string {
	return "Run it in the place of init on every founding node of the new cluster, from the same backup, and " +
		"give that cluster a new key. Its nodes and its number of groups may differ; the slots are spread evenly over its groups."
}

func (c *restoreCommand) Run() error {
	if err := backup.Restore(c.nodeOptions(), c.From, os.Stdout); err != nil {
		return err
	}
	_, err := fmt.Printf("done: start %s with `holdfast serve`\n", c.Name)
	return err
}
