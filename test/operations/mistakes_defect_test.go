//go:build open_defect

package operations

import (
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/mutant"
)

// This loses a write by one mistake. journal/operator-mistakes.md says why it is open.

func TestGoingBackToLevelOneInADisputeLosesNoRightCopy(t *testing.T) {
	t.Parallel()
	root, err := mutant.Root()
	must(t, err)
	old, faulty := buildOldestRelease(t), program(filepath.Join(t.TempDir(), "holdfast"))
	must(t, mutant.Build(t.Context(), root, []mutant.Edit{faultyDecrement("-2")}, "./cmd/holdfast", string(faulty)))
	c, err := lab.Start(t.Context(), lab.Options{Binary: string(old), Direct: true})
	must(t, err)
	defer c.Close()
	connection := plainClient(t, c)
	write := func() { // hashes are taken only as entries come; these may be refused
		for range 30 {
			connection.Incr(t.Context(), "ticks")
			time.Sleep(100 * time.Millisecond)
		}
	}
	upgraded := []string{"n0", "n1", "n2"}
	for _, name := range upgraded {
		faulty.restart(t, c, name)
		must(t, c.WaitReady(t.Context()))
	}
	must(t, errors.Join(connection.Set(t.Context(), "stock", 10, 0).Err(), connection.Decr(t.Context(), "stock").Err()))
	for range 4 { // until the wrong value is on disk, a restart would mend it from the log
		write()
	}
	faulty.fails(t, "is in dispute", "upgrade", "--cluster", c.ClusterFile)
	for _, name := range upgraded {
		old.restart(t, c, name)
		write()
	}
	for _, name := range []string{"n3", "n4"} {
		_, _ = old.run(t, privileged(c, "move-leader", "0", name, "--patience", "5s")...)
		if stock, _ := connection.Get(t.Context(), "stock").Result(); stock == "8" {
			t.Errorf("%s never ran the faulty program, and now has its wrong value", name)
		}
	}
}
