package operations

import (
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tarrow/holdfast/internal/admin/upgrade"
	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
	"github.com/tarrow/holdfast/internal/lab/mutant"
)

// faultyDecrement changes what DECR subtracts, with no new level to gate the change.
func faultyDecrement(amount string) mutant.Edit {
	const decr = `writes("decr", 2, increment(%s))`
	return mutant.Edit{File: "internal/kv/specs.go", Old: fmt.Sprintf(decr, "-1"), New: fmt.Sprintf(decr, amount)}
}

// A release changes a rare command, which is first used when most nodes already run that release.
// The faulty program was once allowed to go on and to finalize, and the old one was refused.
func TestAFaultyReleaseCanOnlyBeRolledBack(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	old := program(labtest.Binary(t))
	t.Run("every new node makes the same mistake", func(t *testing.T) {
		t.Parallel()
		faulty := buildNextRelease(t, faultyDecrement("-2"))
		c := disputeAfterWaves(t, faulty, 3)
		old.roll(t, c)
		expectNoWayOn(t, c, faulty)
	})
	t.Run("each new node makes its own", func(t *testing.T) {
		t.Parallel()
		imports := mutant.Edit{File: "internal/kv/specs.go", Old: `"slices"`, New: `"slices"; "os"`}
		faulty := buildNextRelease(t, imports, faultyDecrement("-int64(os.Getpid())"))
		c := disputeAfterWaves(t, faulty, 4)
		for wave := faulty.nextWave(t, c, "--back"); !wave.Done; wave = faulty.nextWave(t, c, "--back") {
			old.restart(t, c, wave.Restart...)
		}
		expectNoWayOn(t, c, faulty)
	})
}

func disputeAfterWaves(t *testing.T, faulty program, waves int) *lab.Cluster {
	c := labtest.Start(t, lab.Options{Direct: true})
	must(t, plainClient(t, c).Set(t.Context(), "stock", 10, 0).Err())
	for range waves {
		faulty.restart(t, c, faulty.nextWave(t, c).Restart...)
	}
	must(t, c.WaitReady(t.Context()))
	connection := plainClient(t, c)
	must(t, connection.Decr(t.Context(), "stock").Err())
	eventually(t, func() error {
		connection.Incr(t.Context(), "ticks") // hashes are taken only as entries come; it may be refused
		_, err := faulty.run(t, "upgrade", "--cluster", c.ClusterFile)
		if err == nil {
			return errors.New("the upgrade may still go on")
		}
		return nil
	})
	faulty.fails(t, "is in dispute, so the upgrade may not go on", "upgrade", "--cluster", c.ClusterFile)
	return c
}

// expectNoWayOn is called when every node is back on the old program. Restarts must not have
// cleared the dispute, and an operator who ignores upgrade must still be stopped by finalize.
func expectNoWayOn(t *testing.T, c *lab.Cluster, faulty program) {
	var wave upgrade.Wave
	output, err := look(t, c, "upgrade", "--json")
	must(t, err)
	if must(t, json.Unmarshal([]byte(output), &wave)); !wave.Done || wave.Doubt == "" {
		t.Errorf("after going back, the old program's wave is %+v", wave)
	}
	faulty.fails(t, "is in dispute", "upgrade", "--cluster", c.ClusterFile)
	for _, n := range c.Nodes() {
		faulty.restart(t, c, n.Name)
		eventually(t, func() error { _, err := statusOf(t, n); return err })
	}
	faulty.fails(t, "is in dispute, so the way back must stay open", privileged(c, "finalize")...)
	if wave := program(labtest.Binary(t)).nextWave(t, c); len(wave.Restart) != 1 {
		t.Errorf("the way back has closed: %+v", wave)
	}
}

// The old program once printed "done" from finalize, before and after the cluster had left its
// level behind, and from restore, for a backup that it could not then serve.
func TestNoCommandSucceedsAtALevelThatItDoesNotKnow(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	const unknown = "which this program does not know"
	old, next := program(labtest.Binary(t)), buildNextRelease(t)
	c := labtest.Start(t, lab.Options{Nodes: 3, Replicas: 3, Direct: true})
	next.roll(t, c)
	must(t, c.WaitReady(t.Context()))
	old.fails(t, "finalize with the program that the nodes run", privileged(c, "finalize")...)
	_, err := next.run(t, privileged(c, "finalize")...)
	must(t, err)

	backup := filepath.Join(t.TempDir(), "backup")
	for _, command := range [][]string{{"finalize"}, {"backup", "--out", backup}, {"compare"}, {"balance"}, {"move-leader", "0", "n1"}} {
		old.fails(t, unknown, privileged(c, command...)...)
	}
	for _, command := range [][]string{{"upgrade"}, {"upgrade", "--back"}, {"doctor"}} {
		old.fails(t, unknown, append(command, "--cluster", c.ClusterFile)...)
	}
	_, err = next.run(t, privileged(c, "backup", "--out", backup)...)
	must(t, err)

	n := c.Node("n0")
	must(t, n.Stop())
	old.fails(t, "run a newer holdfast", append([]string{"vouch"}, n.Flags()...)...)
	old.fails(t, "already holds data", append([]string{"init"}, n.Flags()...)...)
	must(t, n.Wipe())
	restore := slices.Concat([]string{"restore", "--from", backup}, n.Flags())
	old.fails(t, "run a newer holdfast", restore...)
	_, err = next.run(t, restore...)
	must(t, err)
}
