package operations

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

func TestARestoreCountsTheTimeSinceItsBackup(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	const brief, lasting = 3 * time.Second, time.Hour
	old, dir := labtest.Start(t, lab.Options{Nodes: 3, Groups: 2, Direct: true}), filepath.Join(t.TempDir(), "backup")
	connection, began := plainClient(t, old), time.Now()
	must(t, connection.Set(t.Context(), "lasting", "v", lasting).Err())
	must(t, connection.Set(t.Context(), "brief", "v", brief).Err())
	written := time.Now()
	operate(t, old, "backup", "--out", dir)
	time.Sleep(time.Until(written.Add(brief + time.Second)))

	for _, groups := range []int{2, 1} {
		restored := labtest.Start(t, lab.Options{Nodes: 3, Groups: groups, Direct: true})
		for _, n := range restored.Nodes() {
			must(t, restore(t, restored, n, dir))
		}
		for _, n := range restored.Nodes() {
			must(t, n.Start())
		}
		must(t, restored.WaitReady(t.Context()))
		connection := plainClient(t, restored)
		if count, err := connection.Exists(t.Context(), "brief").Result(); count != 0 || err != nil {
			t.Errorf("in %d groups, EXISTS of a key that has expired since the backup gives %d; error: %v", groups, count, err)
		}
		most := lasting - time.Since(written) + time.Second
		if left, err := connection.PTTL(t.Context(), "lasting").Result(); err != nil || left > most || left < lasting-time.Since(began) {
			t.Errorf("in %d groups, %v after it was set, a key has %v left; error: %v", groups, time.Since(began), left, err)
		}
	}
}
