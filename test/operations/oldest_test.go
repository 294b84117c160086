package operations

import (
	"fmt"
	"os"
	"os/exec"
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

const (
	// oldestRelease is a commit whose newest level is this tree's oldest.
	oldestRelease = "3e4aa30"
	// lastRelease is the one that this tree is to replace. Its newest level is the second.
	lastRelease = "f3c4fdb"
)

func buildOldestRelease(t *testing.T) program { return buildRelease(t, oldestRelease) }

// buildRelease needs the repository's history. Without it, the test can only try this tree against itself.
func buildRelease(t *testing.T, commit string) program {
	root, err := mutant.Root()
	must(t, err)
	if err := exec.Command("git", "-C", root, "cat-file", "-e", commit+"^{commit}").Run(); err != nil {
		t.Logf("commit %s is not in this checkout, so the working tree stands in for it", commit)
		return program(labtest.Binary(t))
	}
	source := t.TempDir()
	const script = `git -C "$1" archive "$2" | tar -x && go build -buildvcs=false -o holdfast ./cmd/holdfast`
	build := exec.Command("sh", "-c", script, "sh", root, commit)
	build.Dir = source
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("build %s: %v\n%s", commit, err, output)
	}
	return program(filepath.Join(source, "holdfast"))
}

func TestAClusterRollsFromTheOldestRelease(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	rollFrom(t, buildOldestRelease(t))
}

func TestAClusterRollsFromTheLastRelease(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	rollFrom(t, buildRelease(t, lastRelease))
}

// rollFrom takes a cluster that an old program founded to this one, back, and on again, under load.
func rollFrom(t *testing.T, old program) {
	newest := program(labtest.Binary(t))
	c, err := lab.Start(t.Context(), lab.Options{Binary: string(old), Groups: 3, Direct: true})
	must(t, err)
	defer c.Close()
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
	awaitSilentDoctor(t, c)
	change(newest, nodes[3:]...)
	change(old, nodes...)
	change(newest, nodes...)
	_, err = newest.run(t, privileged(c, "finalize")...)
	must(t, err)
	for _, g := range api.NewClient("", nil).Survey(t.Context(), c.Config()).Groups {
		if g.Level != level.Newest {
			t.Errorf("after finalize, group %d is at level %d", g.ID, g.Level)
		}
	}
	if old != newest {
		awaitChecksums(t, nodes[0])
	}
	rebuild(newest, nodes[0], nodes[2]) // from data that was written at both levels
	must(t, c.WaitCaughtUp(t.Context()))
	newest.succeeds(t, privileged(c, "compare")...)
	expectEveryKind(t, c)
	eventually(t, func() error {
		output, err := newest.run(t, "doctor", "--cluster", c.ClusterFile)
		if err == nil && output != "" {
			t.Fatalf("doctor exited 0, yet said %q", output)
		}
		return err
	})
	must(t, c.Crashes())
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
