package operations

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
	"github.com/tarrow/holdfast/internal/lab/mutant"
	"github.com/tarrow/holdfast/internal/level"
)

// These releases cannot run beside this program, but all that they stored must open.
const releaseOfFirstLevel, releaseOfSecondLevel, releaseOfThirdLevel, releaseOfFourthLevel = "a71f69c", "f3c4fdb", "3f89889", "9e828116"

// releaseOfFifthLevel is 0.4.0, the oldest that can.
const releaseOfFifthLevel = "616b89ec"

const noCommonLevel = "whose program has no level in common"

// buildOlderRelease is for a test that would show nothing with the working tree in the release's place.
func buildOlderRelease(t *testing.T, commit string, edits ...mutant.Edit) program {
	built, err := buildRelease(t, commit, edits...)
	if errors.Is(err, mutant.ErrNoHistory) {
		t.Skip(err)
	}
	must(t, err)
	return built
}

// takeOver kills every node, so that some of the data is only in the logs, and starts the program on each.
// The named nodes lose their seals too, as in a reboot.
func (p program) takeOver(t *testing.T, c *lab.Cluster, rebooted ...string) {
	for _, n := range c.Nodes() {
		if must(t, n.Kill()); slices.Contains(rebooted, n.Name) {
			must(t, os.RemoveAll(n.SealDir))
		}
	}
	for _, n := range c.Nodes() {
		n.Binary = string(p)
		must(t, n.Start())
	}
}

// inheritThirdLevel starts the program on a cluster that the release of the third level has founded, and so has no catalog.
func (p program) inheritThirdLevel(t *testing.T, o lab.Options) *lab.Cluster {
	return p.inherit(t, releaseOfThirdLevel, o)
}

// inherit starts the program on a cluster that an older release has founded.
func (p program) inherit(t *testing.T, release string, o lab.Options) *lab.Cluster {
	c := buildOlderRelease(t, release).found(t, o)
	p.takeOver(t, c)
	must(t, c.WaitReady(t.Context()))
	return c
}

func TestTheDirectoriesOfAnOlderReleaseOpenWhole(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	servesAt := map[string]level.Level{
		releaseOfFirstLevel: level.Third, releaseOfSecondLevel: level.Third, releaseOfThirdLevel: level.Third,
		releaseOfFourthLevel: level.Fourth, releaseOfFifthLevel: level.Fifth, mutant.LastRelease: level.Sixth,
	}
	for commit, at := range servesAt {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			old, newest := buildOlderRelease(t, commit), program(labtest.Binary(t))
			c, backup := old.found(t, lab.Options{Groups: 3}), filepath.Join(t.TempDir(), "backup")
			fill(t, c)
			old.restartInTurn(t, c, allNodes) // which puts that much in the tables
			must(t, plainClient(t, c).Do(t.Context(), "SET", "last", "in the log", "EXAT", time.Now().Add(time.Hour).Unix()).Err())
			want := contents(t, c)
			expectContents := func(when string) {
				t.Helper()
				must(t, c.WaitReady(t.Context()))
				if got := contents(t, c); !maps.Equal(got, want) {
					t.Fatalf("%s, the %d keys are not the %d that were stored", when, len(got), len(want))
				}
			}
			old.succeeds(t, privileged(c, "backup", "--out", backup)...)

			newest.takeOver(t, c, allNodes[:3]...)
			expectContents("after the start")
			expectLevel(t, c, at)
			load := startCounters(t, c, lab.Zones...)
			if commit == releaseOfFirstLevel || commit == releaseOfSecondLevel {
				awaitChecksums(t, c.Node("n0"))
			}
			newest.succeeds(t, privileged(c, "finalize")...)
			expectLevel(t, c, level.Newest)
			newest.succeeds(t, privileged(c, "compare")...)
			load.stop()
			expectContents("after finalize")

			for _, n := range c.Nodes() {
				must(t, n.Wipe())
				newest.succeeds(t, append([]string{"restore", "--from", backup}, n.Flags()...)...)
			}
			onNodes(t, c, (*lab.Node).Start, allNodes...)
			expectContents("after a restore of the release's backup")
			must(t, c.Crashes())
		})
	}
}

// An operator who begins a rolling upgrade from too old a release must be told so, and must be able to go back.
func TestANodeAmongThoseOfAnOlderReleaseCanGoBack(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	for _, commit := range []string{releaseOfSecondLevel, releaseOfThirdLevel, releaseOfFourthLevel} {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			goBackTo(t, buildOlderRelease(t, commit))
		})
	}
}

func goBackTo(t *testing.T, old program) {
	c, newest := old.found(t, lab.Options{}), program(labtest.Binary(t))
	storeEveryKind(t, c)
	newest.fails(t, "stop every node", "upgrade", "--cluster", c.ClusterFile)
	newest.restart(t, c, "n4")
	awaitRefusal(t, newest, c, c.Node("n4"), "n0", noCommonLevel)
	old.restartInTurn(t, c, []string{"n4"})
	for group := range c.Config().Groups {
		old.succeeds(t, privileged(c, "move-leader", fmt.Sprint(group), "n4")...)
	}
	expectEveryKind(t, c)
}

// The release of the third level, in a dispute at the first level, masks hashes, bars directories and keeps copies aside.
func TestDirectoriesThatWereLeftInADisputeAtTheFirstLevelOpenWhole(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	last, newest := buildOlderRelease(t, releaseOfThirdLevel), program(labtest.Binary(t))
	c := buildOlderRelease(t, releaseOfFirstLevel).found(t, lab.Options{})
	last.restartInTurn(t, c, rightNodes[:1])
	buildOlderRelease(t, releaseOfThirdLevel, faultyDecrement("-2")).disputeTheStock(t, c)
	_, err := os.Stat(filepath.Join(c.Node(faultyNodes[0]).DataDir, "BARRED"))
	must(t, err)

	newest.takeOver(t, c)
	writeForSomeSeconds(t, c)
	newest.fails(t, "n0, n1, n2 against n3, n4", "doctor", "--cluster", c.ClusterFile)
	backup, salvaged := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "salvaged")
	newest.expectWarning(t, "group 0 is in dispute", privileged(c, "backup", "--out", backup)...)
	newest.keepTheRightStock(t, c)

	// The backup holds a wrong copy. The one that was made as the dispute began mends it.
	aside := filepath.Join(c.Node(rightNodes[0]).DataDir, "disputed-group-0-1")
	newest.succeeds(t, "salvage", "--from", aside, "--backup", backup, "--out", salvaged)
	for _, n := range c.Nodes() {
		must(t, n.Wipe())
		newest.succeeds(t, append([]string{"restore", "--from", salvaged}, n.Flags()...)...)
	}
	onNodes(t, c, (*lab.Node).Start, allNodes...)
	must(t, c.WaitReady(t.Context()))
	newest.expectStock(t, c, "9", allNodes...)
}

var (
	allNodes                = []string{"n0", "n1", "n2", "n3", "n4"}
	faultyNodes, rightNodes = allNodes[:3], allNodes[3:]
)

// writeForSomeSeconds is needed because hashes are taken only as entries come. Its writes may be refused.
func writeForSomeSeconds(t *testing.T, c *lab.Cluster) {
	connection := plainClient(t, c)
	for range 30 {
		connection.Incr(t.Context(), "ticks")
		time.Sleep(100 * time.Millisecond)
	}
}

func (p program) restartInTurn(t *testing.T, c *lab.Cluster, names []string) {
	for _, name := range names {
		p.restart(t, c, name)
		must(t, c.WaitReady(t.Context()))
	}
}

// disputeTheStock starts a faulty program on three nodes. It leaves a stock of 8 on those, and one of 9 on the right nodes.
func (p program) disputeTheStock(t *testing.T, c *lab.Cluster) {
	p.restartInTurn(t, c, faultyNodes)
	connection := plainClient(t, c)
	must(t, errors.Join(connection.Set(t.Context(), "stock", 10, 0).Err(), connection.Decr(t.Context(), "stock").Err()))
	for range 4 { // until the wrong value is on disk, a restart would mend it from the log
		writeForSomeSeconds(t, c)
	}
	p.fails(t, "n0, n1, n2 against n3, n4", "doctor", "--cluster", c.ClusterFile)
}

// keepTheRightStock settles the dispute. Every replica must then be right, and none may differ again.
func (p program) keepTheRightStock(t *testing.T, c *lab.Cluster) {
	p.succeeds(t, privileged(c, "keep", "0", rightNodes[0])...)
	must(t, c.WaitReady(t.Context()))
	writeForSomeSeconds(t, c)
	p.expectStock(t, c, "9", allNodes...)
}

func (p program) expectStock(t *testing.T, c *lab.Cluster, want string, names ...string) {
	t.Helper()
	for _, name := range names {
		p.succeeds(t, privileged(c, "move-leader", "0", name)...)
		if stock, err := plainClient(t, c).Get(t.Context(), "stock").Result(); stock != want {
			t.Fatalf("the replica on %s has a stock of %q, %v; want %s", name, stock, err, want)
		}
	}
}

func (p program) expectWarning(t *testing.T, want string, args ...string) {
	t.Helper()
	if _, warnings := p.succeeds(t, args...); !strings.Contains(warnings, want) {
		t.Errorf("on standard error holdfast %s says %q; want %q", args[0], warnings, want)
	}
}
