package operations

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
	"github.com/tarrow/holdfast/internal/lab/mutant"
	"github.com/tarrow/holdfast/internal/level"
)

// buildLastRelease needs the repository's history. Without it, a test can only try this tree against itself.
func buildLastRelease(t *testing.T) program {
	built, err := buildRelease(t, mutant.LastRelease)
	if errors.Is(err, mutant.ErrNoHistory) {
		t.Logf("%v, so the working tree stands in for it", err)
		return program(labtest.Binary(t))
	}
	must(t, err)
	return built
}

// besideEachRelease runs a test with each release that can run beside this program.
func besideEachRelease(t *testing.T, test func(*testing.T, program)) {
	labtest.FullOnly(t)
	t.Parallel()
	for _, commit := range []string{releaseOfFifthLevel, mutant.LastRelease} {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			test(t, buildOlderRelease(t, commit))
		})
	}
}

func buildRelease(t *testing.T, commit string, edits ...mutant.Edit) (program, error) {
	root, err := mutant.Root()
	must(t, err)
	path := filepath.Join(t.TempDir(), "holdfast")
	return program(path), mutant.BuildRelease(t.Context(), root, commit, edits, path)
}

// found starts a cluster that the program has founded.
func (p program) found(t *testing.T, o lab.Options) *lab.Cluster {
	o.Binary, o.Direct = string(p), true
	c, err := lab.Start(t.Context(), o)
	must(t, err)
	t.Cleanup(func() { c.Close() })
	return c
}

func TestAClusterRollsFromTheLastRelease(t *testing.T) {
	besideEachRelease(t, func(t *testing.T, old program) { rollFrom(t, old.found(t, lab.Options{Groups: 3}), old) })
}

// The cluster has rolled through four releases, and its groups are at the third level.
func TestAClusterThatWasNeverFinalizedRollsFromTheLastRelease(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	c, last := buildOlderRelease(t, releaseOfSecondLevel).found(t, lab.Options{Groups: 3}), buildOlderRelease(t, mutant.LastRelease)
	for _, release := range []program{buildOlderRelease(t, releaseOfThirdLevel), buildOlderRelease(t, releaseOfFourthLevel), buildOlderRelease(t, releaseOfFifthLevel), last} {
		release.roll(t, c)
		must(t, c.WaitReady(t.Context()))
	}
	rollFrom(t, c, last)
}

// rollFrom takes a cluster from an old program to this one, back, and on again, under load.
func rollFrom(t *testing.T, c *lab.Cluster, old program) {
	newest := program(labtest.Binary(t))
	storeEveryKind(t, c)
	load, nodes := startCounters(t, c, lab.Zones...), c.Nodes()
	defer load.stop()
	change := func(p program, nodes ...*lab.Node) {
		for _, n := range nodes {
			p.restart(t, c, n.Name)
			must(t, c.WaitReady(t.Context()))
		}
	}
	// Each program in turn leads every group, and rebuilds a node that runs the other.
	rebuild := func(tool program, leader, wiped *lab.Node) {
		for group := range c.Config().Groups {
			tool.succeeds(t, privileged(c, "move-leader", fmt.Sprint(group), leader.Name)...)
		}
		must(t, wiped.Stop())
		must(t, os.RemoveAll(wiped.DataDir))
		must(t, wiped.Start())
		must(t, c.WaitReady(t.Context()))
	}
	change(newest, nodes[:3]...)
	rebuild(old, nodes[0], nodes[4])
	rebuild(old, nodes[4], nodes[1])
	old.awaitSilentDoctor(t, c)
	change(newest, nodes[3:]...)
	change(old, nodes...)
	change(newest, nodes...)
	newest.succeeds(t, privileged(c, "finalize")...)
	expectLevel(t, c, level.Newest)
	newest.fails(t, "no way back", "upgrade", "--back", "--cluster", c.ClusterFile)
	rebuild(newest, nodes[0], nodes[2]) // from data that was written at both levels
	must(t, c.WaitCaughtUp(t.Context()))
	newest.succeeds(t, privileged(c, "compare")...)
	expectEveryKind(t, c)
	newest.awaitSilentDoctor(t, c)
	must(t, c.Crashes())
}

func (p program) awaitSilentDoctor(t *testing.T, c *lab.Cluster) {
	t.Helper()
	eventually(t, func() error {
		output, err := p.run(t, "doctor", "--cluster", c.ClusterFile)
		if err == nil && output != "" {
			t.Fatalf("doctor exited 0, yet said %q", output)
		}
		return err
	})
}

func expectLevel(t *testing.T, c *lab.Cluster, want level.Level) {
	t.Helper()
	client := api.NewClient("", nil)
	config, err := client.Discover(t.Context(), c.Config(), nil)
	must(t, err)
	for _, g := range client.Survey(t.Context(), config).All() {
		if g.Level != want {
			t.Errorf("group %d is at level %d; want %d", g.ID, g.Level, want)
		}
	}
}

// awaitChecksums returns once a node has rewritten what one of its replicas stored at the old level.
func awaitChecksums(t *testing.T, n *lab.Node) {
	eventually(t, func() error {
		if log, _ := os.ReadFile(n.LogFile); !strings.Contains(string(log), "now has a checksum") {
			return fmt.Errorf("%s has not rewritten its values", n.Name)
		}
		return nil
	})
}

// wideHash has too many fields to be stored as one record.
const wideHash = 200

// storeEveryKind writes data that nothing rewrites, so that it stays as the old program stored it.
func storeEveryKind(t *testing.T, c *lab.Cluster) {
	connection := plainClient(t, c)
	must(t, connection.Set(t.Context(), "string", "old", time.Hour).Err())
	must(t, connection.HSet(t.Context(), "narrow", "field", "old").Err())
	var fields []any
	for i := range wideHash {
		fields = append(fields, i, "old")
	}
	must(t, connection.HSet(t.Context(), "wide", fields...).Err())
}

func expectEveryKind(t *testing.T, c *lab.Cluster) {
	connection := connect(t, c, lab.Zones[0])
	if got, err := connection.Read(t.Context(), "GET", "string").Text(); got != "old" || err != nil {
		t.Errorf("GET gave %q, %v", got, err)
	}
	for key, field := range map[string]string{"narrow": "field", "wide": "7"} {
		if got, err := connection.Read(t.Context(), "HGET", key, field).Text(); got != "old" || err != nil {
			t.Errorf("HGET %s gave %q, %v", key, got, err)
		}
	}
	if got, err := connection.Read(t.Context(), "HVALS", "wide").Slice(); len(got) != wideHash || err != nil {
		t.Errorf("HVALS gave %d values, %v", len(got), err)
	}
}

// Such a node would get no link, and leave a learner behind.
func TestANodeOfTheLastReleaseIsNotAddedToAFinalizedCluster(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	old, newest := buildOlderRelease(t, mutant.LastRelease), program(labtest.Binary(t))
	c := newest.found(t, lab.Options{Nodes: 3, Replicas: 3})
	spare := addNode(t, c, c.Node("n2").Zone)
	old.restart(t, c, spare.Name)
	awaitRefusal(t, newest, c, spare, "n0", noCommonLevel)
	newest.fails(t, "does not know level", privileged(c, "replace", "n2", spare.Name)...)
	newest.roll(t, c)
	newest.succeeds(t, privileged(c, "replace", "n2", spare.Name)...)
}

// Three nodes of five run a faulty build of this program, and go back before the dispute is settled.
func TestTheLastReleaseSettlesADisputeThatThisProgramOpened(t *testing.T) {
	besideEachRelease(t, settleWithARelease)
}

func settleWithARelease(t *testing.T, release program) {
	root, err := mutant.Root()
	must(t, err)
	old, faulty := release, program(filepath.Join(t.TempDir(), "holdfast"))
	must(t, mutant.Build(t.Context(), root, []mutant.Edit{faultyDecrement("-2")}, "./cmd/holdfast", string(faulty)))
	c := old.found(t, lab.Options{})
	faulty.disputeTheStock(t, c)
	faulty.expectWarning(t, "is in dispute", "upgrade", "--back", "--same-level", "--json", "--cluster", c.ClusterFile)
	for _, name := range faultyNodes {
		old.restart(t, c, name)
		writeForSomeSeconds(t, c)
	}
	old.fails(t, "n0, n1, n2 against n3, n4", "doctor", "--cluster", c.ClusterFile)
	old.keepTheRightStock(t, c)
}
