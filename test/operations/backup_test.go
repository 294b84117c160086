package operations

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

func plainClient(t *testing.T, c *lab.Cluster) *redis.Client { return redisClient(t, c, c.Node("n0")) }

func redisClient(t *testing.T, c *lab.Cluster, n *lab.Node) *redis.Client {
	connection := redis.NewClient(&redis.Options{Addr: n.Client, Password: c.Password})
	t.Cleanup(func() { connection.Close() })
	return connection
}

// fill writes strings of many sizes, hashes, and keys with deadlines.
func fill(t *testing.T, c *lab.Cluster) {
	_, err := plainClient(t, c).Pipelined(t.Context(), func(p redis.Pipeliner) error {
		for i := range 200 {
			p.Set(t.Context(), fmt.Sprint("trip:", i), strings.Repeat(fmt.Sprint(i, "\x00"), i*i/10), 0)
			p.HSet(t.Context(), fmt.Sprint("driver:", i), "trip", i, "city", i%7)
			p.Do(t.Context(), "SET", fmt.Sprint("offer:", i), i, "EXAT", time.Now().Unix()+int64(1000+i))
		}
		return nil
	})
	must(t, err)
}

// contents returns every key but the counters, with its value and deadline.
func contents(t *testing.T, c *lab.Cluster) map[string]string { return contentsOf(t, c, "") }

func contentsOf(t *testing.T, c *lab.Cluster, pattern string) map[string]string {
	connection, all := plainClient(t, c), map[string]string{}
	keys := connection.Scan(t.Context(), 0, pattern, 1000).Iterator()
	for key := range keys.Vals(t.Context()) {
		read := "GET"
		if strings.HasPrefix(key, "counter:") {
			continue
		} else if strings.HasPrefix(key, "driver:") {
			read = "HGETALL"
		}
		value, errValue := connection.Do(t.Context(), read, key).Result()
		deadline, errDeadline := connection.Do(t.Context(), "PEXPIRETIME", key).Result()
		must(t, errors.Join(errValue, errDeadline))
		all[key] = fmt.Sprint(value, " until ", deadline)
	}
	must(t, keys.Err())
	return all
}

func restore(t *testing.T, c *lab.Cluster, n *lab.Node, from string) error {
	must(t, n.Wipe())
	_, err := c.Run(t.Context(), append([]string{"restore", "--from", from}, n.Flags()...)...)
	return err
}

func TestBackupUnderLoadRestoresEveryKeyIntoAnotherCluster(t *testing.T) {
	t.Parallel()
	old := labtest.Start(t, lab.Options{Groups: 4, Direct: true})
	fill(t, old)
	want := contents(t, old)
	load := startCounters(t, old, "a", "b")
	must(t, old.Node("n2").Kill()) // a leader, so the backup must wait for its heir
	var floor [len(load.acknowledged)]int64
	for i := range floor {
		floor[i] = load.acknowledged[i].Load()
	}
	dir := filepath.Join(t.TempDir(), "backup")
	operate(t, old, "backup", "--out", dir)
	load.stop()

	restored := labtest.Start(t, lab.Options{Nodes: 3, Groups: 4, Direct: true})
	for _, n := range restored.Nodes() {
		must(t, restore(t, restored, n, dir))
	}
	for _, n := range restored.Nodes() {
		must(t, n.Start())
	}
	must(t, restored.WaitReady(t.Context()))
	got := contents(t, restored)
	if len(got) != 600 || len(want) != 600 {
		t.Errorf("wrote 600 keys, read %d, and restored %d", len(want), len(got))
	}
	for key, value := range want {
		if got[key] != value {
			t.Errorf("%s was %.60q and is %.60q", key, value, got[key])
		}
	}
	connection := plainClient(t, restored)
	for i := range floor {
		next, err := connection.Incr(t.Context(), counterKey(i)).Result()
		if must(t, err); next-1 < floor[i] || next-1 > load.acknowledged[i].Load() {
			t.Errorf("counter %d was %d before the backup and %d after, but is restored as %d", i, floor[i], load.acknowledged[i].Load(), next-1)
		}
	}
	refusesDamage(t, restored, dir)
}

func refusesDamage(t *testing.T, c *lab.Cluster, dir string) {
	n, path := c.Node("n0"), filepath.Join(dir, "group-00003.snapshot")
	data, err := os.ReadFile(path)
	must(t, err)
	data[len(data)/2] ^= 1
	must(t, os.WriteFile(path, data, 0o600))
	if err := restore(t, c, n, dir); err == nil || !strings.Contains(err.Error(), "checksum") {
		t.Errorf("restoring a damaged backup gave %v", err)
	}
	must(t, os.Remove(filepath.Join(dir, "manifest.json")))
	if err := restore(t, c, n, dir); err == nil || !strings.Contains(err.Error(), "not a finished backup") {
		t.Errorf("restoring an unfinished backup gave %v", err)
	}
	if _, err := os.Stat(n.DataDir); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a refused restore left a directory behind: %v", err)
	}
}

// The backup in testdata was taken by commit 94cc91b, whose directories had format 2.
func TestABackupOfAnEarlierVersionRestores(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, lab.Options{Nodes: 3, Groups: 2, Direct: true})
	from, err := filepath.Abs("testdata/backup-94cc91b")
	must(t, err)
	for _, n := range c.Nodes() {
		must(t, restore(t, c, n, from))
	}
	for _, n := range c.Nodes() {
		must(t, n.Start())
	}
	must(t, c.WaitReady(t.Context()))
	want := map[string]string{
		"trip:1": "lisbon until -1", "trips": "1 until -1", "offer:1": "open until 4102444800000",
		"driver:7": "map[city:lisbon trip:1] until -1",
	}
	if got := contents(t, c); !maps.Equal(got, want) {
		t.Errorf("restored %v", got)
	}
}

// The two backups put different writes at the same places in the log, so Raft alone
// could not tell the nodes apart.
func TestNodesRestoredFromDifferentBackupsRefuseEachOther(t *testing.T) {
	t.Parallel()
	old := labtest.Start(t, lab.Options{Nodes: 3, Direct: true})
	backups := map[string]string{}
	for _, day := range []string{"monday", "tuesday"} {
		must(t, plainClient(t, old).Set(t.Context(), "driver", day, 0).Err())
		backups[day] = filepath.Join(t.TempDir(), day)
		operate(t, old, "backup", "--out", backups[day])
	}

	c := labtest.Start(t, lab.Options{Nodes: 3, Direct: true})
	for i, day := range []string{"monday", "monday", "tuesday"} {
		must(t, restore(t, c, c.Nodes()[i], backups[day]))
	}
	for _, n := range c.Nodes() {
		must(t, n.Start())
	}
	odd := c.Node("n2")
	eventually(t, func() error {
		if replicas := c.Survey(t.Context())[odd.Name]; len(replicas) == 0 || !strings.Contains(replicas[0].Waiting, "refuses n0, n1") {
			return fmt.Errorf("%s has %+v", odd.Name, replicas)
		}
		return nil
	})
	if output, err := look(t, c, "doctor"); !strings.Contains(fmt.Sprint(output, err), "n2 has data from backup") {
		t.Errorf("doctor said %q, %v", output, err)
	}

	must(t, odd.Wipe())
	must(t, odd.Start())
	awaitSilentDoctor(t, c)
	operate(t, c, "move-leader", "0", odd.Name)
	if day, err := plainClient(t, c).Get(t.Context(), "driver").Result(); day != "monday" {
		t.Errorf("the driver is %q, %v", day, err)
	}
}
