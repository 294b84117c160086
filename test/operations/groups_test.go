package operations

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

func expectGroups(t *testing.T, c *lab.Cluster, want ...int) {
	t.Helper()
	var ids []int
	for _, g := range status(t, c).Groups {
		ids = append(ids, g.ID)
	}
	if !slices.Equal(ids, want) {
		t.Fatalf("status lists the groups %v; want %v", ids, want)
	}
}

// expectEachKeyOnce checks the commands that are about all the keys.
func expectEachKeyOnce(t *testing.T, node *redis.Client, want int) {
	t.Helper()
	steps := node.Scan(t.Context(), 0, "", 10).Iterator()
	scanned := slices.Collect(steps.Vals(t.Context()))
	must(t, steps.Err())
	size, err := node.Do(t.Context(), "DBSIZE", "ALL").Int()
	if listed := node.Keys(t.Context(), "*").Val(); size != want || len(scanned) != want || len(listed) != want {
		t.Errorf("DBSIZE gives %d (%v), SCAN %d keys and KEYS %d; want %d", size, err, len(scanned), len(listed), want)
	}
	if key := node.RandomKey(t.Context()).Val(); !slices.Contains(scanned, key) {
		t.Errorf("RANDOMKEY gives %q", key)
	}
}

// This follows the runbook's "Add and remove groups".
func TestGroupsAreAddedAndRemovedUnderLoad(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, lab.Options{Nodes: 6, Groups: 2, Direct: true})
	load, node := startCounters(t, c, "a", "b"), redisClient(t, c, c.Node("n3"))
	news := node.Subscribe(t.Context(), "news")
	defer news.Close()
	_, err := news.Receive(t.Context())
	must(t, err)
	popped := make(chan []string, 1)
	go func() { popped <- node.BLPop(t.Context(), time.Minute, "{paris}jobs").Val() }()

	for range 2 {
		operate(t, c, "add-groups", "--total", "4")
		expectGroups(t, c, 0, 1, 2, 3)
	}
	operate(t, c, "move-slots", "0-4095", "--to", "2")
	operate(t, c, "remove-group", "0")
	for range 2 {
		operate(t, c, "remove-group", "1", "--to", "3")
		expectGroups(t, c, 2, 3)
	}
	operate(t, c, "add-groups", "1", "--on", "n1,n2,n3,n4,n5")
	expectGroups(t, c, 2, 3, 4)
	if load.stop(); settled(t, c)["n0"] > 2 {
		t.Error("a node that was not named has founded group 4")
	}

	must(t, node.Publish(t.Context(), "news", "moved").Err())
	must(t, node.RPush(t.Context(), "{paris}jobs", "ride").Err())
	if message, err := news.ReceiveTimeout(t.Context(), 10*time.Second); err != nil || len(<-popped) != 2 {
		t.Errorf("the blocked reader got nothing, or the subscriber did: %v, %v", message, err)
	}
	expectEachKeyOnce(t, node, len(load.acknowledged))
	if text := node.ClusterNodes(t.Context()).Val(); !strings.Contains(text, " 0-4095") || !strings.Contains(text, " 4096-16383") {
		t.Errorf("CLUSTER NODES gives %s", text)
	}
	operate(t, c, "compare")
	operate(t, c, "balance")
	operate(t, c, "finalize")

	for _, n := range c.Nodes() {
		must(t, n.Kill())
	}
	must(t, c.Node("n3").Wipe())
	startAndAwait(t, c.Nodes()...)
	awaitSilentDoctor(t, c)
	expectGroups(t, c, 2, 3, 4)
	settled(t, c)
	for i := range load.acknowledged {
		if got := node.Get(t.Context(), counterKey(i)); got.Val() != fmt.Sprint(load.acknowledged[i].Load()) {
			t.Fatalf("after the restart, %v", got)
		}
	}
}

func TestNodesThatHaveJustJoinedFoundAGroup(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, lab.Options{Nodes: 3, Replicas: 3, Direct: true})
	holdfast := program(labtest.Binary(t))
	for words, args := range map[string]string{
		"as 1 or more":            "add-groups 1 --total 3",
		"IDs are never used":      "add-groups 16384",
		"no node named":           "add-groups 1 --on n1,n2,n9",
		"a group needs 3 nodes":   "add-groups 1 --on n1,n2",
		"there is no group 16384": "remove-group 16384",
		"there is no group 7":     "remove-group 0 --to 7",
		"no other group can take": "remove-group 0",
	} {
		holdfast.fails(t, words, privileged(c, strings.Fields(args)...)...)
	}
	joiners := []*lab.Node{newJoiner(t, c, "a", "n1"), newJoiner(t, c, "b", "n1"), newJoiner(t, c, "c", "n1")}
	startAndAwait(t, joiners...)
	must(t, redisClient(t, c, joiners[0]).Set(t.Context(), "driver", "kept", 0).Err())
	operate(t, c, "add-groups", "1", "--on", "n3,n4,n5")
	operate(t, c, "remove-group", "0")
	holdfast.fails(t, "there is no group 0 any more", privileged(c, "move-slots", "7", "--to", "0")...)
	for _, n := range joiners {
		must(t, n.Kill())
	}
	startAndAwait(t, joiners...)
	if got := redisClient(t, c, c.Node("n1")).Get(t.Context(), "driver"); got.Val() != "kept" {
		t.Error(got)
	}
}

// The proposal is all that a command which was killed at once would have left.
// beginAdding leaves a group on some nodes, as a command does that is killed after its first step.
func beginAdding(t *testing.T, c *lab.Cluster, id cluster.GroupID, on ...string) {
	operator := api.NewClient(c.Password, nil)
	asked, _ := c.Config().Named(on[0])
	var founders []cluster.Founder
	for _, name := range on {
		n, _ := c.Config().Named(name)
		eventually(t, func() error {
			report, err := operator.Status(t.Context(), n)
			if err != nil || report.FoundingToken == 0 {
				return fmt.Errorf("the node has no token; error: %v", err)
			}
			founders = append(founders, cluster.Founder{Node: n.ID, Token: report.FoundingToken})
			return nil
		})
	}
	p := cluster.Proposal{Kind: cluster.AddGroups, Groups: []cluster.GroupRecord{{ID: id, Founders: founders}}}
	if _, err := api.NewClient("", nil).ProposeGroups(t.Context(), asked, p); !errors.Is(err, api.ErrDenied) {
		t.Errorf("with no password, got %v", err)
	}
	_, err := operator.ProposeGroups(t.Context(), asked, p)
	must(t, err)
	awaitWords(t, c, "doctor", "still being added")
}

func TestAnInterruptedAddingOfGroupsIsFinished(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, lab.Options{Nodes: 1, Replicas: 1, Direct: true})
	beginAdding(t, c, 1, "n0")
	operate(t, c, "add-groups", "2")
	expectGroups(t, c, 0, 1, 2)
	operate(t, c, "move-slots", "7", "--to", "1")
}

func TestGroupsAreAddedToAClusterOfTheThirdLevelOnceItIsFinalized(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	c, newest := buildLastRelease(t).inheritThirdLevel(t, lab.Options{Nodes: 3, Replicas: 3}), program(labtest.Binary(t))
	storeEveryKind(t, c)
	newest.fails(t, "run holdfast finalize", privileged(c, "add-groups", "1")...)
	newest.roll(t, c)
	newest.fails(t, "run holdfast finalize", privileged(c, "remove-group", "0")...)
	for _, command := range []string{"finalize", "add-groups 2", "remove-group 0", "compare"} {
		newest.succeeds(t, privileged(c, strings.Fields(command)...)...)
	}
	expectEveryKind(t, c)
}

func TestADrainedNodeIsGivenNoNewGroup(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, lab.Options{Nodes: 4, Groups: 2, Replicas: 3, Direct: true})
	operate(t, c, "drain", "n3")
	if output := bySeed(t, c, c.Node("n0"), "add-groups", "1", "--password-file="+c.PasswordFile); strings.Contains(output, "n3") {
		t.Errorf("after n3 was drained, add-groups said:\n%s", output)
	}
	operate(t, c, "hold", "n3", "--release")
	if output := bySeed(t, c, c.Node("n0"), "add-groups", "1", "--password-file="+c.PasswordFile); !strings.Contains(output, "n3") {
		t.Errorf("after n3 was released, add-groups said:\n%s", output)
	}
}
