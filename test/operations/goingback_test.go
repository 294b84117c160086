package operations

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
	"github.com/tarrow/holdfast/internal/lab/mutant"
)

// In these tests three nodes of five run a faulty release, and the operator tries to go back to the oldest
// release without settling the dispute first. That release would give up its data if it were outvoted.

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

// isBarred tries the program on each node in turn, and then starts the node as it was.
func (p program) isBarred(t *testing.T, c *lab.Cluster, names []string) {
	for _, name := range names {
		n := c.Node(name)
		must(t, n.Stop())
		p.fails(t, "run a newer holdfast", append([]string{"serve", "--key-file", c.KeyFile, "--password-file", c.PasswordFile}, n.Flags()...)...)
		must(t, n.Start())
		writeForSomeSeconds(t, c)
	}
}

// keepAndGoBack is the runbook's way. Every replica must then be right under the old program.
func keepAndGoBack(t *testing.T, c *lab.Cluster, newest, old program) {
	all := append(faultyNodes, rightNodes...)
	newest.succeeds(t, privileged(c, "keep", "0", rightNodes[0])...)
	eventually(t, func() error { // a node reports the end of a dispute just before it has recorded it
		for _, n := range c.Nodes() {
			if _, err := os.Stat(filepath.Join(n.DataDir, "BARRED")); err == nil {
				return errors.New(n.Name + " still bars the old program")
			}
		}
		return nil
	})
	must(t, c.WaitReady(t.Context()))
	old.restartInTurn(t, c, all)
	writeForSomeSeconds(t, c)
	old.expectStock(t, c, "9", all...)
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
	faulty.expectWarning(t, "is in dispute", "upgrade", "--back", "--json", "--cluster", c.ClusterFile)
	if old != newest { // otherwise the cluster is not at level 1, and no node is left to upgrade
		faulty.fails(t, "is in dispute", "upgrade", "--cluster", c.ClusterFile)
		faulty.expectWarning(t, "will not start", "upgrade", "--back", "--json", "--cluster", c.ClusterFile)
		old.isBarred(t, c, faultyNodes)
	}
	keepAndGoBack(t, c, newest, old)
}

// The right nodes hear of the dispute. The oldest release would rebuild them from the wrong ones.
func TestLevelOneCannotOutvoteARightCopy(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	old, newest := buildOldestRelease(t), program(labtest.Binary(t))
	c, err := lab.Start(t.Context(), lab.Options{Binary: string(old), Direct: true})
	must(t, err)
	defer c.Close()
	newest.restartInTurn(t, c, rightNodes)
	disputeTheStock(t, c)
	backup, salvaged := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "salvaged")
	newest.expectWarning(t, "group 0 is in dispute", privileged(c, "backup", "--out", backup)...)
	if old == newest {
		keepAndGoBack(t, c, newest, old)
		return // the cluster is not at level 1, so there is no bar and no copy aside
	}
	old.isBarred(t, c, append(faultyNodes, rightNodes...))
	keepAndGoBack(t, c, newest, old)

	// The backup holds a wrong copy. The one that was made as the dispute began mends it.
	aside := filepath.Join(c.Node(rightNodes[0]).DataDir, "disputed-group-0-1")
	newest.succeeds(t, "salvage", "--from", aside, "--backup", backup, "--out", salvaged)
	for _, n := range c.Nodes() {
		must(t, restore(t, c, n, salvaged))
	}
	onNodes(t, c, (*lab.Node).Start, append(faultyNodes, rightNodes...)...)
	must(t, c.WaitReady(t.Context()))
	old.expectStock(t, c, "9", append(faultyNodes, rightNodes...)...)
}
