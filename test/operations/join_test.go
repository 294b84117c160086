package operations

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

func newJoiner(t *testing.T, c *lab.Cluster, zone, seed string) *lab.Node {
	t.Helper()
	n, err := c.NewJoiner(zone, c.Node(seed))
	must(t, err)
	return n
}

func startAndAwait(t *testing.T, nodes ...*lab.Node) {
	t.Helper()
	for _, n := range nodes {
		must(t, n.Start())
	}
	for _, n := range nodes {
		must(t, n.WaitReady(t.Context()))
	}
}

// bySeed runs a command that is given one node's address and no cluster file, and must succeed.
func bySeed(t *testing.T, c *lab.Cluster, seed *lab.Node, args ...string) string {
	t.Helper()
	output, err := c.Run(t.Context(), append(args, "--seed", seed.HTTP)...)
	must(t, err)
	return output
}

func expectNodes(t *testing.T, c *lab.Cluster, want ...string) {
	t.Helper()
	eventually(t, func() error {
		var names []string
		for _, n := range status(t, c).Nodes {
			names = append(names, n.Name)
		}
		if slices.Sort(names); !slices.Equal(names, want) {
			return fmt.Errorf("status lists %v; want %v", names, want)
		}
		return nil
	})
}

// forgetAsDoctorAsks waits until doctor names a dead node that is in no group, and forgets it.
func forgetAsDoctorAsks(t *testing.T, c *lab.Cluster, name string) {
	t.Helper()
	awaitWords(t, c, "doctor", "run `holdfast forget "+name+"`")
	operate(t, c, "forget", name)
}

// awaitLastWords waits until a node has ended by itself, and has said why.
func awaitLastWords(t *testing.T, n *lab.Node, words string) {
	t.Helper()
	eventually(t, func() error {
		if n.PID() != 0 || !strings.Contains(n.LogTail(), words) {
			return fmt.Errorf("%s has not ended with %q:\n%s", n.Name, words, n.LogTail())
		}
		return nil
	})
}

func TestNodesJoinUnderLoadAndOutliveTheirSeeds(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, lab.Options{Nodes: 3, Replicas: 3, Groups: 2, Direct: true})
	load, password := startCounters(t, c, "a"), "--password-file="+c.PasswordFile
	first, second := newJoiner(t, c, "b", "n1"), newJoiner(t, c, "c", "n2")
	startAndAwait(t, first, second)
	must(t, redisClient(t, c, first).Set(t.Context(), "driver", "joined", 0).Err())

	for old, fresh := range map[*lab.Node]*lab.Node{c.Node("n1"): first, c.Node("n2"): second} {
		program(labtest.Binary(t)).fails(t, "still a member", "forget", old.Name, "--seed", fresh.HTTP, password)
		bySeed(t, c, fresh, "replace", old.Name, fresh.Name, password)
		old.MayEnd()
		bySeed(t, c, fresh, "forget", old.Name, password)
		awaitLastWords(t, old, "has forgotten "+old.Name)
		awaitNamedToClients(t, c, fresh, fresh)
	}
	bySeed(t, c, first, "backup", "--out", filepath.Join(t.TempDir(), "backup"), password)
	for _, round := range []string{"add", "use", "remove", "check"} {
		bySeed(t, c, second, "key", round, "--key-file", c.KeyFile)
	}
	load.stop()
	expectNodes(t, c, "n0", "n3", "n4")

	onNodes(t, c, (*lab.Node).PowerCut, "n0", "n3", "n4")
	first.ExtraFlags = []string{"--cluster="}
	startAndAwait(t, first, second, c.Node("n0"))
	if driver, err := redisClient(t, c, second).Get(t.Context(), "driver").Result(); driver != "joined" {
		t.Errorf("the driver is %q, %v", driver, err)
	}
	awaitSilentDoctor(t, c)
}

func TestANodeThatIsAppendedToTheFileAfterAJoinGetsAnIDOfItsOwn(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, lab.Options{Nodes: 3, Replicas: 3, Direct: true})
	joined := newJoiner(t, c, "b", "n0")
	startAndAwait(t, joined)
	operate(t, c, "replace", "n1", joined.Name)

	// It starts while nobody can tell it that its position in the file is taken.
	onNodes(t, c, (*lab.Node).Kill, "n0", "n1", "n2", "n3")
	appended, err := c.AddNode("c")
	must(t, err)
	eventually(t, func() error { _, err := statusOf(t, appended); return err })
	startAndAwait(t, c.Nodes()...)
	operate(t, c, "replace", "n2", appended.Name)
	must(t, c.Node("n0").Kill())
	eventually(t, func() error { return redisClient(t, c, appended).Set(t.Context(), "driver", "both", 0).Err() })
}

func TestAnEditOfTheClusterFileReachesANodeThatHasNone(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, lab.Options{Nodes: 1, Replicas: 1, Direct: true})
	joined, edited := newJoiner(t, c, "b", "n0"), *c.Config()
	startAndAwait(t, joined)
	edited.Relay, edited.Nodes = !edited.Relay, slices.Clone(edited.Nodes)
	edited.Nodes[0].HTTP = newJoiner(t, c, "b", "n0").HTTP // a port that is free
	must(t, os.WriteFile(c.ClusterFile, edited.Marshal(), 0o644))
	eventually(t, func() error {
		known, err := cluster.Parse([]byte(bySeed(t, c, joined, "nodes")))
		if err == nil && (known.Relay != edited.Relay || known.Nodes[0] != edited.Nodes[0]) {
			err = fmt.Errorf("the joined node has the file:\n%s", known.Marshal())
		}
		return err
	})
}

func TestANodeJoinsAClusterOfTheThirdLevelOnceThatIsFinalized(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	present := program(labtest.Binary(t))
	c := buildOlderRelease(t, releaseOfThirdLevel).found(t, lab.Options{Nodes: 3, Replicas: 3, Direct: true})
	operate(t, c, "replace", "n1", addNode(t, c, "b").Name)
	n := newJoiner(t, c, "c", "n0")
	present.fails(t, "older than level 4", append(serveArguments(c, n), n.ExtraFlags...)...)
	present.restart(t, c, "n0", "n1", "n2", "n3")
	present.fails(t, "run holdfast finalize", append(serveArguments(c, n), n.ExtraFlags...)...)
	flags := []string{"--seed", c.Node("n3").HTTP, "--password-file", c.PasswordFile}
	present.succeeds(t, append([]string{"finalize"}, flags...)...)
	n.Binary = string(present)
	startAndAwait(t, n)
	present.succeeds(t, append([]string{"replace", "n2", n.Name}, flags...)...)
	present.succeeds(t, append([]string{"finalize"}, flags...)...)
	must(t, c.Node("n0").Kill())
	eventually(t, func() error { return redisClient(t, c, n).Set(t.Context(), "driver", "upgraded", 0).Err() })
}

func TestAJoinedNodeIsASpareUnlessItSaysOtherwise(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	c := labtest.Start(t, lab.Options{Direct: true, ReplaceAfter: replaceAfter})
	unwilling, spare := newJoiner(t, c, "c", "n0"), newJoiner(t, c, "c", "n0")
	unwilling.ExtraFlags = append(unwilling.ExtraFlags, "--no-spare")
	startAndAwait(t, unwilling)
	must(t, c.Node("n2").Kill())
	awaitWords(t, c, "doctor", "its zone has no free spare")
	startAndAwait(t, spare)
	awaitReplacement(t, c, "n2", spare.Name)
}

func TestAJoinThatDiesIsFinishedByTheSameCommand(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, lab.Options{Nodes: 3, Replicas: 3, Direct: true})
	n := newJoiner(t, c, "b", "n0")
	for life := 10 * time.Millisecond; life < 300*time.Millisecond; life += life / 3 {
		must(t, n.Start())
		time.Sleep(life)
		must(t, n.Kill())
	}
	startAndAwait(t, n)
	expectNodes(t, c, "n0", "n1", "n2", "n3")
}

func TestAKnownNameReturnsWithAnEmptyDiskOrAtANewAddress(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, lab.Options{Nodes: 3, Replicas: 3, Direct: true})
	must(t, plainClient(t, c).Set(t.Context(), "driver", "kept", 0).Err())
	old, successor := c.Node("n1"), newJoiner(t, c, "b", "n0")
	successor.Name = old.Name
	program(labtest.Binary(t)).fails(t, "a node named n1 is running", append(serveArguments(c, successor), successor.ExtraFlags...)...)

	must(t, old.Pause())
	old.MayEnd()
	startAndAwait(t, successor)
	must(t, old.Resume())
	awaitLastWords(t, old, "another machine has joined as n1")

	must(t, successor.Wipe())
	startAndAwait(t, successor)
	if nodeStatus(t, successor).Disk.Doubt == "" {
		t.Error("an empty disk was trusted")
	}
	awaitSilentDoctor(t, c) // whose cluster file gives the old address
	must(t, c.Node("n0").Kill())
	eventually(t, func() error {
		if driver, err := redisClient(t, c, successor).Get(t.Context(), "driver").Result(); driver != "kept" {
			return fmt.Errorf("the driver is %q, %v", driver, err)
		}
		return nil
	})
}

func TestAMistakenJoinIsRefusedAndLeavesNoTrace(t *testing.T) {
	t.Parallel()
	options := lab.Options{Nodes: 1, Replicas: 1, Direct: true}
	c, other := labtest.Start(t, options), labtest.Start(t, options)
	n, used := newJoiner(t, c, "b", "n0"), t.TempDir()
	must(t, errors.Join(os.WriteFile(filepath.Join(used, "notes"), nil, 0o644), other.Node("n0").Stop()))
	for why, flags := range map[string][]string{
		"its cluster has another key":        {"--key-file", other.KeyFile},
		"give --zone":                        {"--zone="},
		"letters, digits":                    {"--zone", "a b"},
		"would share an address with n0":     {"--peer", c.Node("n0").Peer},
		"no other machine can reach 0.0.0.0": {"--peer", "0.0.0.0"},
		"it is not empty":                    {"--data", used},
		"is not an address":                  {"--seed", "a/b"},
	} {
		program(labtest.Binary(t)).fails(t, why, slices.Concat(serveArguments(c, n), n.ExtraFlags, flags)...)
	}
	program(labtest.Binary(t)).fails(t, "and not its client address", "status", "--seed", c.Node("n0").Client)
	expectNodes(t, c, "n0")
}

// The two clusters have one key, and files that differ only in their addresses.
func TestANodeDoesNotJoinAnotherClusterWithItsData(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, lab.Options{Nodes: 1, Replicas: 1, Direct: true})
	other := labtest.Start(t, lab.Options{Nodes: 1, Replicas: 1, Direct: true, Flags: []string{"--key-file", c.KeyFile}})
	n, moved := newJoiner(t, c, "b", "n0"), newJoiner(t, other, "b", "n0")
	startAndAwait(t, n)
	onNodes(t, c, (*lab.Node).Stop, "n0", "n1")
	program(labtest.Binary(t)).fails(t, "it is of another cluster", append(serveArguments(c, n), moved.ExtraFlags...)...)
	expectNodes(t, other, "n0")
}

// While a founder's address is still called, the first cluster file can found no second cluster.
func TestTheLastFounderIsForgottenOnlyWithAFileThatListsTheJoinedNodes(t *testing.T) {
	t.Parallel()
	c := withOneFounderLeft(t, joinThird)
	last, password, p := newJoiner(t, c, "a", "n0"), "--password-file="+c.PasswordFile, program(labtest.Binary(t))
	startAndAwait(t, last)
	if output := bySeed(t, c, last, "replace", "n0", last.Name, password); !strings.Contains(output, "they serve a second, empty cluster") {
		t.Errorf("replace gives no warning:\n%s", output)
	}
	must(t, c.Node("n0").Kill())
	p.fails(t, "among the last founders", "forget", "n0", "--seed", last.HTTP, password)
	p.fails(t, "among the last founders", "forget", "n0", "--seed", last.HTTP, "--cluster", c.ClusterFile, password)

	current := filepath.Join(t.TempDir(), "cluster.toml")
	must(t, os.WriteFile(current, []byte(bySeed(t, c, last, "nodes")), 0o600))
	if output, _ := p.succeeds(t, "forget", "n0", "--cluster", current, password); strings.Contains(output, "warning") {
		t.Errorf("forget warns an operator who has the current file:\n%s", output)
	}
}

func TestAnEditThatIsMadeWhileANodeIsOffReachesANodeThatHasNoFile(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, lab.Options{Nodes: 1, Replicas: 1, Direct: true})
	founder, gone, joined := c.Node("n0"), addNode(t, c, "c"), newJoiner(t, c, "b", "n0")
	edited := *c.Config()
	startAndAwait(t, joined)
	expectNodes(t, c, founder.Name, gone.Name, joined.Name)
	must(t, gone.Kill())
	for _, retired := range []bool{true, false} {
		must(t, founder.Stop())
		edited.Relay, edited.Nodes = !edited.Relay, slices.Clone(edited.Nodes)
		edited.Nodes[1].Retired = retired
		must(t, os.WriteFile(c.ClusterFile, edited.Marshal(), 0o644))
		must(t, founder.Start())
		eventually(t, func() error {
			known, err := cluster.Parse([]byte(bySeed(t, c, joined, "nodes")))
			if err == nil && (known.Relay != edited.Relay || known.Nodes[1].Retired != retired) {
				err = fmt.Errorf("the joined node has the file:\n%s", known.Marshal())
			}
			return err
		})
	}
}
