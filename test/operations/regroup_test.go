package operations

import (
	"maps"
	"path/filepath"
	"testing"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// restoredInto starts three nodes from a backup, which must then hold the given contents in copies that agree.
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
	if got := contents(t, c); !maps.Equal(got, want) {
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
