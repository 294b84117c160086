package operations

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

func TestNoCommandGoesByAClusterFileThatTheNodesDoNotConfirm(t *testing.T) {
	t.Parallel()
	c, holdfast := labtest.Start(t, lab.Options{Nodes: 1, Groups: 4, Direct: true}), program(labtest.Binary(t))
	operate(t, c, "remove-group", "3", "--to", "2")
	text, err := os.ReadFile(c.ClusterFile)
	edited := filepath.Join(t.TempDir(), "cluster.toml")
	must(t, errors.Join(err, os.WriteFile(edited, []byte(strings.Replace(string(text), "groups = 4", "groups = 3", 1)), 0o600)))
	for _, command := range []string{"backup --out " + t.TempDir(), "restore-groups 2 --from " + t.TempDir(), "rebalance", "mend-slots"} {
		holdfast.fails(t, "the nodes use another cluster file", append(privileged(c, strings.Fields(command)...), "--cluster", edited)...)
	}
	holdfast.fails(t, "the nodes use another cluster file", "slots", "--cluster", edited)
	holdfast.fails(t, "a different cluster file", "doctor", "--cluster", edited)

	must(t, c.Node("n0").Kill())
	if _, err := api.NewClient("", nil).Discover(t.Context(), c.Config(), nil); !errors.Is(err, api.ErrSilent) {
		t.Errorf("with no node to confirm the file, the error is %v", err)
	}
}

// fragile is a cluster whose slot of the key "a" has one replica, on a node that holds nothing else.
type fragile struct {
	*lab.Cluster
	victim, survivor *lab.Node
	backup           string
}

func startFragile(t *testing.T) *fragile {
	c := &fragile{Cluster: labtest.Start(t, lab.Options{Nodes: 1, Groups: 1, Direct: true}), backup: t.TempDir()}
	c.survivor, c.victim = c.Node("n0"), addNode(t, c.Cluster, lab.Zones[1])
	c.addGroup(t)
	operate(t, c.Cluster, "move-slots", "15495", "--to", "1")
	operate(t, c.Cluster, "backup", "--out", c.backup)
	return c
}

func (c *fragile) addGroup(t *testing.T) {
	eventually(t, func() error {
		_, err := c.Run(t.Context(), privileged(c.Cluster, "add-groups", "1", "--on", c.victim.Name)...)
		return err
	})
}

// loseGroup also leaves an empty group on the same node, to which the next restore gives the slot.
func (c *fragile) loseGroup(t *testing.T) {
	must(t, errors.Join(c.victim.Wipe(), c.victim.Start()))
	c.addGroup(t)
}

func TestNoGroupIsRestoredWithoutEvidenceThatTheBackupIsOfItsCluster(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	c, holdfast, foreign := startFragile(t), program(labtest.Binary(t)), t.TempDir()
	operate(t, labtest.Start(t, lab.Options{Nodes: 1, Groups: 2, Direct: true}), "backup", "--out", foreign)
	c.loseGroup(t)
	restore := func(from string) []string { return privileged(c.Cluster, "restore-groups", "1", "--from", from) }
	dropLivingGroup := func(dir string) { must(t, os.Remove(filepath.Join(dir, "group-00000.snapshot"))) }
	dropID := func(dir string) { // as earlier releases wrote it
		manifest := filepath.Join(dir, "manifest.json")
		text, err := os.ReadFile(manifest)
		must(t, errors.Join(err, os.WriteFile(manifest, []byte(strings.Replace(string(text), `"cluster"`, `"unknown"`, 1)), 0o600)))
	}
	dropLivingGroup(foreign)
	holdfast.fails(t, "is of another cluster", restore(foreign)...)
	dropID(foreign)
	holdfast.fails(t, "nothing shows that the backup is of this cluster", restore(foreign)...)
	holdfast.succeeds(t, append(restore(foreign), "--other-cluster")...)

	nameless := t.TempDir()
	must(t, os.CopyFS(nameless, os.DirFS(c.backup)))
	dropID(nameless)
	holdfast.succeeds(t, restore(nameless)...)
	dropLivingGroup(c.backup)
	holdfast.succeeds(t, restore(c.backup)...)
}

func TestWatchSeesAChangeAfterASecondRestoreFromOneBackup(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	c, ctx := startFragile(t), t.Context()
	plain := redisClient(t, c.Cluster, c.survivor)
	watcher := plain.Conn()
	defer watcher.Close()
	for group := 1; group <= 2; group++ {
		c.loseGroup(t)
		operate(t, c.Cluster, "restore-groups", fmt.Sprint(group), "--from", c.backup, "--accept-loss")
		eventually(t, func() error { return plain.Set(ctx, "a", group, 0).Err() })
		if group == 1 {
			must(t, watcher.Do(ctx, "WATCH", "a").Err())
		}
	}
	if _, err := watcher.TxPipelined(ctx, func(p redis.Pipeliner) error { return p.Del(ctx, "a").Err() }); !errors.Is(err, redis.TxFailedErr) {
		t.Errorf("a transaction that watched a lost value ended with %v", err)
	}
}
