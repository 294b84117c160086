package operations

import (
	"errors"
	"testing"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// No machine reboots, so each seal shows an earlier incarnation. Vouch must refuse, and yet a cluster that is all new needs no operator.
func TestAClusterThatIsMadeAgainStartsButIsNotVouchedFor(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, lab.Options{Direct: true, Nodes: 3, Replicas: 3})
	setKey(t, c, "key", "of the first cluster")
	onNodes(t, c, (*lab.Node).Kill, "n0", "n1", "n2")
	for _, n := range c.Nodes() {
		must(t, n.Wipe())
		_, err := c.Run(t.Context(), append([]string{"init"}, n.Flags()...)...)
		must(t, err)
		expectVouchRefused(t, c, n, "where the node had run before")
	}
	onNodes(t, c, (*lab.Node).Start, "n0", "n1", "n2")
	must(t, c.WaitReady(t.Context()))
	must(t, plainClient(t, c).Set(t.Context(), "key", precious, 0).Err())

	// A leader has proved them now, so they are like any other disks.
	must(t, c.WaitCaughtUp(t.Context()))
	awaitSilentDoctor(t, c)
	onNodes(t, c, (*lab.Node).Stop, "n0", "n1", "n2") // so that no write is torn
	onNodes(t, c, (*lab.Node).PowerCut, "n0", "n1", "n2")
	must(t, errors.Join(vouch(t, c, c.Node("n0")), vouch(t, c, c.Node("n1"))))
}

// This program leaves a marker at the end of each log, at every level.
func TestTheLastReleaseVouchesForALogOfThisProgram(t *testing.T) {
	besideEachRelease(t, vouchWithARelease)
}

func vouchWithARelease(t *testing.T, release program) {
	last := release
	c := last.found(t, lab.Options{Direct: true, Nodes: 3, Replicas: 3})
	program(labtest.Binary(t)).roll(t, c)
	must(t, c.WaitReady(t.Context()))
	must(t, plainClient(t, c).Set(t.Context(), "key", precious, 0).Err())
	awaitSilentDoctor(t, c)
	onNodes(t, c, (*lab.Node).Stop, "n0", "n1", "n2") // so that no write is torn
	onNodes(t, c, (*lab.Node).PowerCut, "n0", "n1", "n2")
	for _, n := range c.Nodes() {
		_, err := last.run(t, append([]string{"vouch"}, n.Flags()...)...)
		must(t, err)
	}
	last.restart(t, c, "n0", "n1", "n2")
	expectTheWriteOnceAllAreBack(t, c)
}
