package labtest

import (
	"cmp"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync"
	"testing"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/mutant"
)

// Start starts a cluster that lasts as long as the test. If the test fails, the
// ends of the first few nodes' logs are shown.
func Start(t testing.TB, o lab.Options) *lab.Cluster {
	t.Helper()
	c, err := lab.Start(t.Context(), Options(t, o))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		defer c.Close()
		if err := c.Crashes(); err != nil {
			t.Error(err)
		} else if nodes := c.Nodes(); t.Failed() {
			for _, n := range nodes[:min(len(nodes), 7)] {
				t.Logf("%s's log ends:\n%s", n.Name, n.LogTail())
			}
		}
	})
	return c
}

// Options completes o for a test that starts its cluster some other way.
func Options(t testing.TB, o lab.Options) lab.Options {
	t.Helper()
	if o.Binary = Binary(t); o.Faulty {
		o.Binary = LabBinary(t)
	}
	o.Env = append(slices.Clone(o.Env), "GORACE=halt_on_error=1 atexit_sleep_ms=0")
	return o
}

// Binary returns the path of the holdfast program, built from this tree.
func Binary(t testing.TB) string {
	t.Helper()
	dir, err := build()
	if err != nil {
		t.Fatal(err)
	}
	return filepath.Join(dir.Path, "holdfast")
}

// LabBinary returns the path of the holdfast-lab program, built from this tree.
func LabBinary(t testing.TB) string {
	t.Helper()
	return Binary(t) + "-lab"
}

// FullOnly skips a heavy test unless HOLDFAST_FULL=1.
func FullOnly(t testing.TB) {
	t.Helper()
	if os.Getenv("HOLDFAST_FULL") != "1" {
		t.Skip("heavy; set HOLDFAST_FULL=1 to run it")
	}
}

var build = sync.OnceValues(func() (*lab.TempDir, error) {
	root, err := mutant.Root()
	if err != nil {
		return nil, err
	}
	dir, err := lab.NewTempDir("")
	if err != nil {
		return nil, err
	}
	compile := exec.Command("go", "build", fmt.Sprint("-race=", Racing()), "-buildvcs=false", "-o", dir.Path, "./cmd/...")
	compile.Dir = root
	if output, err := compile.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("build holdfast: %w\n%s", err, output)
	}
	return dir, visitSources(root)
})

// Racing reports whether the test, and so each node that it starts, has the race detector.
func Racing() bool {
	info, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// visitSources lists the program's directories. The go command notes what a
// test reads, so a change to the program then voids the test's cached result.
func visitSources(root string) error {
	visit := func(_ string, _ fs.DirEntry, err error) error { return err }
	return cmp.Or(filepath.WalkDir(filepath.Join(root, "cmd"), visit), filepath.WalkDir(filepath.Join(root, "internal"), visit))
}
