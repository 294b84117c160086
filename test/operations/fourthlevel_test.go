package operations

import (
	"errors"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/redis/go-redis/v9"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
	"github.com/tarrow/holdfast/internal/lab/mutant"
	"github.com/tarrow/holdfast/internal/level"
)

// The fifth level changes what these commands store. Until finalize, both programs must store and read the same.
func TestFieldTTLsAndEmptyPopsAreStoredAsTheLastReleaseStoresThem(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	c, newest := buildOlderRelease(t, mutant.LastRelease).inherit(t, releaseOfFourthLevel, lab.Options{Nodes: 3, Replicas: 3}), program(labtest.Binary(t))
	want := map[string]string{"lasting": "here", "timed": "too"}
	for length := range 300 {
		want[strings.Repeat("f", length)] = "padding"
	}
	store := func(key string) {
		connection := plainClient(t, c)
		must(t, connection.HSet(t.Context(), key, want).Err())
		must(t, connection.HExpire(t.Context(), key, time.Hour, "timed").Err())
		if err := connection.Do(t.Context(), "ONCE", uuid.Must(uuid.NewV7()).String(), "BLPOP", "none", 0.01).Err(); !errors.Is(err, redis.Nil) {
			t.Errorf("a pop from no list gave %v", err)
		}
	}
	expectAlike := func() {
		t.Helper()
		for _, key := range []string{"before", "beside"} {
			if got, err := plainClient(t, c).HGetAll(t.Context(), key).Result(); !maps.Equal(got, want) {
				t.Errorf("the hash %s has %d fields, with %q and %q; %v", key, len(got), got["lasting"], got["timed"], err)
			}
		}
		newest.succeeds(t, privileged(c, "compare")...)
	}
	store("before")
	newest.restartInTurn(t, c, allNodes[:2])
	newest.succeeds(t, privileged(c, "move-leader", "0", "n0")...)
	store("beside")
	expectAlike()
	newest.roll(t, c)
	newest.succeeds(t, privileged(c, "finalize")...)
	store("beside")
	expectAlike()
}

func TestAnAddedGroupHasTheLevelOfItsCluster(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	for commit, at := range map[string]level.Level{releaseOfFifthLevel: level.Fifth, mutant.LastRelease: level.Sixth} {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			addGroupsBeside(t, buildOlderRelease(t, commit), at)
		})
	}
}

func addGroupsBeside(t *testing.T, old program, at level.Level) {
	c, newest := old.found(t, lab.Options{Nodes: 3, Replicas: 3}), program(labtest.Binary(t))
	storeEveryKind(t, c)
	run := func(commands ...string) {
		t.Helper()
		for _, command := range commands {
			newest.succeeds(t, privileged(c, strings.Fields(command)...)...)
		}
	}
	newest.restartInTurn(t, c, allNodes[:2])
	run("add-groups 1", "remove-group 0", "compare")
	expectLevel(t, c, at)
	old.restartInTurn(t, c, allNodes[:2])

	newest.roll(t, c)
	run("finalize", "add-groups 1", "remove-group 1", "compare")
	expectLevel(t, c, level.Newest)
	expectEveryKind(t, c)
}
