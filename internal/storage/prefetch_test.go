package storage

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
)

// slowDisk takes as long over a read as a network disk does.
type slowDisk struct {
	slow, overlapped atomic.Bool
	reading, reads   atomic.Int64
}

func (d *slowDisk) String() string { return "a slow disk" }

func (d *slowDisk) MaybeError(op errorfs.Op) error {
	if op.Kind == errorfs.OpFileReadAt && d.slow.Load() {
		if d.reads.Add(1); d.reading.Add(1) > 1 {
			d.overlapped.Store(true)
		}
		time.Sleep(500 * time.Microsecond)
		d.reading.Add(-1)
	}
	return nil
}

// waitingGroup counts the Gets that have had to wait for the disk.
type waitingGroup struct {
	*Group
	disk  *slowDisk
	waits int
}

func (g *waitingGroup) Get(key []byte) ([]byte, bool, error) {
	before := g.disk.reads.Load()
	value, found, err := g.Group.Get(key)
	if g.disk.reads.Load() != before {
		g.waits++
	}
	return value, found, err
}

// Each key has a block of its own, and none is in the cache.
func TestAWideReadDoesNotWaitForEachColdKeyInTurn(t *testing.T) {
	const keys = 3000
	o, disk := newOptions(t), &slowDisk{}
	o.FS, o.blockBytes = errorfs.Wrap(vfs.NewMem(), disk), 4<<10
	s, _ := open(t, o)
	g := &waitingGroup{Group: s.Group(0), disk: disk}
	machine, command := must(kv.Open(g, cluster.DefaultIDRetention)), []string{"EXISTS"}
	check(t, machine.Advance(heavyClock, 0))
	for i := range keys {
		command = append(command, fmt.Sprint("{t}", i))
		request := transaction([]string{"SET", command[i+1], strings.Repeat("v", 5000)})
		request.ID = kv.InternalID(heavyClock, 1, uint64(i))
		must(machine.Apply(&request))
	}
	check(t, g.WriteBatch(at(1, 2), founders))
	check(t, s.flush())
	forgetRows(g.Group)
	disk.slow.Store(true)
	request, began := transaction(command), time.Now()
	reply := must(machine.Read(heavyClock, 0, &request)).Reply
	t.Logf("%d reads took %v", disk.reads.Load(), time.Since(began))
	if !strings.Contains(string(reply), fmt.Sprint(":", keys)) || disk.reads.Load() < keys {
		t.Fatalf("the reply is %q", reply)
	}
	if g.waits > keys/10 || !disk.overlapped.Load() {
		t.Errorf("%d reads waited for the disk in turn", g.waits)
	}
}

// A transaction may list one hash thousands of times. No meter counts what is read ahead for it.
func TestPrefetchDoesNotPassALongRunOfDeletedKeys(t *testing.T) {
	const keys = 100_000
	g, measure := countingGroup(t)
	for i := range keys {
		g.Set(field(i), []byte("x"))
	}
	check(t, g.WriteBatch(at(1, 2), founders))
	for i := range keys - 1 {
		g.Delete(field(i))
	}
	check(t, g.WriteBatch(at(1, 3), founders))
	if comparisons := measure(func() { g.Prefetch([]kv.Read{{Key: field(0), End: field(keys)}}) }); comparisons > keys/100 {
		t.Errorf("one read ahead took %d comparisons", comparisons)
	}
}
