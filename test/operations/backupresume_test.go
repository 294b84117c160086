package operations

import (
	"bufio"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// startUntil starts a command, and returns once it has printed some text.
func (p program) startUntil(t *testing.T, text string, args ...string) *exec.Cmd {
	t.Helper()
	command := exec.CommandContext(t.Context(), string(p), args...)
	output, err := command.StdoutPipe()
	must(t, err)
	must(t, command.Start())
	defer time.AfterFunc(patience, func() { command.Process.Kill() }).Stop()
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if strings.Contains(lines.Text(), text) {
			return command
		}
	}
	t.Fatalf("holdfast %s never said %q: %v", args[0], text, command.Wait())
	return nil
}

func TestAKilledBackupResumesOnlyOnItsOwnCluster(t *testing.T) {
	t.Parallel()
	options, holdfast := lab.Options{Nodes: 3, Groups: 4, Direct: true}, program(labtest.Binary(t))
	c, other := labtest.Start(t, options), labtest.Start(t, options)
	fill(t, c)
	fill(t, other)
	want, dir := contents(t, c), filepath.Join(t.TempDir(), "backup")
	var streams atomic.Int64
	clusterFile := behindFaultyLines(t, c, func() bool {
		if streams.Add(1) > 3 {
			<-t.Context().Done()
		}
		return false
	})
	first := holdfast.startUntil(t, "[3/4]", "backup", "--out", dir, "--cluster", clusterFile, "--password-file", c.PasswordFile)
	resume := privileged(c, "backup", "--out", dir, "--resume")
	holdfast.fails(t, "still writing", resume...)
	must(t, first.Process.Kill())
	_ = first.Wait() // it reports the kill
	killed := time.Now()

	holdfast.fails(t, "not a finished backup", "verify", "--from", dir)
	holdfast.fails(t, "is not empty", privileged(c, "backup", "--out", dir)...)
	holdfast.fails(t, "another cluster", privileged(other, "backup", "--out", dir, "--resume")...)
	if err := restore(t, other, other.Node("n0"), dir); err == nil || !strings.Contains(err.Error(), "not a finished backup") {
		t.Errorf("restoring an unfinished backup gave %v", err)
	}

	saved, err := filepath.Glob(filepath.Join(dir, "*.snapshot"))
	must(t, err)
	must(t, os.Truncate(saved[0], 100))
	if output, _ := holdfast.succeeds(t, resume...); strings.Count(output, ": kept") != 2 || strings.Count(output, ": saved") != 2 {
		t.Errorf("two groups were whole, one damaged and one missing, yet it said:\n%s", output)
	}
	holdfast.fails(t, "is finished", resume...)
	holdfast.succeeds(t, "verify", "--from", dir)
	var manifest struct{ Begun time.Time }
	text, err := os.ReadFile(filepath.Join(dir, "manifest.json"))
	must(t, err)
	must(t, json.Unmarshal(text, &manifest))
	if entries, _ := os.ReadDir(dir); len(entries) != 5 || manifest.Begun.After(killed) {
		t.Errorf("the first run ended at %v; the backup claims to be of %v, and holds %v", killed, manifest.Begun, entries)
	}
	for _, n := range other.Nodes() {
		must(t, restore(t, other, n, dir))
	}
	for _, n := range other.Nodes() {
		must(t, n.Start())
	}
	must(t, other.WaitReady(t.Context()))
	if got := contents(t, other); !maps.Equal(got, want) {
		t.Errorf("the resumed backup gave %d keys that differ from the %d written", len(got), len(want))
	}
}

func TestABackupOutlastsAnOutage(t *testing.T) {
	t.Parallel()
	c, holdfast := labtest.Start(t, lab.Options{Nodes: 3, Groups: 2, Direct: true}), program(labtest.Binary(t))
	fill(t, c)
	for _, n := range c.Nodes() {
		must(t, n.Kill())
	}
	must(t, c.Nodes()[0].Start())
	dir := filepath.Join(t.TempDir(), "backup")
	holdfast.fails(t, "is unfinished", privileged(c, "backup", "--out", dir, "--patience", "0s")...)
	// That run saved nothing, so the directory is free. The first report of progress comes after five seconds.
	backup := holdfast.startUntil(t, "0 of 2 groups so far", privileged(c, "backup", "--out", dir)...)
	for _, n := range c.Nodes()[1:] {
		must(t, n.Start())
	}
	must(t, backup.Wait())
	holdfast.succeeds(t, "verify", "--from", dir)
}

func TestVerifyNeedsNoClusterAndNamesEveryBadFile(t *testing.T) {
	t.Parallel()
	holdfast, dir := program(labtest.Binary(t)), t.TempDir()
	must(t, os.CopyFS(dir, os.DirFS("testdata/backup-94cc91b")))
	verify := []string{"verify", "--from", dir}
	holdfast.succeeds(t, verify...)
	must(t, os.Truncate(filepath.Join(dir, "group-00000.snapshot"), 1000)) // longer, which only the manifest can show
	must(t, os.Remove(filepath.Join(dir, "group-00001.snapshot")))
	holdfast.fails(t, "group-00000.snapshot does not match", verify...)
	holdfast.fails(t, "group-00001.snapshot: no such file", verify...)

	// A file that was damaged before its SHA-256 was taken fails only its leader's checksums.
	const damaged = "not a snapshot"
	manifest := fmt.Sprintf(`{"format": 1, "groups": [{"bytes": %d, "sha256": "%x"}]}`, len(damaged), sha256.Sum256([]byte(damaged)))
	must(t, os.WriteFile(filepath.Join(dir, "group-00000.snapshot"), []byte(damaged), 0o600))
	must(t, os.WriteFile(filepath.Join(dir, "manifest.json"), []byte(manifest), 0o600))
	holdfast.fails(t, "damaged or incomplete", verify...)
	must(t, os.WriteFile(filepath.Join(dir, "manifest.json"), []byte(`{"format": 1}`), 0o600))
	holdfast.fails(t, "does not list group 0", verify...)
}
