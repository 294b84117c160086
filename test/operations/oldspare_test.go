package operations

import (
	"errors"
	"fmt"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
	"github.com/tarrow/holdfast/internal/lab/mutant"
)

// A voter and a node with no replica miss the upgrade and a move, and come back with the program that they had.
func TestAnOlderNodeGivesNoAnswerAfterFinalize(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	for _, commit := range []string{releaseOfThirdLevel, releaseOfFourthLevel, releaseOfFifthLevel, mutant.LastRelease} {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			returnAfterFinalize(t, buildOlderRelease(t, commit))
		})
	}
}

func returnAfterFinalize(t *testing.T, old program) {
	const keys int64 = 50
	c, newest := old.found(t, lab.Options{Nodes: 7, Groups: 1}), program(labtest.Binary(t))
	must(t, c.WaitReady(t.Context()))
	voter, spare, writer := c.Node("n4"), c.Node("n6"), connect(t, c, c.Node("n0").Zone)
	onNodes(t, c, (*lab.Node).Stop, voter.Name, spare.Name)
	for i := range keys {
		must(t, writer.Write(t.Context(), "SET", fmt.Sprint("key", i), 1).Err())
	}
	newest.restart(t, c, "n0", "n1", "n2", "n3", "n5")
	must(t, c.WaitReady(t.Context()))
	newest.succeeds(t, privileged(c, "finalize", "--without", voter.Name+","+spare.Name)...)
	newest.succeeds(t, privileged(c, "add-groups", "1")...)
	newest.succeeds(t, privileged(c, "move-slots", "0-4000", "--to", "1")...)

	onNodes(t, c, (*lab.Node).Start, voter.Name, spare.Name)
	for _, n := range []*lab.Node{spare, voter} {
		for _, command := range [][]any{{"DBSIZE"}, {"DBSIZE", "ALL"}, {"GET", "key0"}} {
			if got, err := redisClient(t, c, n).Do(t.Context(), command...).Result(); !errors.As(err, new(redis.Error)) || errors.Is(err, redis.Nil) {
				t.Errorf("%s answered %v with %#v, %v", n.Name, command, got, err)
			}
		}
	}
	awaitRefusal(t, newest, c, c.Node("n0"), voter.Name, noCommonLevel)

	newest.restart(t, c, voter.Name, spare.Name)
	must(t, c.WaitReady(t.Context()))
	for _, n := range c.Nodes() {
		if size, err := redisClient(t, c, n).Do(t.Context(), "DBSIZE", "ALL").Result(); size != keys {
			t.Errorf("%s answered DBSIZE with %#v, %v, and there are %d keys", n.Name, size, err, keys)
		}
	}
}
