package cli

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/redis/go-redis/v9/logging"

	"github.com/tarrow/holdfast/internal/admin/backup"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/importer"
)

type restoreTagsCommand struct {
	Tags   []string   `arg:"" sep:"none" help:"Hash tags, without their braces."`
	From   string     `required:"" placeholder:"DIR" url:"" help:"The backup's directory, or its s3:// URL."`
	To     []string   `required:"" placeholder:"HOST:PORT" help:"The client address of any node, or of several."`
	Target loginFlags `embed:"" prefix:"to-" set:"side=cluster"`
	// Apply is off because the step cannot be undone. Give it once the list of changes is right. See journal/history.md.
	Apply bool `help:"Make the changes. Without this, the command only says what it would overwrite, delete and bring back."`
}

func (*restoreTagsCommand) Help() string {
	return "Every key with one of the tags becomes what it is in the backup, or is deleted. No other key changes, and the cluster goes on serving. " +
		"Keys change a few at a time, so first stop the clients of those tags. It is safe to interrupt this command: run it again to finish."
}

func (c *restoreTagsCommand) Run(ctx context.Context) error {
	slots := new(cluster.SlotSet)
	for _, tag := range c.Tags {
		if tag == "" || strings.ContainsAny(tag, "{}") {
			return fmt.Errorf("%q is no hash tag; for keys such as {lisbon}driver:7, give lisbon", tag)
		}
		slots.Add(cluster.Slot([]byte(tag)), cluster.Slot([]byte(tag)))
	}
	target, err := c.Target.endpoint(c.To...)
	if err != nil {
		return err
	}
	saved, err := backup.OpenExcerpt(c.From, slots, os.Stdout)
	if err != nil {
		return err
	}
	defer saved.Close()
	logging.Disable()
	return importer.Overwriting{Backup: saved.Ask, Tags: slices.Compact(slices.Sorted(slices.Values(c.Tags))), Target: target, Apply: c.Apply, Out: os.Stdout}.Run(ctx)
}
