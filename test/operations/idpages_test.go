package operations

import (
	"path/filepath"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// Every INCR has its own sum, so a second run cannot give the first reply.
func TestCrowdsOfRequestIDsOutlastRestartsAndARestore(t *testing.T) {
	t.Parallel()
	c, names := labtest.Start(t, lab.Options{Nodes: 3, Groups: 1, Direct: true}), []string{"n0", "n1", "n2"}
	var commands [][]any
	var first []int64
	repeatAndAdd := func(more int) {
		t.Helper()
		for range more { // in a few milliseconds, so that pages overflow
			commands = append(commands, underNewID("INCR", "n"))
		}
		var sums []int64
		connection := plainClient(t, c)
		eventually(t, func() error {
			replies, err := connection.Pipelined(t.Context(), func(p redis.Pipeliner) error {
				for _, command := range commands {
					p.Do(t.Context(), command...)
				}
				return nil
			})
			sums = sums[:0]
			for _, reply := range replies {
				sum, _ := reply.(*redis.Cmd).Int64()
				sums = append(sums, sum)
			}
			return err
		})
		for i, want := range first {
			if sums[i] != want {
				t.Fatalf("write %d got %d, and at first %d", i, sums[i], want)
			}
		}
		if total, err := connection.Get(t.Context(), "n").Int(); err == nil && total != len(commands) {
			t.Fatalf("%d writes ran %d times", len(commands), total)
		}
		first = sums
	}
	for _, end := range []func(*lab.Node) error{(*lab.Node).Kill, (*lab.Node).Stop} {
		repeatAndAdd(1500)
		onNodes(t, c, end, names...)
		onNodes(t, c, (*lab.Node).Start, names...)
		must(t, c.WaitReady(t.Context()))
	}
	repeatAndAdd(1500)
	dir := filepath.Join(t.TempDir(), "backup") // whose last pages are open, and which has no log to make them again
	operate(t, c, "backup", "--out", dir)
	for _, n := range c.Nodes() {
		must(t, restore(t, c, n, dir))
	}
	onNodes(t, c, (*lab.Node).Start, names...)
	must(t, c.WaitReady(t.Context()))
	repeatAndAdd(100)
}
