package operations

import (
	"errors"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// The rebuilt machine has no seal to show that it ever ran, and its peers have restarted since they saw it.
func TestInitOnARebuiltMachineLosesNoWrite(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, lab.Options{Direct: true})
	setKey(t, c, "key", "old")
	onNodes(t, c, (*lab.Node).Kill, "n3", "n4")
	setKey(t, c, "key", precious)
	onNodes(t, c, (*lab.Node).Kill, "n0", "n1")
	rebuilt := c.Node("n2")
	must(t, errors.Join(rebuilt.PowerCut(), rebuilt.Wipe()))
	_, _ = c.Run(t.Context(), append([]string{"init"}, rebuilt.Flags()...)...) // a refusal would do
	onNodes(t, c, (*lab.Node).Start, "n2", "n3", "n4")
	time.Sleep(5 * time.Second) // long enough for those three to elect a leader, if they can
	expectTheWriteOnceAllAreBack(t, c)
}
