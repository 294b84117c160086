package operations

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/redis/go-redis/v9"

	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
	"github.com/tarrow/holdfast/internal/level"
)

// newCommands returns the uses of the fourth level's commands that test/formats records.
func newCommands(t *testing.T) (commands [][]any) {
	text, err := os.ReadFile(fmt.Sprintf("../formats/testdata/level-%d/commands.txt", level.Fourth))
	must(t, err)
	for command := range strings.FieldsFuncSeq(string(text), func(r rune) bool { return strings.ContainsRune("\n;|", r) }) {
		words := strings.Fields(command)
		if slices.ContainsFunc(kv.Specs(), func(s kv.Spec) bool { return s.Since == level.Fourth && strings.EqualFold(s.Name, words[0]) }) {
			var arguments []any
			for _, word := range words {
				arguments = append(arguments, word)
			}
			commands = append(commands, arguments)
		}
	}
	return commands
}

// sendInEveryWay sends a command alone, under an ID, in a pipeline and in a transaction. It returns the command's four errors.
// The writes beside it are in the slot of its first hash tag, so that they may share its entry.
func sendInEveryWay(t *testing.T, connection *redis.Client, command []any) (errs []error) {
	_, tagged, _ := strings.Cut(fmt.Sprint(command), " {")
	tag, _, _ := strings.Cut(tagged, "}")
	neighbour := "{" + tag + "}neighbour"
	errs = append(errs, connection.Do(t.Context(), command...).Err())
	errs = append(errs, connection.Do(t.Context(), append([]any{"ONCE", uuid.Must(uuid.NewV7()).String()}, command...)...).Err())
	for _, pipe := range []redis.Pipeliner{connection.Pipeline(), connection.TxPipeline()} {
		before, sent, after := pipe.Incr(t.Context(), neighbour), pipe.Do(t.Context(), command...), pipe.Incr(t.Context(), neighbour)
		if _, _ = pipe.Exec(t.Context()); (before.Err() == nil) != (after.Err() == nil) || before.Err() == nil && after.Val() != before.Val()+1 {
			t.Errorf("beside %.60v, the writes gave %v and %v", command, before, after)
		}
		errs = append(errs, sent.Err())
	}
	return errs
}

// Either program may take a new command from a client, and either may lead. None may run it, or apply its entry differently.
func TestNewCommandsAreRefusedAtTheThirdLevel(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	old, newest, commands := buildLastRelease(t), program(labtest.Binary(t)), newCommands(t)
	if len(commands) == 0 {
		t.Fatal("no command of the level is recorded")
	}
	c := old.inheritThirdLevel(t, lab.Options{})
	newest.restartInTurn(t, c, allNodes[:3])
	for _, leader := range []string{"n0", "n4"} {
		old.succeeds(t, privileged(c, "move-leader", "0", leader)...)
		for _, through := range []string{"n0", "n1", "n3"} {
			connection := redisClient(t, c, c.Node(through))
			for _, command := range commands {
				for way, err := range sendInEveryWay(t, connection, command) {
					if err == nil || !strings.HasPrefix(err.Error(), "ERR ") && !strings.HasPrefix(err.Error(), "EXECABORT ") {
						t.Fatalf("through %s to %s, %.60v gave %v in way %d", through, leader, command, err, way)
					}
				}
			}
		}
	}
	for range 3 { // hashes are taken only as entries come
		must(t, plainClient(t, c).Incr(t.Context(), "ticks").Err())
		time.Sleep(time.Second)
	}
	old.succeeds(t, privileged(c, "compare")...)
	old.awaitSilentDoctor(t, c)

	newest.roll(t, c)
	newest.succeeds(t, privileged(c, "finalize")...)
	connection := plainClient(t, c)
	for _, command := range commands {
		if err := connection.Do(t.Context(), command...).Err(); err != nil && (strings.Contains(err.Error(), "finalize") || strings.Contains(err.Error(), "unknown")) {
			t.Errorf("after finalize, %.60v gave %v", command, err)
		}
	}
	newest.succeeds(t, privileged(c, "compare")...)
	must(t, c.Crashes())
}
