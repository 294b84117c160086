package operations

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

const replaceAfter = 3 * time.Second

// awaitReplacement waits until every group has one node in the place of another.
func awaitReplacement(t *testing.T, c *lab.Cluster, dead, spare string) {
	t.Helper()
	eventually(t, func() error {
		o := status(t, c)
		for _, g := range o.Groups {
			if g.Leader == "" || slices.Contains(g.Voters, dead) || !slices.Contains(g.Voters, spare) || len(o.Healing) > 0 {
				return fmt.Errorf("group %d is %+v, and healing says %+v", g.ID, g, o.Healing)
			}
		}
		return nil
	})
}

func awaitWords(t *testing.T, c *lab.Cluster, command, words string) {
	t.Helper()
	eventually(t, func() error {
		if output, _ := look(t, c, command); !strings.Contains(output, words) {
			return fmt.Errorf("%s does not say %q:\n%s", command, words, output)
		}
		return nil
	})
}

func TestADeadMachineIsReplacedUnderLoadWithNoNeedlessElection(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, lab.Options{Groups: 10, Direct: true, ReplaceAfter: replaceAfter})
	spare, second := addNode(t, c, "c"), addNode(t, c, "c")
	load := startCounters(t, c, "a", "b")
	before := status(t, c).Groups
	must(t, c.Node("n2").Kill())
	killed := time.Now()
	awaitReplacement(t, c, "n2", spare.Name)
	t.Logf("whole again after %s", time.Since(killed))
	for i, g := range status(t, c).Groups {
		if was := before[i]; was.Leader != "n2" && (g.Leader != was.Leader || g.Term != was.Term) {
			t.Errorf("group %d went from %+v to %+v", i, was, g)
		}
	}
	awaitWords(t, c, "history", spare.Name+" votes now, so n2 is being removed")

	must(t, c.Node("n2").Start())
	if held := settled(t, c); held[second.Name]+held["n2"] > 0 {
		t.Errorf("the nodes hold %v", held)
	}
	load.stop()
}

func TestAHoldOutlastsRestartsAndADrainedSpareIsNotUsed(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	c := labtest.Start(t, lab.Options{Groups: 2, Direct: true, ReplaceAfter: replaceAfter})
	spare := addNode(t, c, "c")
	for _, bad := range []string{"hold --for 1h", "hold n2", "hold n9 --for 1h", "hold --zone x --for 1h", "hold --all --for 9000h", "hold n2 --zone c --for 1h"} {
		if _, err := c.Run(t.Context(), privileged(c, strings.Fields(bad)...)...); err == nil {
			t.Errorf("%q was taken", bad)
		}
	}
	operate(t, c, "hold", "n2", "--for", "1h")
	for _, n := range c.Nodes() {
		must(t, n.Stop())
		must(t, n.Start())
	}
	must(t, c.WaitReady(t.Context()))
	must(t, c.Node("n2").Kill())
	awaitWords(t, c, "doctor", "it or its spare is on hold")
	awaitWords(t, c, "status", "Healing is on hold for n2 until")

	operate(t, c, "drain", spare.Name)
	operate(t, c, "hold", "n2", "--release")
	awaitWords(t, c, "doctor", "in 3 groups, the catalog among them: n2 cannot be replaced, because its zone has no free spare")
	operate(t, c, "hold", spare.Name, "--release")
	awaitReplacement(t, c, "n2", spare.Name)
}

func TestOneVouchEndsTheWaitOfEveryGroupAfterAPowerCut(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, lab.Options{Groups: 4, Direct: true})
	setKey(t, c, "key", precious)
	onNodes(t, c, (*lab.Node).PowerCut, "n0", "n1", "n2", "n3", "n4")
	onNodes(t, c, (*lab.Node).Start, "n0", "n1", "n2", "n3")
	eventually(t, func() error {
		output, err := c.Run(t.Context(), privileged(c, "vouch")...)
		if err == nil || !strings.Contains(output, "the disks of n0, n1, n2, n3 have") || !strings.Contains(output, "without n4, which does not answer") {
			return fmt.Errorf("vouch said %q, %v", output, err)
		}
		return nil
	})
	if g := status(t, c).Groups[0]; g.Leader != "" {
		t.Fatalf("without --yes, the group came to be %+v", g)
	}
	operate(t, c, "vouch", "--yes")
	onNodes(t, c, func(n *lab.Node) error { return n.WaitReady(t.Context()) }, "n0", "n1", "n2", "n3")
	expectTheWriteOnceAllAreBack(t, c)
}

// Here n3 and n4 saw the log of n2 further along, and say so once it runs.
func TestARunningNodeThatAWitnessAccusesTakesNoWord(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, lab.Options{Direct: true})
	rollBack, err := c.Node("n2").CopyDisk()
	must(t, err)
	must(t, c.Node("n2").Start())
	must(t, c.WaitReady(t.Context()))
	setKey(t, c, "key", precious)
	must(t, c.WaitCaughtUp(t.Context()))
	time.Sleep(time.Second) // for its heartbeats to tell of the write
	onNodes(t, c, (*lab.Node).PowerCut, "n0", "n1", "n2")
	must(t, rollBack())
	must(t, c.Node("n2").Start())
	awaitDistrust(t, c.Node("n2"))
	if output, err := c.Run(t.Context(), privileged(c, "vouch", "--yes")...); err == nil || !strings.Contains(output, "no word can help these groups") {
		t.Errorf("vouch said %q, %v", output, err)
	}
	expectTheWriteOnceAllAreBack(t, c)
}
