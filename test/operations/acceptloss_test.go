package operations

import (
	"errors"
	"fmt"
	"testing"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// Three machines are rebuilt and given to init. The two others accuse them at every start, since
// the counts of their syncs are low and cannot move. The step that doctor names must end that.
func TestAcceptingTheLossEndsTheWaitThatDoctorNames(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, lab.Options{Direct: true})
	setKey(t, c, "key", precious)
	rebuilt := []string{"n2", "n3", "n4"}
	run := func(command ...string) func(*lab.Node) error {
		return func(n *lab.Node) error {
			_, err := c.Run(t.Context(), append(command, n.Flags()...)...)
			return err
		}
	}
	for i := range 10 { // more syncs than the starts below can make up for
		setKey(t, c, fmt.Sprint(i), "written")
		must(t, c.WaitCaughtUp(t.Context()))
	}
	for _, name := range rebuilt {
		awaitRecord(t, c.Node("n0"), c.Node(name), 6)
	}
	onNodes(t, c, (*lab.Node).Kill, "n0", "n1")
	onNodes(t, c, func(n *lab.Node) error { return errors.Join(n.PowerCut(), n.Wipe(), run("init")(n)) }, rebuilt...)
	onNodes(t, c, (*lab.Node).Start, "n0", "n1", "n2", "n3", "n4")
	awaitFindings(t, c, "the disks of n2, n3, n4 are empty or known to be old.* run holdfast vouch --accept-loss")

	onNodes(t, c, (*lab.Node).Stop, rebuilt...)
	onNodes(t, c, run("vouch", "--accept-loss"), rebuilt...)
	expectTheWriteOnceAllAreBack(t, c)
}

// Of seven nodes the catalog keeps a majority, and of five it does not.
func TestAGroupGoesOnFromTwoDisksOnceTheLossOfThreeIsAccepted(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{5, 7} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			if nodes > 5 {
				labtest.FullOnly(t)
			}
			t.Parallel()
			c := labtest.Start(t, lab.Options{Nodes: nodes, Groups: map[int]int{5: 3, 7: 1}[nodes], Direct: true})
			emptied := status(t, c).Groups[0].Voters[:3]
			setKey(t, c, "key", precious)
			must(t, c.WaitCaughtUp(t.Context()))
			onNodes(t, c, func(n *lab.Node) error { return errors.Join(n.PowerCut(), n.Wipe()) }, emptied...)
			accept := func(n *lab.Node) error {
				must(t, n.Kill())
				_, err := c.Run(t.Context(), append([]string{"vouch", "--accept-loss"}, n.Flags()...)...)
				must(t, errors.Join(err, n.Start()))
				eventually(t, func() error { _, err := statusOf(t, n); return err })
				return nil
			}
			onNodes(t, c, (*lab.Node).Start, emptied...)
			awaitFindings(t, c, "(--current-file|--accept-loss)")

			// The word covers only the process that follows it.
			last := c.Node(emptied[2])
			must(t, last.Kill())
			onNodes(t, c, accept, emptied[:2]...)
			onNodes(t, c, func(n *lab.Node) error { return errors.Join(n.Kill(), n.Start()) }, emptied[:2]...)
			_, err := c.Run(t.Context(), append([]string{"vouch", "--current-file"}, last.Flags()...)...)
			must(t, errors.Join(err, last.Start()))
			awaitFindings(t, c, "are empty or known to be old.* run holdfast vouch --accept-loss")

			onNodes(t, c, accept, emptied...)
			expectTheWriteOnceAllAreBack(t, c)
			setKey(t, c, "later", "write")
			operate(t, c, "compare")
		})
	}
}
