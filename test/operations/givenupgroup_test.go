package operations

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// The nodes of a group that was restored from a backup run again, against the operator's word.
func TestTheDataOfAGroupThatWasGivenUpCanBeSalvaged(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	c, ctx, backup := labtest.Start(t, lab.Options{Nodes: 6, Groups: 1, Replicas: 3, Direct: true}), t.Context(), t.TempDir()
	gone := status(t, c).Groups[0].Voters
	living := slices.DeleteFunc(lab.Names(c.Nodes()), func(name string) bool { return slices.Contains(gone, name) })
	each := func(names []string, act func(*lab.Node) error) {
		for _, name := range names {
			must(t, act(c.Node(name)))
		}
	}
	copiesOf := func(name string) []string {
		dirs, err := filepath.Glob(filepath.Join(c.Node(name).DataDir, "given-up-group-0-*"))
		must(t, err)
		return dirs
	}
	operate(t, c, "backup", "--out", backup)
	operate(t, c, "add-groups", "1", "--on", strings.Join(living, ","))
	must(t, redisClient(t, c, c.Node(gone[0])).Set(ctx, "newer", "than the backup", 0).Err())
	operate(t, c, "compare") // so that every replica has the write
	each(gone, (*lab.Node).Kill)
	awaitOutput(t, "<nil>$", func() string {
		output, err := c.Run(ctx, privileged(c, "restore-groups", "0", "--from", backup, "--gone", strings.Join(gone, ","), "--accept-loss")...)
		return fmt.Sprint(output, err)
	})

	each(living, (*lab.Node).Kill)
	each(gone, (*lab.Node).Start)
	var served error
	for began := time.Now(); served == nil && time.Since(began) < 30*time.Second; time.Sleep(100 * time.Millisecond) {
		if value, err := redisClient(t, c, c.Node(gone[0])).Get(ctx, "newer").Result(); err == nil {
			served = fmt.Errorf("nodes that have not heard of the restore answered %q", value)
		}
	}
	knownbug.Expect(t, "X8", served)

	each(living, (*lab.Node).Start)
	for _, name := range gone {
		awaitOutput(t, "given-up-group-0", func() string { return fmt.Sprint(name, " has set aside ", copiesOf(name)) })
	}
	salvaged := filepath.Join(t.TempDir(), "salvaged")
	_, err := c.Run(ctx, "salvage", "--from", copiesOf(gone[0])[0], "--backup", backup, "--out", salvaged)
	must(t, err)
	second := labtest.Start(t, lab.Options{Nodes: 1, Groups: 1, Direct: true})
	must(t, restore(t, second, second.Nodes()[0], salvaged))
	must(t, second.Nodes()[0].Start())
	must(t, second.WaitReady(ctx))
	if got, err := redisClient(t, second, second.Nodes()[0]).Get(ctx, "newer").Result(); got != "than the backup" {
		t.Errorf("the salvaged key is %q, with error %v", got, err)
	}
}
