package operations

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/guard"
	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// After a power cut an operator vouches for an old disk. The two laggards saw it further
// along, but they lost power too, so only their disks know.
func TestRestartedPeersExposeAnOldDiskThatWasVouchedFor(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, lab.Options{Direct: true})
	old := c.Node("n2")
	rollBack, err := old.CopyDisk()
	must(t, err)
	// A reboot makes the count of its syncs jump, which its peers record at once.
	must(t, old.PowerCut())
	must(t, old.Start())
	must(t, old.WaitReady(t.Context()))
	awaitRecord(t, c.Node("n3"), old, 1<<40)
	onNodes(t, c, (*lab.Node).PowerCut, "n3", "n4")
	setKey(t, c, "key", precious)
	onNodes(t, c, (*lab.Node).PowerCut, "n0", "n1", "n2")
	must(t, rollBack())
	for _, name := range []string{"n2", "n3", "n4"} {
		must(t, vouch(t, c, c.Node(name)))
	}
	onNodes(t, c, (*lab.Node).Start, "n2", "n3", "n4")
	awaitDistrust(t, old)
	expectTheWriteOnceAllAreBack(t, c)
}

// awaitRecord waits until a witness has it on disk that a peer has been synced so often.
func awaitRecord(t *testing.T, witness, peer *lab.Node, count uint64) {
	t.Helper()
	eventually(t, func() error {
		content, _ := os.ReadFile(filepath.Join(witness.DataDir, "WITNESS"))
		line, _, _ := strings.Cut(string(content), "\n")
		var counts guard.SyncCounts
		if err := json.Unmarshal([]byte(line), &counts); err != nil || counts[peer.ID] < count {
			return fmt.Errorf("%s has recorded %q", witness.Name, line)
		}
		return nil
	})
}
