package operations

import (
	"testing"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// A power cut kills one disk, and tears the last write on the others, so that vouch refuses them all.
// The emptied node might be a former member. The step that doctor names must end the wait.
func TestVouchingForTheFileEndsTheWaitThatDoctorNames(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, lab.Options{Direct: true})
	setKey(t, c, "key", precious)
	must(t, c.WaitCaughtUp(t.Context()))
	onNodes(t, c, (*lab.Node).PowerCut, "n0", "n1", "n2", "n3", "n4")
	for _, n := range c.Nodes()[:4] {
		tearNextFrame(t, n)
		expectVouchRefused(t, c, n, "torn")
	}
	emptied := c.Node("n4")
	must(t, emptied.Wipe())
	onNodes(t, c, (*lab.Node).Start, "n0", "n1", "n2", "n3", "n4")
	awaitFindings(t, c, "n4 .*holdfast vouch --current-file")

	must(t, emptied.Stop())
	_, err := c.Run(t.Context(), append([]string{"vouch", "--current-file"}, emptied.Flags()...)...)
	must(t, err)
	expectTheWriteOnceAllAreBack(t, c)
}

// The emptied node has not rebooted, so it remembers that its cluster file lists every node.
func TestOneEmptiedDiskAndFourRebootsNeedNoOperator(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, lab.Options{Direct: true})
	setKey(t, c, "key", precious)
	must(t, c.WaitCaughtUp(t.Context()))
	onNodes(t, c, (*lab.Node).PowerCut, "n0", "n1", "n2", "n3")
	must(t, c.Node("n4").Wipe())
	expectTheWriteOnceAllAreBack(t, c)
}
