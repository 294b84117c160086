package operations

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// The three holders of a write start before their volumes are mounted. Neither their seals
// nor the two peers that heard them may hold that run against the volumes.
func TestThreeVolumesThatWereNotMountedNeedNoOperator(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, lab.Options{Direct: true})
	holders := []string{"n0", "n1", "n2"}
	onNodes(t, c, (*lab.Node).Kill, "n3", "n4")
	setKey(t, c, "key", precious)
	onNodes(t, c, func(n *lab.Node) error {
		must(t, n.Kill())
		return os.Rename(n.DataDir, n.DataDir+".unmounted")
	}, holders...)
	onNodes(t, c, (*lab.Node).Start, "n0", "n1", "n2", "n3", "n4")
	for _, name := range []string{"n0", "n3", "n4"} {
		awaitWaiting(t, c.Node(name), "the disks of n0, n1, n2 are empty")
	}
	onNodes(t, c, func(n *lab.Node) error {
		must(t, n.Wipe())
		return os.Rename(n.DataDir+".unmounted", n.DataDir)
	}, holders...)
	expectTheWriteOnceAllAreBack(t, c)
}

// awaitWaiting waits until a node's first replica gives a reason for not being ready.
func awaitWaiting(t *testing.T, n *lab.Node, reason string) {
	t.Helper()
	eventually(t, func() error {
		status, err := statusOf(t, n)
		if err == nil && (len(status.Groups) == 0 || !strings.Contains(status.Groups[0].Waiting, reason)) {
			err = fmt.Errorf("%s does not say %q: %+v", n.Name, reason, status.Groups)
		}
		return err
	})
}
