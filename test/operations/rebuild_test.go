package operations

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
	"github.com/tarrow/holdfast/internal/lab/mutant"
)

// smallLog scales a rebuild down. 64 MiB at 8 MiB/s take eight seconds, in which
// the group writes 25 MiB: three times the log that the leader may keep, since it has no archive.
var smallLog = []mutant.Edit{
	{File: "internal/replica/pool.go", Old: "LogMemoryBytes = 256 << 20", New: "LogMemoryBytes = 8 << 20"},
	{File: "internal/node/node.go", Old: "TailBytes: logBytes / tailShare", New: "TailBytes: 1 << 20"},
}

const (
	rebuiltKeys       = 2048
	rebuiltValueBytes = 32 << 10
	rebuiltWriteEvery = 10 * time.Millisecond
)

func rebuiltValue(key, version int) string {
	return fmt.Sprint(version, " ", noise(key<<20+version, rebuiltValueBytes))
}

// noise returns bytes that a snapshot cannot compress.
func noise(seed, size int) string {
	var key [32]byte
	copy(key[:], fmt.Sprint(seed))
	bytes := make([]byte, size)
	_, _ = rand.NewChaCha8(key).Read(bytes)
	return string(bytes)
}

// overwrite sets random keys at a steady rate, and keeps versions up to date.
func overwrite(t *testing.T, connection *redis.Client, versions []int) (stop func()) {
	stopping, random := make(chan struct{}), rand.New(rand.NewPCG(1, 1))
	var working sync.WaitGroup
	working.Go(func() {
		for ticks := time.Tick(rebuiltWriteEvery); ; {
			select {
			case <-stopping:
				return
			case <-ticks:
			}
			i := random.IntN(len(versions))
			versions[i]++
			if err := connection.Set(t.Context(), fmt.Sprint("blob:", i), rebuiltValue(i, versions[i]), 0).Err(); err != nil {
				t.Error(err)
				return
			}
		}
	})
	return sync.OnceFunc(func() { close(stopping); working.Wait() })
}

// keepsUp tells a replica that follows the log from one that gets snapshot after
// snapshot. That one is ready too, but is always a whole transfer behind.
func keepsUp(t *testing.T, c *lab.Cluster, n *lab.Node) error {
	_, leader, err := c.Leader(t.Context(), 0)
	must(t, err)
	time.Sleep(time.Second)
	if replicas := c.Survey(t.Context())[n.Name]; len(replicas) == 0 || replicas[0].Applied < leader.Commit {
		return fmt.Errorf("%s has %+v, a second after index %d was committed", n.Name, replicas, leader.Commit)
	}
	return nil
}

func TestRebuildOvertakesWritesThatTheLogCannotHold(t *testing.T) {
	labtest.FullOnly(t)
	root, err := mutant.Root()
	must(t, err)
	binary := filepath.Join(t.TempDir(), "holdfast")
	must(t, mutant.Build(t.Context(), root, smallLog, "./cmd/holdfast", binary))
	c, err := lab.Start(t.Context(), lab.Options{Binary: binary, Dir: t.TempDir(), Direct: true, Flags: []string{"--snapshot-rate", "8", "--archive-size", "0"}})
	must(t, err)
	defer c.Close()
	connection, versions := plainClient(t, c), make([]int, rebuiltKeys)
	for i := range versions {
		must(t, connection.Set(t.Context(), fmt.Sprint("blob:", i), rebuiltValue(i, 0), 0).Err())
	}
	leader, _, err := c.Leader(t.Context(), 0)
	must(t, err)
	lost := c.Node("n2")
	if leader == lost {
		lost = c.Node("n1")
	}
	load, stop := startCounters(t, c, "a"), overwrite(t, connection, versions)
	defer load.stop()
	defer stop()

	must(t, lost.Wipe())
	must(t, lost.Start())
	began := time.Now()
	defer func() {
		log, _ := os.ReadFile(leader.LogFile)
		t.Logf("the leader began %d snapshots", strings.Count(string(log), "sending a snapshot"))
	}()
	eventually(t, func() error { return keepsUp(t, c, lost) })
	t.Logf("rebuilt in %s", time.Since(began))

	// Reads come from the leader's data, so this has the new replica give the answers.
	stop()
	operate(t, c, "move-leader", "0", lost.Name)
	load.stop()
	for i, version := range versions {
		if got, err := connection.Get(t.Context(), fmt.Sprint("blob:", i)).Result(); err != nil || got != rebuiltValue(i, version) {
			t.Fatalf("blob:%d is %.10q, %v; want version %d", i, got, err, version)
		}
	}
	if leader, _, err := c.Leader(t.Context(), 0); err != nil || leader != lost {
		t.Fatalf("the answers were not those of the new replica: %v", err)
	}
	must(t, c.Crashes())
}
