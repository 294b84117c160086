package operations

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/admin/backup"
	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// Groups 0 and 2 are on three nodes that all stop. Group 1 and most of the catalog are on the others.
func TestLostGroupsAreRestoredWhileTheOthersServe(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	c, ctx, dir := labtest.Start(t, lab.Options{Nodes: 6, Groups: 1, Replicas: 3, Direct: true}), t.Context(), t.TempDir()
	doomed := status(t, c).Groups[0].Voters
	living := slices.DeleteFunc(lab.Names(c.Nodes()), func(name string) bool { return slices.Contains(doomed, name) })
	gone, plain := strings.Join(doomed, ","), redisClient(t, c, c.Node(living[0]))
	fill(t, c)
	fillCity(t, c)
	operate(t, c, "backup", "--out", dir)
	operate(t, c, "add-groups", "1", "--on", strings.Join(living, ","))
	operate(t, c, "add-groups", "1", "--on", gone)
	operate(t, c, "move-slots", "0-4095", "--to", "1")
	operate(t, c, "move-slots", "8192-12287", "--to", "2")
	must(t, plain.Set(ctx, "b", "is in group 0, and so is kept", 0).Err())
	want := contentsOf(t, c, "[^{]*")
	must(t, plain.Set(ctx, "c", "is lost", 0).Err())
	watcher := plain.Conn()
	defer watcher.Close()
	must(t, watcher.Do(ctx, "WATCH", "c").Err())

	says := func(words, command string) {
		t.Helper()
		awaitOutput(t, words, func() string {
			output, err := c.Run(ctx, privileged(c, strings.Fields("restore-groups --from "+dir+" "+command)...)...)
			return fmt.Sprint(output, err)
		})
	}
	says("has a copy of group 0", "0 2 --accept-loss")
	says("there is no group 9", "9 --accept-loss")
	for _, name := range doomed {
		must(t, c.Node(name).Kill())
	}
	says("give --gone "+gone, "0 2 --accept-loss --gone "+doomed[0])
	says("is not gone", "0 2 --accept-loss --gone "+gone+","+living[0])
	says("(?s)for its slots 4096-8191.*8192-12287.*nothing has changed", "0 2 --gone "+gone)
	foreign := t.TempDir()
	operate(t, labtest.Start(t, lab.Options{Nodes: 1, Groups: 2, Direct: true}), "backup", "--out", foreign)
	says("is of another cluster", "0 2 --accept-loss --gone "+gone+" --from "+foreign)
	file := filepath.Join(dir, "group-00000.snapshot")
	whole, err := os.ReadFile(file)
	must(t, errors.Join(err, os.WriteFile(file, whole[:len(whole)-1], 0o600)))
	says("does not match the manifest's checksum", "0 2 --accept-loss --gone "+gone)
	must(t, os.WriteFile(file, whole, 0o600))
	if groups := status(t, c).Groups; len(groups) != 3 {
		t.Fatalf("refused commands have left the groups %v", groups)
	}

	beginAdding(t, c, 3, living...)

	// A second command overtakes the first, as if that had been interrupted. The first must then give no slot another owner.
	client := api.NewClient(c.Password, nil)
	config, err := client.Discover(ctx, c.Config(), nil)
	must(t, err)
	first, stop := context.WithCancel(ctx)
	defer stop()
	overtaken := &backup.LostGroups{Client: client, Cluster: config, Groups: []int{0, 2}, Dir: dir, Gone: doomed, Out: &afterLine{text: "group 0: sending", step: func() {
		awaitOutput(t, "run holdfast restore-groups again", func() string { return fmt.Sprint(look(t, c, "doctor")) })
		if _, err := c.Run(ctx, privileged(c, "mend-slots", "--accept-loss")...); !strings.Contains(fmt.Sprint(err), "add --no-restore") {
			t.Errorf("a mend beside the unfinished restore ended with %v", err)
		}
		if _, err := c.Run(ctx, privileged(c, "restore-groups", "2", "0", "--from", dir, "--gone", gone, "--accept-loss")...); err != nil {
			t.Error(err)
		}
		time.AfterFunc(time.Second, stop)
	}}}
	if err := overtaken.Restore(first); err == nil {
		t.Error("both commands restored the same slots")
	}
	must(t, plain.Set(ctx, "c", "is new", 0).Err())
	if _, err := watcher.TxPipelined(ctx, func(p redis.Pipeliner) error { return p.Del(ctx, "c").Err() }); !errors.Is(err, redis.TxFailedErr) {
		t.Errorf("a transaction that watched a lost value ended with %v", err)
	}
	want["c"] = "is new until -1"

	for _, name := range doomed { // against the operator's word
		must(t, c.Node(name).Start())
	}
	awaitSilentDoctor(t, c)
	operate(t, c, "remove-group", "4")
	operate(t, c, "compare")
	returned := redisClient(t, c, c.Node(doomed[0]))
	if got := contentsOf(t, c, "[^{]*"); !maps.Equal(got, want) || returned.LLen(ctx, "{c}jobs").Val() != 500 || returned.Get(ctx, "c").Val() != "is new" {
		t.Errorf("the cluster has %d keys, which differ from the %d that it should have", len(got), len(want))
	}
}
