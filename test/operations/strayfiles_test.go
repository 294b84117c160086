package operations

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// Either the rewind may be refused, or the follower may pass over its backup.
func TestARewindIntoItsHistoryDoesNotStopTheFollower(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	c, holdfast := labtest.Start(t, lab.Options{Nodes: 1, Groups: 1, Direct: true}), program(labtest.Binary(t))
	dir := t.TempDir()
	follower := holdfast.follow(t, c, dir)
	holdfast.awaitHistory(t, dir, time.Time{})
	must(t, follower.Process.Kill())
	_, _ = holdfast.run(t, "rewind", "--from", dir, "--to", "latest", "--out", filepath.Join(dir, "rewound"))

	// A follower that accepts the directory would run for ever, so this one is of another cluster.
	other := labtest.Start(t, lab.Options{Nodes: 1, Groups: 2, Direct: true})
	said, err := holdfast.run(t, privileged(other, "backup", "--follow", "--out", dir)...)
	if text := fmt.Sprint(said, err); !strings.Contains(text, "is of another cluster") {
		t.Errorf("the follower did not recognise the history: %s", text)
	}
}
