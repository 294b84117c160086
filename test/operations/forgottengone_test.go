package operations

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// The other nodes restart, so that none still has an address for the one that is forgotten.
func TestANodeThatWasGivenUpAndForgottenStopsAndLeavesACopy(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	c, ctx, backup := labtest.Start(t, lab.Options{Nodes: 6, Groups: 1, Replicas: 1, Direct: true}), t.Context(), t.TempDir()
	before := status(t, c)
	gone := c.Node(before.Groups[0].Voters[0])
	operate(t, c, "backup", "--out", backup)
	must(t, redisClient(t, c, gone).Set(ctx, "newer", "than the backup", 0).Err())
	must(t, gone.Kill())
	awaitOutput(t, "<nil>$", func() string {
		output, err := c.Run(ctx, privileged(c, "restore-groups", "0", "--from", backup, "--gone", gone.Name, "--accept-loss")...)
		return fmt.Sprint(output, err)
	})
	if slices.Contains(before.Catalog.Voters, gone.Name) {
		operate(t, c, "drain", gone.Name)
	}
	operate(t, c, "forget", gone.Name)
	for _, n := range c.Nodes() {
		if n != gone {
			must(t, n.Stop())
			must(t, n.Start())
			must(t, n.WaitReady(ctx))
		}
	}

	must(t, gone.Start())
	gone.MayEnd()
	awaitOutput(t, "given-up-group-0", func() string {
		if value, err := redisClient(t, c, gone).WithTimeout(time.Second).Get(ctx, "newer").Result(); err == nil {
			t.Fatalf("the forgotten node answered %q", value)
		}
		return fmt.Sprint(filepath.Glob(filepath.Join(gone.DataDir, "given-up-group-0-*")))
	})
}
