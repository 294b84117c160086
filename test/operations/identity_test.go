package operations

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

func statusOf(t *testing.T, n *lab.Node) (status api.Status, err error) {
	body, err := n.Get(t.Context(), "/status")
	if err != nil {
		return status, err
	}
	return status, json.Unmarshal(body, &status)
}

// awaitRefusal waits until a node's status, its log and doctor all say why it refuses a peer.
func awaitRefusal(t *testing.T, p program, c *lab.Cluster, n *lab.Node, peer, why string) {
	t.Helper()
	sentence := peer + ", " + why
	eventually(t, func() error {
		status, err := statusOf(t, n)
		if !slices.ContainsFunc(status.Refused, func(r core.Refusal) bool { return r.Node == peer && strings.HasPrefix(r.Reason, why) }) {
			return fmt.Errorf("%s refuses %+v (%v); want %q", n.Name, status.Refused, err, sentence)
		}
		if !strings.Contains(n.LogTail(), "refusing "+sentence) {
			return fmt.Errorf("the log of %s lacks %q", n.Name, sentence)
		}
		return nil
	})
	p.fails(t, sentence, "doctor", "--cluster", c.ClusterFile)
}

// The stray's list of members has a higher index than the restored group's, and leaves out n2.
// That once made n2 stop its replica for good.
func TestANodeOfAnEarlierFoundingCannotStopARestoredGroup(t *testing.T) {
	t.Parallel()
	restoreBesideAStray(t, program(labtest.Binary(t)))
}

func TestANodeOfTheThirdLevelCannotStopARestoredGroup(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	restoreBesideAStray(t, buildOlderRelease(t, releaseOfThirdLevel))
}

// restoreBesideAStray restores a cluster under its old key, while one node of it still runs the earlier program.
func restoreBesideAStray(t *testing.T, earlier program) {
	c, err := lab.Start(t.Context(), lab.Options{Binary: string(earlier), Nodes: 3, Replicas: 3, Direct: true})
	must(t, err)
	defer c.Close()
	founders, backup := c.Nodes(), filepath.Join(t.TempDir(), "backup")
	must(t, plainClient(t, c).Set(t.Context(), "driver", "saved", 0).Err())
	operate(t, c, "backup", "--out", backup)
	stray := addNode(t, c, founders[2].Zone)
	operate(t, c, "replace", founders[2].Name, stray.Name)

	present := program(labtest.Binary(t))
	for _, n := range founders {
		must(t, n.Wipe())
		_, err := present.run(t, append([]string{"restore", "--from", backup}, n.Flags()...)...)
		must(t, err)
	}
	present.restart(t, c, "n0", "n1", "n2")
	awaitRefusal(t, present, c, founders[0], stray.Name, "whose data is from init")

	// The stray calls n1 too. Emptied, n1 must neither join the stray nor pass on its list.
	if earlier == present {
		must(t, errors.Join(founders[1].Wipe(), founders[1].Start()))
		awaitRefusal(t, present, c, founders[1], stray.Name, "whose data is from init")
	}
	must(t, errors.Join(founders[1].WaitReady(t.Context()), founders[0].Kill()))
	eventually(t, func() error {
		driver, err := redisClient(t, c, founders[2]).Get(t.Context(), "driver").Result()
		if err == nil && driver != "saved" {
			t.Fatalf("the driver is %q", driver)
		}
		return err
	})
	must(t, c.Crashes())
}

// Node n2 has a file from an earlier plan, in which another machine took the position of n3.
// Both machines once voted under that ID, each counted by some of the voters, and a write was lost.
func TestTwoClusterFilesCannotGiveOneIDToTwoMachines(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, lab.Options{Nodes: 3, Replicas: 3, Direct: true})
	giveOnePositionToTwoMachines(t, c, func(_, misled, _, impostor *lab.Node) {
		for _, n := range []*lab.Node{misled, impostor} {
			eventually(t, func() error {
				var known cluster.Description
				body, err := n.Get(t.Context(), "/cluster")
				if err = cmp.Or(err, json.Unmarshal(body, &known)); err == nil && !slices.Equal(known.Config().Nodes, c.Config().Nodes) {
					err = fmt.Errorf("the register has not put %s right: it numbers the nodes %v", n.Name, known.Config().Names())
				}
				return err
			})
		}
	})
}

// Before finalize there is no register, so only the handshakes keep the two apart.
func TestTwoClusterFilesCannotGiveOneIDToTwoMachinesWithoutACatalog(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	present := program(labtest.Binary(t))
	c := buildOlderRelease(t, releaseOfThirdLevel).found(t, lab.Options{Nodes: 3, Replicas: 3, Direct: true})
	present.restart(t, c, "n0", "n1", "n2")
	giveOnePositionToTwoMachines(t, c, func(first, misled, rightful, _ *lab.Node) {
		awaitRefusal(t, present, c, first, misled.Name, "whose cluster file gives some position to another node")
		awaitRefusal(t, present, c, misled, first.Name, "whose cluster file gives some position to another node")
		awaitRefusal(t, present, c, first, rightful.Name, "or another machine that has its position")
	})
}

func giveOnePositionToTwoMachines(t *testing.T, c *lab.Cluster, expect func(first, misled, rightful, impostor *lab.Node)) {
	first, replaced, misled := c.Node("n0"), c.Node("n1"), c.Node("n2")
	add := func() *lab.Node { // the program that founded the cluster may have no link with this one
		n, err := c.AddNode(replaced.Zone)
		must(t, err)
		must(t, n.Kill())
		program(labtest.Binary(t)).restart(t, c, n.Name)
		must(t, n.WaitReady(t.Context()))
		return n
	}
	rightful, impostor := add(), add()
	operate(t, c, "replace", replaced.Name, rightful.Name)
	must(t, errors.Join(replaced.Kill(), misled.Wipe(), impostor.Wipe()))

	plan, planFile := *c.Config(), filepath.Join(t.TempDir(), "cluster.toml")
	plan.Nodes = slices.Delete(slices.Clone(plan.Nodes), int(rightful.ID)-1, int(rightful.ID))
	must(t, os.WriteFile(planFile, plan.Marshal(), 0o644))
	for _, n := range []*lab.Node{misled, impostor} {
		n.ExtraFlags = []string{"--cluster", planFile}
		must(t, n.Start())
	}
	expect(first, misled, rightful, impostor)

	must(t, plainClient(t, c).Set(t.Context(), "driver", "new", 0).Err())
	must(t, errors.Join(first.Kill(), rightful.Kill()))
	if driver, err := redisClient(t, c, misled).Get(t.Context(), "driver").Result(); err == nil || !strings.Contains(err.Error(), "CLUSTERDOWN") {
		t.Fatalf("the nodes with the other file answered %q, %v", driver, err)
	}

	// They were given no data, so the right file is all that they need.
	must(t, errors.Join(misled.Stop(), impostor.Stop()))
	misled.ExtraFlags = nil
	must(t, errors.Join(first.Start(), rightful.Start(), misled.Start(), misled.WaitReady(t.Context())))
	if status(t, c).Catalog != nil {
		forgetAsDoctorAsks(t, c, replaced.Name)
		forgetAsDoctorAsks(t, c, impostor.Name)
	}
	awaitSilentDoctor(t, c)
	if driver, err := redisClient(t, c, misled).Get(t.Context(), "driver").Result(); driver != "new" {
		t.Errorf("the driver is %q, %v", driver, err)
	}
}

// A new node must be able to join under an old leader, and a removed one must learn that it may erase its data.
func TestARestoredClusterChangesMembersBesideTheLastRelease(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	old, present := buildLastRelease(t), program(labtest.Binary(t))
	c, err := lab.Start(t.Context(), lab.Options{Binary: string(old), Nodes: 3, Replicas: 3, Direct: true})
	must(t, err)
	defer c.Close()
	backup := filepath.Join(t.TempDir(), "backup")
	operate(t, c, "backup", "--out", backup)
	for _, n := range c.Nodes() {
		must(t, restore(t, c, n, backup))
	}
	old.restart(t, c, "n0", "n1")
	present.restart(t, c, "n2")
	must(t, c.WaitReady(t.Context()))
	load := startCounters(t, c, c.Node("n0").Zone)
	operate(t, c, "move-leader", "0", "n0")

	removed, fresh := c.Node("n2"), addNode(t, c, c.Node("n2").Zone)
	present.restart(t, c, fresh.Name)
	must(t, fresh.WaitReady(t.Context()))
	operate(t, c, "replace", removed.Name, fresh.Name)
	eventually(t, func() error {
		status, err := statusOf(t, removed)
		if err == nil && len(status.Groups)+len(status.Kept) > 0 {
			err = fmt.Errorf("%s still holds %+v and keeps %v", removed.Name, status.Groups, status.Kept)
		}
		return err
	})
	operate(t, c, "move-leader", "0", fresh.Name)
	load.stop()
	must(t, c.Crashes())
}

// The founders have yet to read the new file, and the second new node reaches them before the first.
func TestNodesThatAreAppendedTogetherKeepTheirOrder(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, lab.Options{Nodes: 1, Replicas: 1, Direct: true})
	founder, oldFile := c.Node("n0"), filepath.Join(t.TempDir(), "cluster.toml")
	must(t, errors.Join(founder.Stop(), os.WriteFile(oldFile, c.Config().Marshal(), 0o644)))
	first, err := c.AddNode(founder.Zone)
	must(t, err)
	second, err := c.AddNode(founder.Zone)
	founder.ExtraFlags = []string{"--cluster", oldFile}
	must(t, errors.Join(err, first.Kill(), founder.Start()))

	var known cluster.Description
	eventually(t, func() error {
		body, err := founder.Get(t.Context(), "/cluster")
		if err = cmp.Or(err, json.Unmarshal(body, &known)); err == nil && !slices.Contains(known.Config().Names(), second.Name) {
			err = fmt.Errorf("%s is not yet recorded", second.Name)
		}
		return err
	})
	if got, want := known.Config().Names(), c.Config().Names(); !slices.Equal(got, want) {
		t.Errorf("the catalog numbers the nodes %v, and their file %v", got, want)
	}
}
