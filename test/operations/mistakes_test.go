package operations

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// Deleting a retired node from the cluster file gives the next one its number. That
// node once took itself for the retired one, and erased all its replicas.
func TestANodeRefusesAFileThatRenumbersIt(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, lab.Options{Groups: 2, Direct: true})
	load := startCounters(t, c, "a", "c")
	retired, present := addNode(t, c, "b"), addNode(t, c, "b")
	operate(t, c, "replace", "n1", retired.Name)
	operate(t, c, "replace", retired.Name, present.Name)
	must(t, errors.Join(retired.Stop(), present.Stop()))

	tidy := *c.Config()
	tidy.Nodes = slices.DeleteFunc(slices.Clone(tidy.Nodes), func(n cluster.Node) bool { return n.Name == retired.Name })
	must(t, os.WriteFile(c.ClusterFile, tidy.Marshal(), 0o644))
	ctx, cancel := context.WithTimeout(t.Context(), patience/4)
	defer cancel()
	serve := slices.Concat([]string{"serve", "--key-file", c.KeyFile, "--password-file", c.PasswordFile}, present.Flags())
	if _, err := c.Run(ctx, serve...); err == nil || !strings.Contains(err.Error(), "node number 6 was "+retired.Name) {
		t.Fatalf("serving with the shortened file gave %v", err)
	}

	// With the file put back, the node is one of the only three that hold the data.
	must(t, os.WriteFile(c.ClusterFile, c.Config().Marshal(), 0o644))
	load.stop()
	must(t, errors.Join(c.Node("n2").Kill(), c.Node("n4").Kill(), present.Start(), present.WaitReady(t.Context())))
	connection := connect(t, c, "a")
	for i := range load.acknowledged {
		must(t, load.bump(i, connection, connection))
	}
}

// With such a file, backup once saved only the first groups and said that it was done.
func TestCommandsRefuseAFileWithTooFewGroups(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, lab.Options{Nodes: 3, Replicas: 3, Groups: 2, Direct: true})
	wrong, file := *c.Config(), filepath.Join(t.TempDir(), "cluster.toml")
	wrong.Groups = 1
	must(t, os.WriteFile(file, wrong.Marshal(), 0o644))
	for _, command := range [][]string{{"backup", "--out", t.TempDir()}, {"drain", "n2", "--force"}} {
		program(labtest.Binary(t)).fails(t, "the nodes use another cluster file",
			append(command, "--cluster", file, "--password-file", c.PasswordFile)...)
	}
}

func TestTwoReplacesAtOnceBothFinish(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, lab.Options{Groups: 12, Direct: true})
	load := startCounters(t, c, "b", "c")
	successors := map[string]*lab.Node{"n0": addNode(t, c, "a"), "n3": addNode(t, c, "a")}
	var operators sync.WaitGroup
	for old, fresh := range successors {
		operators.Go(func() {
			if _, err := c.Run(t.Context(), privileged(c, "replace", old, fresh.Name)...); err != nil {
				t.Error(err)
			}
		})
	}
	operators.Wait()
	if held := settled(t, c); held["n0"]+held["n3"] != 0 {
		t.Errorf("the nodes hold %v", held)
	}
	load.stop()
}

func TestAGroupIsLeftShortOnlyByForceAndIsReported(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, lab.Options{Direct: true})
	load := startCounters(t, c, "a")
	operate(t, c, "move-leader", "0", "n0")
	leader, evicted := c.Node("n0"), c.Node("n4")
	eventually(t, func() error {
		step := api.Step{Action: api.Remove, Node: evicted.Name, MembersIndex: cluster.FoundingIndex}
		err := api.NewClient(c.Password, nil).Take(t.Context(), leader.Node, step)
		if err == nil {
			t.Fatal("the leader removed one of five voters")
		} else if strings.Contains(err.Error(), "it should have 5") {
			return nil
		}
		return err
	})

	operate(t, c, "drain", evicted.Name, "--force")
	if output, err := look(t, c, "doctor"); err == nil || !strings.Contains(output, "fewer than 5 voters") {
		t.Errorf("doctor said %q", output)
	}
	awaitMetric(t, leader, "holdfast_groups_short_of_voters 1")
	awaitMetric(t, evicted, "holdfast_replicas_kept 1")

	// The evicted node keeps its data, through a restart, until another has filled its place.
	must(t, errors.Join(evicted.Kill(), evicted.Start(), evicted.WaitReady(t.Context())))
	awaitMetric(t, evicted, "holdfast_replicas_kept 1")
	operate(t, c, "add", addNode(t, c, "b").Name)
	awaitMetric(t, evicted, "holdfast_replicas_kept 0")
	settled(t, c)
	awaitSilentDoctor(t, c)
	load.stop()
}

func awaitMetric(t *testing.T, n *lab.Node, line string) {
	t.Helper()
	eventually(t, func() error {
		metrics, err := n.Get(t.Context(), "/metrics")
		if err == nil && !strings.Contains(string(metrics), "\n"+line+"\n") {
			err = fmt.Errorf("the metrics of %s lack %q", n.Name, line)
		}
		return err
	})
}
