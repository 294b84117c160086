package operations

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
	"github.com/tarrow/holdfast/internal/lab/proxy"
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
		ranges, err := connection.Do(t.Context(), "CLUSTER", "SLOTS").Result()
		// Each range prints as [first last [host port ...] ...], the preferred node first.
		if regexp.MustCompile(`\[\d+ \d+ \[` + strings.Replace(named.Client, ":", " ", 1) + `\b`).MatchString(fmt.Sprint(ranges)) {
			return nil
		}
		return fmt.Errorf("%s never names %s: %v, %v", asked.Name, named.Name, ranges, err)
	})
}

func TestReplaceADeadNodeThroughInterruptions(t *testing.T) {
	t.Parallel()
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
	forgetAsDoctorAsks(t, c, "n1")
	awaitSilentDoctor(t, c)

	// With two more gone, every group needs the new node's vote and its data.
	must(t, c.Node("n0").Kill())
	must(t, c.Node("n2").Kill())
	operate(t, c, "move-leader", "0", fresh.Name)
	load.stop()
}

// TestReplaceSurvivesFaultsInMidCopy replaces a frozen node over a lossy link.
// While its data is being copied, a leader dies and the new node restarts.
func TestReplaceSurvivesFaultsInMidCopy(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	c := labtest.Start(t, lab.Options{Groups: 4, Flags: []string{"--snapshot-rate", "1"}})
	writer := connect(t, c, "c")
	for i := range 256 {
		must(t, writer.Write(t.Context(), "SET", fmt.Sprint("ballast:", i), noise(i, 64<<10)).Err())
	}
	load := startCounters(t, c, "c")
	_, err := c.Inject(t.Context(), lossyZones)
	must(t, err)
	old, fresh := c.Node("n1"), addNode(t, c, "b")
	must(t, old.Pause())
	replace := []string{"replace", old.Name, fresh.Name}
	killAfter(t, c, "as a learner", replace...)
	copying := func(f core.FollowerStatus) bool { return f.Snapshot }
	eventually(t, func() error {
		sender, err := api.NewClient("", nil).Status(t.Context(), c.Node("n0").Node)
		if err == nil && !slices.ContainsFunc(sender.Groups, func(g core.GroupStatus) bool { return slices.ContainsFunc(g.Followers, copying) }) {
			err = errors.New("n0 sends no snapshot")
		}
		return err
	})
	must(t, errors.Join(c.Node("n0").Kill(), fresh.Kill(), fresh.Start()))
	operate(t, c, replace...)

	// Both return knowing only the old members. The replaced one must let go.
	must(t, errors.Join(old.Resume(), c.Node("n0").Start()))
	if held := settled(t, c); held[old.Name] != 0 || held[fresh.Name] != 4 {
		t.Errorf("the nodes hold %v", held)
	}
	load.stop()
}

// An empty disk leaves a node with only the first placement to go by, which is
// wrong both for a node that was added and for one that was replaced.
func TestWipedNodesLearnThePresentPlacement(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	c := labtest.Start(t, lab.Options{Groups: 6, Direct: true})
	load := startCounters(t, c, "a", "c")
	old, fresh := c.Node("n1"), addNode(t, c, "b")
	operate(t, c, "replace", old.Name, fresh.Name)
	for _, n := range []*lab.Node{old, fresh} {
		must(t, errors.Join(n.Wipe(), n.Start(), n.WaitReady(t.Context())))
	}
	// A rolling restart would now go on to the next node.
	replicas, err := lab.Replicas(t.Context(), fresh.HTTP)
	if must(t, err); len(replicas) != 6 || slices.ContainsFunc(replicas, func(r lab.Replica) bool { return r.Role == "recovering" || r.Applied == 0 }) {
		t.Errorf("%s said that it was ready while it held %+v", fresh.Name, replicas)
	}
	if held := settled(t, c); held[old.Name] != 0 || held[fresh.Name] != 6 {
		t.Errorf("the nodes hold %v", held)
	}
	awaitSilentDoctor(t, c)
	load.stop()
}

func TestAnAddedNodeIsNotReadyUntilAPeerHasPlacedIt(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	c := labtest.Start(t, lab.Options{})
	fresh := addNode(t, c, "b")
	operate(t, c, "replace", "n1", fresh.Name)
	deafness, err := c.Inject(t.Context(), linkFault("all", fresh.Name, proxy.Condition{Block: true}))
	must(t, errors.Join(err, fresh.Wipe(), fresh.Start()))
	eventually(t, func() error {
		_, err := fresh.Get(t.Context(), "/status")
		return err
	})
	if _, err := fresh.Get(t.Context(), "/readyz"); err == nil {
		t.Error("it is ready, with its replica lost")
	}
	must(t, errors.Join(deafness.Heal(), fresh.WaitReady(t.Context())))
}

func TestAddBalanceAndDrain(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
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
	eventually(t, func() error {
		if output, _ := look(t, c, "doctor"); strings.Count(output, "\n") != 1 || !strings.Contains(output, "`holdfast forget n0`") {
			return fmt.Errorf("doctor should only ask for n0 to be forgotten, and says %q", output)
		}
		return nil
	})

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
	t.Parallel()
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
	labtest.FullOnly(t)
	t.Parallel()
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
