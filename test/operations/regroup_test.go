package operations

import (
	"context"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/admin/backup"
	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// restoredInto starts three nodes from a backup, which must then hold the given keys, beside any with a hash tag, in copies that agree.
func restoredInto(t *testing.T, groups int, from string, want map[string]string) *lab.Cluster {
	t.Helper()
	c := labtest.Start(t, lab.Options{Nodes: 3, Groups: groups, Direct: true})
	for _, n := range c.Nodes() {
		must(t, restore(t, c, n, from))
	}
	for _, n := range c.Nodes() {
		must(t, n.Start())
	}
	must(t, c.WaitReady(t.Context()))
	if got := contentsOf(t, c, "[^{]*"); !maps.Equal(got, want) {
		t.Errorf("%d groups hold %d keys, which differ from the %d of the backup", groups, len(got), len(want))
	}
	operate(t, c, "compare")
	return c
}

func TestABackupOfAnEarlierVersionRestoresIntoMoreGroupsAndThenIntoFewer(t *testing.T) {
	t.Parallel()
	from, err := filepath.Abs("testdata/backup-94cc91b")
	must(t, err)
	c := restoredInto(t, 5, from, map[string]string{
		"trip:1": "lisbon until -1", "trips": "1 until -1", "offer:1": "open until 4102444800000", "driver:7": "map[city:lisbon trip:1] until -1",
	})
	fill(t, c)
	want, dir := contents(t, c), t.TempDir()
	operate(t, c, "backup", "--out", dir)
	count, err := plainClient(t, restoredInto(t, 2, dir, want)).Do(t.Context(), "DBSIZE", "ALL").Int()
	if must(t, err); count != 601 {
		t.Errorf("DBSIZE is %d", count)
	}
}

// afterLine runs a step once a line of progress has been written, and holds the writer meanwhile.
type afterLine struct {
	text string
	step func()
	once sync.Once
}

func (a *afterLine) Write(line []byte) (int, error) {
	if strings.Contains(string(line), a.text) {
		a.once.Do(a.step)
	}
	return len(line), nil
}

// Group 0 is copied with half of some slots that it is being sent. Before the others are copied, slots go
// from it to them, from them to it and to a group that the backup has never heard of, and one of them is removed.
func TestABackupHoldsEachSlotOnceWhileSlotsAndGroupsChange(t *testing.T) {
	t.Parallel()
	c, dir := labtest.Start(t, lab.Options{Nodes: 3, Groups: 3, Direct: true}), t.TempDir()
	fillCity(t, c)
	collections := collectionContents(t, c)
	fill(t, c)
	want := contentsOf(t, c, "[^{]*")
	run := func(commands ...string) {
		for _, command := range commands {
			if _, err := c.Run(t.Context(), privileged(c, strings.Fields(command)...)...); err != nil {
				t.Error(err)
			}
		}
	}
	var moving sync.WaitGroup
	moving.Go(func() { run("move-slots 7000-7999 --to 0 --rate 0.3") })
	defer moving.Wait()
	awaitSlots(t, c, "copying large collections")
	must(t, backup.Take(t.Context(), api.NewClient(c.Password, nil), c.Config(), backup.Options{
		Dir: dir, Parallel: 1, Patience: patience, Warnings: io.Discard, Progress: &afterLine{text: "group 0: saved", step: func() {
			moving.Wait()
			run("add-groups 1", "move-slots 0-999 --to 1", "move-slots 9000-9999 --to 3", "remove-group 2 --to 0")
		}},
	}))
	later := t.TempDir()
	config, err := api.NewClient("", nil).Discover(t.Context(), c.Config(), nil)
	must(t, err)
	interrupted, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	options := backup.Options{Dir: later, Parallel: 1, Patience: patience, Warnings: io.Discard, Progress: &afterLine{text: "group 3: saved", step: interrupt}}
	if err := backup.Take(interrupted, api.NewClient(c.Password, nil), config, options); err == nil {
		t.Fatal("the backup was not interrupted")
	}
	for _, receipt := range []string{"group-00000.json", "group-00001.json"} { // so that only the added group can show whose backup it is
		must(t, os.Remove(filepath.Join(later, "IN-PROGRESS", receipt)))
	}
	operate(t, c, "backup", "--resume", "--out", later)

	for groups, from := range map[int]string{3: dir, 4: later} {
		must(t, backup.Verify(t.Context(), from, io.Discard))
		restored := restoredInto(t, groups, from, want)
		plain := plainClient(t, restored)
		if count, err := plain.Do(t.Context(), "DBSIZE", "ALL").Int(); count != len(want)+len(collections) {
			t.Errorf("%d groups count %d keys, %v", groups, count, err)
		}
		_, err := plain.Pipelined(t.Context(), func(p redis.Pipeliner) error {
			for key := range want {
				p.Del(t.Context(), key)
			}
			return nil
		})
		must(t, err)
		operate(t, restored, "move-slots", "--key", "{c}", "--to", "2")
		if !slices.Equal(collectionContents(t, restored), collections) {
			t.Errorf("the collections differ in %d groups", groups)
		}
	}
}
