package operations

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// awaitRewind returns once a history can be rewound to some time after the call.
func (p program) awaitRewind(t *testing.T, dir string) {
	t.Helper()
	eventually(t, func() error {
		moment := time.Now()
		time.Sleep(3 * time.Second) // for the points that must follow it
		_, err := p.run(t, "rewind", "--from", dir, "--to", moment.Format(time.RFC3339Nano), "--out", t.TempDir())
		return err
	})
}

// O1213. Renaming the directory is to the follower what unmounting its volume would be.
func TestAHistoryOutlastsTheAbsenceOfItsVolume(t *testing.T) {
	t.Parallel()
	c, holdfast := labtest.Start(t, lab.Options{Nodes: 1, Groups: 1, Direct: true}), program(labtest.Binary(t))
	dir, away := filepath.Join(t.TempDir(), "history"), filepath.Join(t.TempDir(), "away")
	holdfast.follow(t, c, dir)
	must(t, os.Rename(dir, away))
	time.Sleep(2500 * time.Millisecond)
	if _, err := os.Stat(dir); err == nil {
		t.Fatal("the follower has written under the mount point")
	}
	must(t, os.Rename(away, dir))
	holdfast.awaitHistory(t, dir, time.Now())
}

// O1213 and O1216.
func TestAFollowerCopiesAgainWhatItsHistoryHasLost(t *testing.T) {
	for name, pattern := range map[string]string{"a copy": "copies/group-00001-*.snapshot", "a segment": "log/000000/000000003.segment"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, holdfast, dir := labtest.Start(t, lab.Options{Nodes: 1, Groups: 2, Direct: true}), program(labtest.Binary(t)), t.TempDir()
			follower := holdfast.follow(t, c, dir)
			holdfast.awaitHistory(t, dir, time.Now())
			must(t, follower.Process.Kill())
			_ = follower.Wait() // which says that it was killed
			lost, _ := filepath.Glob(filepath.Join(dir, pattern))
			must(t, os.Remove(lost[0]))
			for _, stray := range []string{".DS_Store", "log/.DS_Store", "log/Thumbs.db", "log/000000/.DS_Store", "copies/.DS_Store"} {
				must(t, os.WriteFile(filepath.Join(dir, stray), nil, 0o600))
			}
			holdfast.follow(t, c, dir)
			holdfast.awaitRewind(t, dir)
		})
	}
}
