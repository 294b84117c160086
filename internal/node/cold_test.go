package node

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/apply"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/storage"
)

const (
	coldKeys = 300
	testDate = 1_800_000_000_000
)

// coldRig is a machine whose keys, named 0, 1 and so on, are each in a block of their own on a slow disk.
type coldRig struct {
	*machine
	t              *testing.T
	index, tickets uint64
	// These count reads of tables: those under way, all, and those that began with no other under way.
	reading, reads, alone atomic.Int64
}

func startColdRig(t *testing.T) *coldRig {
	r := &coldRig{t: t, index: cluster.FoundingIndex}
	o := storage.Options{Dir: t.TempDir(), SealDir: t.TempDir(), Node: "a1", Logger: slog.New(slog.DiscardHandler)}
	if err := storage.Init(o, map[cluster.GroupID]cluster.Members{0: founders}); err != nil {
		t.Fatal(err)
	}
	stop, value, random := r.open(o), make([]byte, 8<<10), rand.NewChaCha8([32]byte{})
	for i := range coldKeys {
		random.Read(value)
		r.jobs.put(job{work: r.work([]string{"SET", fmt.Sprint(i), string(value)})})
	}
	r.settle()
	other := r.node.store.Group(1) // dropping it flushes every group's writes
	if err := errors.Join(other.WriteBatch(replica.Position{Term: 1, Index: 2}, founders), other.Drop()); err != nil {
		t.Fatal(err)
	}
	stop()
	o.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(r.delay))
	t.Cleanup(r.open(o))
	r.jobs.put(job{work: r.work([]string{"SET", "hot", "0"})})
	r.settle()
	r.reads.Store(0)
	r.alone.Store(0)
	return r
}

func (r *coldRig) open(o storage.Options) (stop func()) {
	store, _, err := storage.Open(o)
	if err != nil {
		r.t.Fatal(err)
	}
	n := &Node{store: store, config: &cluster.Config{}, machines: map[cluster.GroupID]*machine{}, stop: make(chan struct{}), costlySteps: make(chan struct{}, 1)}
	r.machine = n.machine(0)
	return func() {
		close(n.stop)
		n.goroutines.Wait()
		store.Close()
	}
}

func (r *coldRig) delay(op errorfs.Op) error {
	if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".sst") {
		if r.reads.Add(1); r.reading.Add(1) == 1 {
			r.alone.Add(1)
		}
		time.Sleep(5 * time.Millisecond)
		r.reading.Add(-1)
	}
	return nil
}

func prepare(words []string) kv.Request {
	var args [][]byte
	for _, word := range words {
		args = append(args, []byte(word))
	}
	request, _ := kv.Prepare(args)
	return request
}

// work returns the next entry.
func (r *coldRig) work(commands ...[]string) apply.Work {
	data := entry.Header{Type: entry.Writes, Version: level.First, UnixMilli: testDate}.Append(entry.AppendWatchers(nil, nil))
	for _, words := range commands {
		request := prepare(words)
		r.tickets++
		request.ID = kv.InternalID(testDate+int64(r.tickets), 1, r.tickets)
		data = entry.AppendRequest(data, entry.Route{Origin: 1, Ticket: r.tickets}, &request)
	}
	r.index++
	return apply.Work{Entries: []*raftpb.Entry{{Term: new(uint64(1)), Index: new(r.index), Data: data}}, Members: founders, Leading: true}
}

// settle waits until the machine is idle, and returns the size of the replies that it has reported since the last call.
func (r *coldRig) settle() (replyBytes int) {
	for r.jobs.put(job{task: func() error { return nil }}); r.jobs.undone.Load() > 0; {
		time.Sleep(time.Millisecond)
	}
	r.inUse.Lock()
	defer r.inUse.Unlock()
	r.batchTimer.Stop()
	for _, o := range r.node.inbox.take(inputs{}).outcomes {
		replyBytes += o.ReplyBytes()
	}
	return replyBytes
}

func (r *coldRig) deleteAll() apply.Work {
	var commands [][]string
	for i := range coldKeys {
		commands = append(commands, []string{"DEL", fmt.Sprint(i)})
	}
	return r.work(commands...)
}

func TestAReplayFetchesItsKeysSideBySide(t *testing.T) {
	r := startColdRig(t)
	r.jobs.put(job{work: r.deleteAll()})
	if r.settle(); r.reads.Load() < coldKeys/4 || r.alone.Load() > r.reads.Load()/3 || r.keyCount.Load() != 1 {
		t.Errorf("%d of %d reads were made alone, and %d keys are left", r.alone.Load(), r.reads.Load(), r.keyCount.Load())
	}
}

func TestAWriteIsFetchedForWhenItIsAppended(t *testing.T) {
	r := startColdRig(t)
	r.node.fetchAhead([]replica.Write{{Entries: r.deleteAll().Entries}})
	for deadline := time.Now().Add(10 * time.Second); r.reads.Load() < coldKeys/4; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("only %d reads were made", r.reads.Load())
		}
	}
	r.index-- // another leader's entry takes its place
	r.jobs.put(job{work: r.work([]string{"APPEND", "7", "x"})})
	if bytes := r.settle(); bytes != len(":8193\r\n") || r.keyCount.Load() != coldKeys+1 {
		t.Errorf("an entry that never committed has changed the data: the reply has %d bytes, and there are %d keys", bytes, r.keyCount.Load())
	}
}

func TestAKeyThatIsReadBesideOthersGetsARow(t *testing.T) {
	r := startColdRig(t)
	read := keyspace.ReadOfRecord([]byte("7"))
	bytes := (&reader{machine: r.machine, calls: new(diskCalls)}).Prefetch([]kv.Read{read})
	if _, found, _ := r.data.Peek(read.Key); !found || bytes < 8<<10 {
		t.Errorf("%d bytes were read, and the key has a row: %v", bytes, found)
	}
}

func TestWorkInPlaceStopsAtAMissAndIsFinishedBeforeAnyTask(t *testing.T) {
	r := startColdRig(t)
	increment := []string{"INCR", "hot"}
	r.jobs.put(job{work: r.work(increment)})
	r.settle()
	if result, ran := r.executeInPlace(r.work(increment)); !ran || result.More || len(result.Entries) != 1 {
		t.Fatalf("a write to a hot key ran in place: %v, with %+v", ran, result)
	}

	// The task is queued, as the timer's may be, just after the loop has found the machine idle.
	seen := make(chan int64, 1)
	r.inUse.Lock()
	r.jobs.put(job{task: func() error { seen <- r.keyCount.Load(); return nil }})
	result, _ := r.tryStep(r.work(increment, []string{"DEL", "7"}, increment))
	r.inUse.Unlock()
	if !result.More || len(result.Entries) != 0 || len(result.Answers) != 1 {
		t.Errorf("the step that missed gave %+v", result)
	}
	if keys, bytes := <-seen, r.settle(); keys != coldKeys || bytes != len(":1\r\n:4\r\n") {
		t.Errorf("the task saw %d keys, and the other replies have %d bytes", keys, bytes)
	}
}

func TestASweepWaitsForItsPrefetchButNotForEver(t *testing.T) {
	var a ahead
	a.credit.Store(1)
	due := func(swept, prefetching bool, now int64) int64 {
		result := apply.Result{Swept: swept, SweepDue: testDate}
		a.sweeping.Store(prefetching)
		a.paceSweeps(&result, testDate+now)
		return result.SweepDue - testDate
	}
	got := [...]int64{due(true, true, 0), due(false, false, 10), due(false, true, 5000)}
	if want := [...]int64{sweepDelayMilli, 0, maxSweepGapMilli}; got != want {
		t.Errorf("the sweep is due at %v, want %v", got, want)
	}
}

func TestSweepsOfWarmKeysAreSeldomPrefetched(t *testing.T) {
	const now = 1e12
	a := ahead{sweepFetchedAt: now}
	if a.maySweep(now+maxSweepGapMilli-1) || !a.maySweep(now+maxSweepGapMilli) || !a.maySweep(now-1) {
		t.Error("with no credit there should be one prefetch in each gap, and one after the time has gone back")
	}
	if a.credit.Store(1); !a.maySweep(now) {
		t.Error("a disk that has been slow should have every sweep prefetched")
	}
}
