package operations

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// A file outlasts a power cut only if every directory on the way to it was synced.
func TestABackupSyncsTheDirectoriesThatItMakes(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	c, root := labtest.Start(t, lab.Options{Nodes: 1, Groups: 1, Direct: true}), t.TempDir()
	parent := filepath.Join(root, "backups")
	out := filepath.Join(parent, "monday")
	syncs, err := exec.CommandContext(t.Context(), "strace",
		privileged(c, "-f", "-y", "-e", "trace=fsync", labtest.Binary(t), "backup", "--out", out)...).CombinedOutput()
	must(t, err)
	for _, dir := range []string{root, parent, out} {
		if !strings.Contains(string(syncs), "<"+dir+">") {
			t.Errorf("%s was not synced:\n%s", dir, syncs)
		}
	}
}
