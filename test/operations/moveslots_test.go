package operations

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/admin/moves"
	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// fillCity writes about a megabyte of collections to slot 7365, which is in the first of two groups.
func fillCity(t *testing.T, c *lab.Cluster) {
	_, err := plainClient(t, c).Pipelined(t.Context(), func(p redis.Pipeliner) error {
		for i := range 500 {
			p.RPush(t.Context(), "{c}jobs", fmt.Sprint(strings.Repeat("j", 2000), i))
			p.ZAdd(t.Context(), "{c}free", redis.Z{Member: fmt.Sprint("driver", i), Score: float64(i)})
			p.SAdd(t.Context(), "{c}tickets", i)
			p.XAdd(t.Context(), &redis.XAddArgs{Stream: "{c}trips", Values: []any{"job", i}})
		}
		p.Expire(t.Context(), "{c}jobs", time.Hour)
		return nil
	})
	must(t, err)
}

func awaitSlots(t *testing.T, c *lab.Cluster, want string) {
	t.Helper()
	eventually(t, func() error {
		if shown, err := c.Run(t.Context(), "slots", "--cluster", c.ClusterFile); !strings.Contains(shown, want) {
			return fmt.Errorf("holdfast slots says %q, %v", shown, err)
		}
		return nil
	})
}

func TestSlotsMoveUnderLoadWithoutTheirCommandOrLeaders(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, lab.Options{Groups: 2, Direct: true})
	fillCity(t, c)
	before, load := collectionContents(t, c), startCounters(t, c, "a", "b")
	slowly := privileged(c, "move-slots", "--key", "{c}", "4096-8191", "--to", "1", "--rate", "0.3")
	ended := make(chan error)
	begin := func(ctx context.Context) {
		go func() {
			_, err := c.Run(ctx, slowly...)
			ended <- err
		}()
		awaitSlots(t, c, "copying large collections")
	}

	begin(t.Context())
	operate(t, c, "move-slots", "5000", "--abort")
	if err := <-ended; err == nil || !strings.Contains(err.Error(), "an operator aborted it") {
		t.Errorf("the command of an aborted move ended with %v", err)
	}
	awaitSlots(t, c, "group 0: 8192 slots: 0-8191\ngroup 1")

	ctx, stopCommand := context.WithCancel(t.Context())
	begin(ctx)
	stopCommand()
	<-ended
	for group := range 2 {
		leader, _, err := c.Leader(t.Context(), group)
		must(t, err)
		must(t, leader.Kill())
		must(t, leader.Start())
	}
	awaitSlots(t, c, "group 0: 4096 slots: 0-4095\ngroup 1: 12288 slots")

	operate(t, c, "move-slots", "0-16383", "--to", "0")
	awaitSlots(t, c, "group 1: no slots")
	load.stop()
	connection := plainClient(t, c)
	if keys, err := connection.Do(t.Context(), "DBSIZE", "ALL").Int64(); keys != int64(len(before)+len(load.acknowledged)) {
		t.Errorf("the cluster counts %d keys, %v", keys, err)
	}
	if ttl := connection.TTL(t.Context(), "{c}jobs").Val(); !slices.Equal(collectionContents(t, c), before) || ttl < 50*time.Minute {
		t.Errorf("the collections have changed, or their TTL, which is %v", ttl)
	}
}

func TestSlotsAreFoundThoughTheGroupThatHadThemIsGone(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, lab.Options{Groups: 3, Direct: true})
	operate(t, c, "remove-group", "0", "--to", "1")
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	must(t, moves.Run(ctx, api.NewClient(c.Password, nil), c.Config(), []int{5}, 2, io.Discard)) // the file knows only the slots of birth
	awaitSlots(t, c, "slots: 5,10923-16383")
	if err := moves.Run(ctx, api.NewClient(c.Password, nil), c.Config(), []int{5}, 0, io.Discard); err == nil || !strings.Contains(err.Error(), "has been removed") {
		t.Errorf("a move to the group that is gone ended with %v", err)
	}
}

// U41.
func TestAMoveThatIsOrderedDuringAnOutageBeginsAfterIt(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, lab.Options{Nodes: 3, Replicas: 3, Groups: 2, Direct: true})
	onNodes(t, c, (*lab.Node).Kill, "n0", "n1", "n2")
	ended := make(chan error, 1)
	go func() {
		_, err := c.Run(t.Context(), privileged(c, "move-slots", "0-99", "--to", "1")...)
		ended <- err
	}()
	time.Sleep(2 * time.Second) // for the command to find that no node answers
	onNodes(t, c, (*lab.Node).Start, "n0", "n1", "n2")
	must(t, <-ended)
	awaitSlots(t, c, "group 0: 8092 slots: 100-8191")
}

func TestSlotsMoveElsewhereWhileTheTargetOfAnAbortedMoveIsDown(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	c := labtest.Start(t, lab.Options{Nodes: 3, Groups: 3, Replicas: 1, Direct: true})
	groups := status(t, c).Groups
	source, target := c.Node(groups[0].Voters[0]), c.Node(groups[1].Voters[0])
	for i := range 100 { // so that the first move takes a hundred seconds
		must(t, redisClient(t, c, source).Set(t.Context(), fmt.Sprint("{b}", i), strings.Repeat("v", 100_000), 0).Err())
	}
	killAfter(t, c, "MB/s", "move-slots", "--key", "{b}", "--to", "1", "--rate", "0.1")
	must(t, target.Kill())
	operate(t, c, "move-slots", "--key", "{b}", "--abort")
	operate(t, c, "move-slots", "--key", "{b}", "--to", "2")
	slots := func() string { return fmt.Sprint(c.Run(t.Context(), "slots", "--seed", source.HTTP)) }
	awaitOutput(t, "waiting for group 1 to drop its copy", slots)

	must(t, target.Start())
	awaitOutput(t, `^(group \d: [^\n]*\n){3}<nil>$`, slots)
	awaitSilentDoctor(t, c)
	operate(t, c, "move-slots", "--key", "{b}", "--to", "1")
	if keys, err := redisClient(t, c, source).Do(t.Context(), "DBSIZE", "ALL").Int(); keys != 100 {
		t.Errorf("the cluster has %d keys: %v", keys, err)
	}
}
