package operations

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// O1205. The test then follows the refusal's advice, which must bring the write back.
func TestAGroupIsNotGivenUpWhileARemovedReplicaKeepsItsData(t *testing.T) {
	t.Parallel()
	c, holdfast, dir := labtest.Start(t, lab.Options{Nodes: 6, Groups: 1, Replicas: 3, Direct: true}), program(labtest.Binary(t)), t.TempDir()
	voters := status(t, c).Groups[0].Voters
	keeper, doomed := c.Node(voters[0]), voters[1:]
	living := slices.DeleteFunc(lab.Names(c.Nodes()), func(name string) bool { return slices.Contains(voters, name) })
	operate(t, c, "backup", "--out", dir)
	operate(t, c, "add-groups", "1", "--on", strings.Join(living, ","))
	must(t, redisClient(t, c, keeper).Set(t.Context(), "fares", 100, 0).Err())
	operate(t, c, "drain", keeper.Name, "--force")
	awaitMetric(t, keeper, "holdfast_replicas_kept 1")
	for _, name := range doomed {
		must(t, c.Node(name).Kill())
	}

	awaitOutput(t, keeper.Name+" has left the group, but kept a copy", func() string { return fmt.Sprint(look(t, c, "doctor")) })
	restoreWithout := func(gone []string) func() string {
		return func() string {
			return fmt.Sprint(c.Run(t.Context(), privileged(c, "restore-groups", "0", "--from", dir, "--accept-loss", "--gone", strings.Join(gone, ","))...))
		}
	}
	awaitOutput(t, keeper.Name+" was removed from group 0, but has kept a copy", restoreWithout(doomed))

	must(t, keeper.Stop())
	awaitOutput(t, "have been given up", restoreWithout(voters))
	must(t, keeper.Start())
	var copies []string
	awaitOutput(t, "given-up", func() string {
		copies, _ = filepath.Glob(filepath.Join(keeper.DataDir, "given-up-group-0-*[0-9Z]"))
		return fmt.Sprint(copies)
	})
	salvaged := filepath.Join(t.TempDir(), "salvaged")
	holdfast.succeeds(t, "salvage", "--from", copies[0], "--backup", dir, "--out", salvaged)
	if got := plainClient(t, holdfast.restoreInto(t, 1, salvaged)).Get(t.Context(), "fares").Val(); got != "100" {
		t.Errorf("the salvaged copy has %q", got)
	}
}
