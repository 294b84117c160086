package operations

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

func addNode(t *testing.T, c *lab.Cluster, zone string) *lab.Node {
	t.Helper()
	n, err := c.AddNode(zone)
	must(t, err)
	must(t, n.WaitReady(t.Context()))
	return n
}

// killAfter runs an operation, and kills it once it has reported a given action.
func killAfter(t *testing.T, c *lab.Cluster, action string, args ...string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), labtest.Binary(t), privileged(c, args...)...)
	command.Stderr = os.Stderr
	output, err := command.StdoutPipe()
	must(t, err)
	must(t, command.Start())
	defer command.Wait()
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if strings.Contains(lines.Text(), action) {
			must(t, command.Process.Kill())
			return
		}
	}
	t.Fatalf("%v ended without reporting %q", args, action)
}

// awaitNamedToClients waits until a node's slot map names another node.
func awaitNamedToClients(t *testing.T, c *lab.Cluster, asked, named *lab.Node) {
	t.Helper()
	connection := redis.NewClient(&redis.Options{Addr: asked.Client, Password: c.Password})
	defer connection.Close()
	eventually(t, func() error {
		ranges, err := connection.ClusterSlots(t.Context()).Result()
		if slices.ContainsFunc(ranges, func(r redis.ClusterSlot) bool { return r.Nodes[0].Addr == named.Client }) {
			return nil
		}
		return fmt.Errorf("%s never names %s: %v, %v", asked.Name, named.Name, ranges, err)
	})
}

func TestReplaceADeadNodeThroughInterruptions(t *testing.T) {
	c := labtest.Start(t, lab.Options{Groups: 6, Direct: true})
	load := startCounters(t, c, "a", "b")
	must(t, c.Node("n1").Wipe())
	fresh := addNode(t, c, "b")
	replace := []string{"replace", "n1", fresh.Name, "--parallel", "2"}
	killAfter(t, c, "as a learner", replace...)
	killAfter(t, c, "promote", replace...)
	operate(t, c, replace...)
	if held := settled(t, c); held["n1"] != 0 || held[fresh.Name] != 6 {
		t.Errorf("the nodes hold %v", held)
	}
	awaitNamedToClients(t, c, c.Node("n4"), fresh)
	awaitSilentDoctor(t, c)

	// With two more gone, every group needs the new node's vote and its data.
	must(t, c.Node("n0").Kill())
	must(t, c.Node("n2").Kill())
	operate(t, c, "move-leader", "0", fresh.Name)
	load.stop()
}

func TestAddBalanceAndDrain(t *testing.T) {
	labtest.FullOnly(t)
	c := labtest.Start(t, lab.Options{Nodes: 9, Groups: 18})
	load := startCounters(t, c, lab.Zones...)
	fresh := addNode(t, c, "c")
	operate(t, c, "add", fresh.Name)
	if held := settled(t, c); held[fresh.Name] != 9 {
		t.Errorf("after add, the nodes hold %v", held)
	}
	awaitNamedToClients(t, c, c.Node("n2"), fresh)

	operate(t, c, "balance")
	for _, n := range status(t, c).Nodes {
		if n.Leads < 1 || n.Leads > 3 {
			t.Errorf("after balance, %s leads %d of 18 groups", n.Name, n.Leads)
		}
	}

	killAfter(t, c, "promote", "drain", "n0", "--parallel", "2")
	operate(t, c, "drain", "n0")
	if held := settled(t, c); held["n0"] != 0 {
		t.Errorf("after drain, the nodes hold %v", held)
	}
	must(t, c.Node("n0").Stop())
	awaitSilentDoctor(t, c)

	// The new placement must outlive every process.
	_, err := c.Inject(t.Context(), lab.Fault{Kind: lab.Restart, Nodes: []string{"all"}})
	must(t, err)
	if held := settled(t, c); held["n0"] != 0 || held[fresh.Name] < 9 {
		t.Errorf("after a restart, the nodes hold %v", held)
	}
	load.stop()
}

func TestAStepThatWouldCostTheMajorityIsRefused(t *testing.T) {
	labtest.FullOnly(t)
	c := labtest.Start(t, lab.Options{Direct: true})
	load := startCounters(t, c, "a")
	operate(t, c, "move-leader", "0", "n0")
	must(t, c.Node("n1").Kill())
	must(t, c.Node("n4").Kill())
	eventually(t, func() error {
		if g := status(t, c).Groups[0]; len(g.Absent) != 2 {
			return fmt.Errorf("the leader misses %v", g.Absent)
		}
		return nil
	})
	// No command would plan this step, so it is sent by hand.
	step := api.Step{Action: api.Remove, Node: "n3", MembersIndex: cluster.FoundingIndex}
	err := api.NewClient(c.Password, nil).Take(t.Context(), c.Node("n0").Node, step)
	if err == nil || !strings.Contains(err.Error(), "majority") {
		t.Errorf("removing one of the last three voters gave %v", err)
	}
	load.stop()
	if g := status(t, c).Groups[0]; len(g.Voters) != 5 {
		t.Errorf("the voters are %v", g.Voters)
	}
}

func TestARollingRestartFailsNoRequest(t *testing.T) {
	c := labtest.Start(t, lab.Options{Groups: 10, Direct: true})
	load := startCounters(t, c, lab.Zones...)
	for _, n := range c.Nodes() {
		must(t, n.Stop())
		must(t, n.Start())
		must(t, n.WaitReady(t.Context()))
	}
	operate(t, c, "balance")
	load.stop()
	for _, n := range status(t, c).Nodes {
		if n.Leads != 2 {
			t.Errorf("after balance, %s leads %d of 10 groups", n.Name, n.Leads)
		}
	}
}
