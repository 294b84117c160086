package operations

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/admin/overview"
	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
	"github.com/tarrow/holdfast/internal/lab/mutant"
	"github.com/tarrow/holdfast/internal/lab/proxy"
)

// smallTail lets a short absence outlast the log in memory.
var smallTail = []mutant.Edit{{File: "internal/node/node.go", Old: "TailBytes: logBytes / tailShare", New: "TailBytes: 1 << 20"}}

const (
	// The load writes 3 MiB a second, and the line to the returning node carries 7. So it takes about 16 s to catch up,
	// which outlasts even a doctor that watches a suspect link for six.
	missedBytes       = 64 << 20
	returningLineMbit = 60
)

func nodeStatus(t *testing.T, n *lab.Node) (s api.Status) {
	t.Helper()
	page, err := n.Get(t.Context(), "/status")
	must(t, err)
	must(t, json.Unmarshal(page, &s))
	return s
}

func awaitOutput(t *testing.T, pattern string, get func() string) {
	t.Helper()
	eventually(t, func() error {
		output := get()
		if !regexp.MustCompile(pattern).MatchString(output) {
			return fmt.Errorf("want %s in:\n%s", pattern, output)
		}
		t.Log(regexp.MustCompile(pattern).FindString(output))
		return nil
	})
}

func TestANodeThatWasAwayIsSeenToCatchUpFromTheArchive(t *testing.T) {
	labtest.FullOnly(t)
	root, err := mutant.Root()
	must(t, err)
	binary := filepath.Join(t.TempDir(), "holdfast")
	must(t, mutant.Build(t.Context(), root, smallTail, "./cmd/holdfast", binary))
	t.Run("under one leader", func(t *testing.T) { catchUpFromTheArchive(t, binary, false) })
	t.Run("under a leader that restarted meanwhile", func(t *testing.T) { catchUpFromTheArchive(t, binary, true) })
}

func catchUpFromTheArchive(t *testing.T, binary string, restartLeader bool) {
	b := startBrowser(t)
	c, err := lab.Start(t.Context(), lab.Options{Binary: binary, Dir: t.TempDir()})
	must(t, err)
	defer c.Close()
	leader, away := c.Node("n2"), c.Node("n4")
	operate(t, c, "move-leader", "0", leader.Name)
	versions := make([]int, rebuiltKeys)
	stop := overwrite(t, plainClient(t, c), versions)
	defer stop()
	b.open("http://" + c.Node("n0").HTTP)
	expectNobodyBehind(t, c)

	must(t, away.Kill())
	awaitArchive(t, leader, missedBytes/2)
	if restartLeader {
		must(t, leader.Stop())
		must(t, leader.Start())
		must(t, leader.WaitReady(t.Context()))
		operate(t, c, "move-leader", "0", leader.Name)
	}
	awaitArchive(t, leader, missedBytes)
	if held := nodeStatus(t, leader).LogMemory.Bytes; held == 0 || held > missedBytes/4 {
		t.Fatalf("the leader holds %d bytes of log in memory", held)
	}
	_, err = c.Inject(t.Context(), linkFault("all", away.Name, proxy.Condition{Mbits: returningLineMbit}))
	must(t, err)
	must(t, away.Start())
	watchCatchUp(t, c, b, leader, away)

	must(t, away.WaitReady(t.Context()))
	group := nodeStatus(t, leader).Groups[0]
	if group.Leader != leader.Name {
		history, _ := look(t, c, "history")
		t.Fatalf("%s lost the lead while %s caught up:\n%s", leader.Name, away.Name, history)
	}
	// It may lack the last three seconds' writes, but not all that were made while it caught up.
	if lacks := group.Followers[3]; lacks.Node != away.Name || lacks.LagBytes > 10<<20 {
		t.Errorf("the node says that it is ready, and its leader says %+v", lacks)
	}
	eventually(t, func() error { return keepsUp(t, c, away) })
	expectEmptyArchivesAndNoSnapshot(t, c)
	stop()
	awaitSilentDoctor(t, c)
	expectNobodyBehind(t, c)
	operate(t, c, "compare")
	b.finish()
	must(t, c.Crashes())
}

func awaitArchive(t *testing.T, n *lab.Node, bytes uint64) {
	t.Helper()
	eventually(t, func() error {
		if held := nodeStatus(t, n).Disk.ArchiveBytes; held < bytes {
			return fmt.Errorf("%s has archived only %d bytes", n.Name, held)
		}
		return nil
	})
}

func expectNobodyBehind(t *testing.T, c *lab.Cluster) {
	t.Helper()
	if output, err := look(t, c, "doctor"); err != nil || output != "" {
		t.Errorf("of a healthy cluster, doctor said %q, %v", output, err)
	}
	if nodes := status(t, c).Nodes; slices.ContainsFunc(nodes, func(n overview.Node) bool { return n.Progress != "" }) {
		t.Errorf("of a healthy cluster, status said %+v", nodes)
	}
}

// watchCatchUp looks in each place where an operator would, while the node is still behind.
func watchCatchUp(t *testing.T, c *lab.Cluster, b *browser, leader, away *lab.Node) {
	const progress = `lacks [\d.]+ MiB in 1 group, and should be done in \d\w+`
	awaitOutput(t, away.Name+" "+progress, func() string { output, _ := look(t, c, "status"); return output })
	if _, err := away.Get(t.Context(), "/readyz"); err == nil {
		t.Error("the node says that it is ready")
	}
	awaitOutput(t, `holdfast_peer_backlog_bytes\{peer="n4"\} [1-9].*(?s:.*)holdfast_peer_catch_up_seconds\{peer="n4"\} (0\.|[1-9]).*`, func() string {
		page, _ := leader.Get(t.Context(), "/metrics")
		return string(page)
	})
	b.await("#backlogs", away.Name+" "+progress)
	awaitOutput(t, `n4 is catching up: it lacks .*before the next restart`, func() string { output, _ := look(t, c, "doctor"); return output })
}

func expectEmptyArchivesAndNoSnapshot(t *testing.T, c *lab.Cluster) {
	t.Helper()
	for _, n := range c.Nodes() {
		log, err := os.ReadFile(n.LogFile)
		must(t, err)
		if strings.Contains(string(log), "sending a snapshot") {
			t.Errorf("%s sent a snapshot", n.Name)
		}
		eventually(t, func() error {
			files, _ := os.ReadDir(filepath.Join(n.DataDir, "archive"))
			if bytes := nodeStatus(t, n).Disk.ArchiveBytes; bytes > 0 || len(files) > 0 {
				return fmt.Errorf("the archive of %s still has %d bytes in %d files", n.Name, bytes, len(files))
			}
			return nil
		})
	}
}
