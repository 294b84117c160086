package operations

import (
	"crypto/sha256"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
	"github.com/tarrow/holdfast/internal/lab/mutant"
	"github.com/tarrow/holdfast/internal/script"
)

// tagOfLargest is in the slot slotOfLargest, which the first of one or two groups is born with.
const tagOfLargest, slotOfLargest = "{b}", "3300"

func underNewID(command ...any) []any {
	return append([]any{"ONCE", uuid.Must(uuid.NewV7()).String()}, command...)
}

// digestsOf runs commands that are safe to repeat, and returns a digest of each reply.
func digestsOf(t *testing.T, c *lab.Cluster, n *lab.Node, commands [][]any) (digests [][sha256.Size]byte) {
	t.Helper()
	connection := redisClient(t, c, n)
	for _, command := range commands {
		eventually(t, func() error {
			reply, err := connection.Do(t.Context(), command...).Result()
			if err != nil {
				return fmt.Errorf("%.40q: %w", command, err)
			}
			digests = append(digests, sha256.Sum256(fmt.Append(nil, reply)))
			return nil
		})
	}
	return digests
}

// largestReply returns writes, the last of which has a reply a few bytes short of the limit.
func largestReply() (writes [][]any) {
	for range 8 {
		writes = append(writes, underNewID("RPUSH", tagOfLargest+"queue", strings.Repeat("x", kv.MaxValue-16)))
	}
	return append(writes, underNewID("LPOP", tagOfLargest+"queue", 8))
}

// largestOfEachKind returns the writes that store them, and the reads and retries that show them.
func largestOfEachKind() (writes, checks [][]any) {
	large := strings.Repeat("v", kv.MaxValue)
	key := func(name string) string { return (tagOfLargest + name + large)[:kv.MaxKey] }
	for _, write := range [][]any{
		{"SET", key("string"), large, "EXAT", time.Now().Unix() + 10_000},
		{"HSET", key("hash"), large, large},
		{"HSET", key("expiring"), large, large},
		{"HEXPIREAT", key("expiring"), time.Now().Unix() + 10_000, "FIELDS", 1, large},
		{"SADD", key("set"), large},
		{"ZADD", key("sorted"), 1, large},
		{"GEOADD", key("places"), 1, 2, large},
		{"RPUSH", key("list"), large},
		{"XADD", key("stream"), "1-1", large, large, large, large[:kv.MaxValue-64]},
		{"XGROUP", "CREATE", key("stream"), large, 0},
		{"XGROUP", "CREATECONSUMER", key("stream"), large, large},
		{"EVAL", ("return ARGV --" + large)[:script.MaxSource], 1, key("script"), large},
	} {
		writes = append(writes, underNewID(write...))
	}
	writes = append(writes, largestReply()...)
	return writes, [][]any{
		{"GET", key("string")},
		{"PEXPIRETIME", key("string")},
		{"HGETALL", key("hash")},
		{"HGETALL", key("expiring")},
		{"HPEXPIRETIME", key("expiring"), "FIELDS", 1, large},
		{"SMEMBERS", key("set")},
		{"ZRANGE", key("sorted"), 0, -1, "WITHSCORES"},
		{"GEOPOS", key("places"), large},
		{"LRANGE", key("list"), 0, -1},
		{"XRANGE", key("stream"), "-", "+"},
		{"XGROUP", "CREATECONSUMER", key("stream"), large, large},
		writes[11], writes[len(writes)-1],
	}
}

func TestTheLargestOfEachKindSurvivesMovesSnapshotsAndRestores(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	c, backup := labtest.Start(t, lab.Options{Nodes: 6, Groups: 1, Replicas: 3, Direct: true}), t.TempDir()
	doomed := status(t, c).Groups[0].Voters
	living := slices.DeleteFunc(lab.Names(c.Nodes()), func(name string) bool { return slices.Contains(doomed, name) })
	writes, checks := largestOfEachKind()
	digestsOf(t, c, c.Node(living[0]), writes)
	want := digestsOf(t, c, c.Node(living[0]), checks)
	expect := func(after string, c *lab.Cluster, via string) {
		t.Helper()
		for i, got := range digestsOf(t, c, c.Node(via), checks) {
			if got != want[i] {
				t.Errorf("after %s, %.40q has another reply", after, checks[i])
			}
		}
		must(t, c.Crashes())
	}

	operate(t, c, "add-groups", "1", "--on", strings.Join(doomed, ","))
	operate(t, c, "move-leader", "0", doomed[0])
	operate(t, c, "move-leader", "1", doomed[1])
	operate(t, c, "move-slots", slotOfLargest, "--to", "1")
	operate(t, c, "move-leader", "1", doomed[0])
	operate(t, c, "move-slots", slotOfLargest, "--to", "0")
	expect("a move between two leaders, and one within a node", c, living[0])

	wiped := c.Node(doomed[2])
	must(t, wiped.Stop())
	must(t, os.RemoveAll(wiped.DataDir))
	must(t, wiped.Start())
	must(t, c.WaitReady(t.Context()))
	operate(t, c, "move-leader", "0", wiped.Name)
	expect("a snapshot", c, wiped.Name)
	operate(t, c, "compare")

	operate(t, c, "backup", "--out", backup)
	for _, groups := range []int{2, 3} {
		restored := labtest.Start(t, lab.Options{Nodes: 1, Groups: groups, Direct: true})
		must(t, restore(t, restored, restored.Node("n0"), backup))
		must(t, restored.Node("n0").Start())
		must(t, restored.WaitReady(t.Context()))
		expect(fmt.Sprintf("a restore into %d groups", groups), restored, "n0")
	}

	for _, name := range doomed {
		must(t, c.Node(name).Kill())
	}
	eventually(t, func() error {
		_, err := c.Run(t.Context(), privileged(c, "restore-groups", "0", "1", "--from", backup, "--gone", strings.Join(doomed, ","), "--accept-loss")...)
		return err
	})
	expect("restore-groups", c, living[0])
}

func TestAMoveOfTheLargestReplyIsAbortedAtTheFourthLevel(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	c := buildOlderRelease(t, mutant.LastRelease).inherit(t, releaseOfFourthLevel, lab.Options{Nodes: 3, Groups: 2})
	newest := program(labtest.Binary(t))
	newest.restart(t, c, "n0")
	must(t, c.WaitReady(t.Context()))
	digestsOf(t, c, c.Node("n0"), largestReply())
	operate(t, c, "move-leader", "0", "n0")
	operate(t, c, "move-leader", "1", "n0")
	newest.fails(t, "cannot move below level 5", privileged(c, "move-slots", slotOfLargest, "--to", "1")...)
	must(t, c.Crashes())
}

func TestAGroupThatStoppedAtALargeStepStartsWithAllItsData(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	c := buildOlderRelease(t, releaseOfFourthLevel).found(t, lab.Options{Nodes: 1, Groups: 2})
	n, writes := c.Node("n0"), largestReply()
	checks := [][]any{writes[len(writes)-1], {"GET", tagOfLargest}, {"GET", "{a}"}}
	digestsOf(t, c, n, append(writes, []any{"SET", tagOfLargest, "moves"}, []any{"SET", "{a}", "stays"}))
	want := digestsOf(t, c, n, checks)
	n.MayEnd()
	moved := make(chan error, 1)
	go func() {
		_, err := c.Run(t.Context(), privileged(c, "move-slots", slotOfLargest, "--to", "1")...)
		moved <- err
	}()
	awaitOutput(t, "kv: malformed request", n.LogTail)
	must(t, n.Kill())
	program(labtest.Binary(t)).restart(t, c, n.Name)
	must(t, <-moved)
	if !slices.Equal(digestsOf(t, c, n, checks), want) {
		t.Error("the data has changed")
	}
}
