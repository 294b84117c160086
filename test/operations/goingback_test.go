package operations

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
	"github.com/tarrow/holdfast/internal/lab/mutant"
)

// In these tests three nodes of five run a faulty release, and the operator goes back to the oldest
// release without settling the dispute first. That release gives up its data if it is outvoted.

var faultyNodes, rightNodes = []string{"n0", "n1", "n2"}, []string{"n3", "n4"}

// writeForSomeSeconds is needed because hashes are taken only as entries come. Its writes may be refused.
func writeForSomeSeconds(t *testing.T, c *lab.Cluster) {
	connection := plainClient(t, c)
	for range 30 {
		connection.Incr(t.Context(), "ticks")
		time.Sleep(100 * time.Millisecond)
	}
}

func (p program) restartInTurn(t *testing.T, c *lab.Cluster, names []string) {
	for _, name := range names {
		p.restart(t, c, name)
		must(t, c.WaitReady(t.Context()))
	}
}

// disputeTheStock leaves a stock of 9 on the right nodes, and one of 8 on the faulty.
func disputeTheStock(t *testing.T, c *lab.Cluster) (faulty program) {
	root, err := mutant.Root()
	must(t, err)
	faulty = program(filepath.Join(t.TempDir(), "holdfast"))
	must(t, mutant.Build(t.Context(), root, []mutant.Edit{faultyDecrement("-2")}, "./cmd/holdfast", string(faulty)))
	faulty.restartInTurn(t, c, faultyNodes)
	connection := plainClient(t, c)
	must(t, errors.Join(connection.Set(t.Context(), "stock", 10, 0).Err(), connection.Decr(t.Context(), "stock").Err()))
	for range 4 { // until the wrong value is on disk, a restart would mend it from the log
		writeForSomeSeconds(t, c)
	}
	faulty.fails(t, "n0, n1, n2 against n3, n4", "doctor", "--cluster", c.ClusterFile)
	return faulty
}

func (p program) goBack(t *testing.T, c *lab.Cluster, names []string) {
	for _, name := range names {
		p.restart(t, c, name)
		writeForSomeSeconds(t, c)
	}
}

func (p program) expectStock(t *testing.T, c *lab.Cluster, want string, names ...string) {
	t.Helper()
	for _, name := range names {
		p.succeeds(t, privileged(c, "move-leader", "0", name)...)
		if stock, err := plainClient(t, c).Get(t.Context(), "stock").Result(); stock != want {
			t.Fatalf("the replica on %s has a stock of %q, %v; want %s", name, stock, err, want)
		}
	}
}

func (p program) expectWarning(t *testing.T, want string, args ...string) {
	t.Helper()
	if _, warnings := p.succeeds(t, args...); !strings.Contains(warnings, want) {
		t.Errorf("on standard error holdfast %s says %q; want %q", args[0], warnings, want)
	}
}

// The right nodes run nothing but the oldest release, so they never hear of the dispute.
func TestGoingBackToLevelOneInADisputeLosesNoRightCopy(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	old, newest := buildOldestRelease(t), program(labtest.Binary(t))
	c, err := lab.Start(t.Context(), lab.Options{Binary: string(old), Direct: true})
	must(t, err)
	defer c.Close()
	faulty := disputeTheStock(t, c)
	faulty.fails(t, "is in dispute", "upgrade", "--cluster", c.ClusterFile)
	faulty.expectWarning(t, "is in dispute", "upgrade", "--back", "--json", "--cluster", c.ClusterFile)
	old.goBack(t, c, faultyNodes)
	writeForSomeSeconds(t, c)
	if old != newest { // otherwise these two are outvoted, and may not lead
		old.expectStock(t, c, "9", rightNodes...)
	}

	// The runbook's way out: return to a program that knows of disputes, and keep the right side.
	for _, n := range c.Nodes() {
		newest.restart(t, c, n.Name)
	}
	eventually(t, func() error {
		writeForSomeSeconds(t, c)
		if output, _ := newest.run(t, "doctor", "--cluster", c.ClusterFile); !strings.Contains(output, "against n3, n4") {
			return errors.New("doctor does not name the right side: " + output)
		}
		return nil
	})
	newest.succeeds(t, privileged(c, "keep", "0", rightNodes[0])...)
	newest.expectStock(t, c, "9", append(faultyNodes, rightNodes...)...)
}

// The right nodes hear of the dispute, and the oldest release later rebuilds them from the wrong ones.
func TestACopyThatLevelOneOutvotedCanBeSalvaged(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	old, newest := buildOldestRelease(t), program(labtest.Binary(t))
	if old == newest {
		t.Skip("only the oldest release rebuilds by a vote")
	}
	c, err := lab.Start(t.Context(), lab.Options{Binary: string(old), Direct: true})
	must(t, err)
	defer c.Close()
	newest.restartInTurn(t, c, rightNodes)
	disputeTheStock(t, c)
	backup, salvaged := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "salvaged")
	newest.expectWarning(t, "group 0 is in dispute", privileged(c, "backup", "--out", backup)...)
	old.goBack(t, c, append(faultyNodes, rightNodes...))
	writeForSomeSeconds(t, c)
	must(t, c.WaitReady(t.Context()))
	old.expectStock(t, c, "8", rightNodes...)

	aside := filepath.Join(c.Node(rightNodes[0]).DataDir, "disputed-group-0-1")
	newest.succeeds(t, "salvage", "--from", aside, "--backup", backup, "--out", salvaged)
	for _, n := range c.Nodes() {
		must(t, restore(t, c, n, salvaged))
	}
	onNodes(t, c, (*lab.Node).Start, append(faultyNodes, rightNodes...)...)
	must(t, c.WaitReady(t.Context()))
	old.expectStock(t, c, "9", append(faultyNodes, rightNodes...)...)
}
