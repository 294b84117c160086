package operations

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// A cluster is restored twice from one backup, under one key. A node that joined in between still runs.
func TestANodeOfAnEarlierRestoreOfTheSameBackupIsRefused(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "C6", restoreTwice(t, false))
}

// The node is paused until the new cluster has had a leader, so the founders could know that it is of another birth.
func TestANodeOfAnEarlierRestoreThatReturnsAfterTheBirthIsRefused(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "C6", restoreTwice(t, true))
}

func restoreTwice(t *testing.T, strayMissesTheBirth bool) (symptom error) {
	c := labtest.Start(t, lab.Options{Nodes: 3, Replicas: 3, Direct: true})
	founders, backup := c.Nodes(), filepath.Join(t.TempDir(), "backup")
	operate(t, c, "backup", "--out", backup)
	restoreFounders := func(vouched bool) {
		for _, n := range founders {
			must(t, n.Wipe())
			_, err := c.Run(t.Context(), append([]string{"restore", "--from", backup}, n.Flags()...)...)
			if must(t, err); vouched {
				must(t, vouch(t, c, n))
			}
		}
		onNodes(t, c, (*lab.Node).Start, "n0", "n1", "n2")
	}
	awaitFounders := func() {
		for _, n := range founders {
			must(t, n.WaitReady(t.Context()))
		}
	}
	restoreFounders(false)
	awaitFounders()
	stray := addNode(t, c, founders[2].Zone)
	operate(t, c, "replace", founders[2].Name, stray.Name)
	if strayMissesTheBirth {
		must(t, stray.Pause())
		restoreFounders(true) // or they would wait to hear it
		awaitFounders()
		must(t, stray.Resume())
	} else {
		restoreFounders(false)
	}

	eventually(t, func() error {
		status, err := statusOf(t, founders[0])
		switch {
		case err != nil:
			return err
		case len(status.Groups) > 0 && slices.Contains(status.Groups[0].Voters, stray.Name):
			symptom = fmt.Errorf("the new cluster has taken the voters %v from a node of the earlier one", status.Groups[0].Voters)
		case !slices.ContainsFunc(status.Refused, func(r core.Refusal) bool { return r.Node == stray.Name }):
			return fmt.Errorf("%s has not heard %s", founders[0].Name, stray.Name)
		}
		return nil
	})
	return symptom
}
