package storage

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tarrow/holdfast/internal/bubble"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/storage/faultfs"
	"github.com/tarrow/holdfast/internal/transfer"
)

// twoNodes joins node 1, which has data, to node 2, over a network in fake time.
type twoNodes struct {
	t                    *testing.T
	source, target       *Store
	data                 map[string]string
	transfers            [3]atomic.Pointer[Transfers]
	ended                chan error
	arrivals             atomic.Int32
	committed, arrivedAt atomic.Uint64
	sentBytes            atomic.Int64
	cut                  atomic.Bool

	mu     sync.Mutex
	random *rand.Rand
	loss   float64
}

const (
	transferBytes = 8 << 20
	transferRate  = 4 << 20
	// logReach is how many entries a pretended log goes back.
	logReach = 20
)

func withTransfer(t *testing.T, name string, test func(*testing.T, *twoNodes)) {
	t.Run(name, func(t *testing.T) {
		bubble.Test(t, func(t *testing.T) {
			x := &twoNodes{t: t, ended: make(chan error, 8), random: rand.New(rand.NewPCG(1, 1))}
			t.Cleanup(func() { time.Sleep(time.Second) }) // for messages in flight
			for _, store := range []**Store{&x.source, &x.target} {
				o := newOptions(t)
				o.FS = vfs.NewMem()
				*store, _ = open(t, o)
			}
			x.data = fillRandomly(t, x.source.Group(1), transferBytes>>12, 1<<12)
			x.start(1, x.source)
			x.start(2, x.target)
			test(t, x)
		})
	})
}

func (x *twoNodes) start(self cluster.NodeID, s *Store) {
	c := NewTransfers(s, TransferOptions{
		BytesPerSecond: transferRate,
		Send:           func(to cluster.NodeID, msg []byte) { x.send(self, to, msg) },
		Ended:          func(_ cluster.GroupID, _ cluster.NodeID, _ uint64, err error) { x.ended <- err },
		Suffices: func(_ cluster.GroupID, _ cluster.NodeID, _, index uint64) bool {
			return index+logReach >= x.committed.Load()
		},
		Arrived: func(from cluster.NodeID, term uint64, staged *Staged) {
			if from != 1 || term != 7 || staged.Applied.Term != filledAt.Term || staged.Applied.Index+2*logReach < x.committed.Load() {
				x.t.Errorf("%+v arrived from %d in term %d", staged, from, term)
			}
			x.arrivals.Add(1)
			x.arrivedAt.Store(staged.Applied.Index)
			if err := s.Group(staged.Group).Install(staged); err != nil {
				x.t.Error(err)
			}
		},
	})
	x.transfers[self].Store(c)
	x.t.Cleanup(c.Close)
}

func (x *twoNodes) send(from, to cluster.NodeID, msg []byte) {
	x.sentBytes.Add(int64(len(msg)))
	x.mu.Lock()
	defer x.mu.Unlock()
	for range 1 + x.random.IntN(20)/19 { // now and then twice
		if !x.cut.Load() && x.random.Float64() >= x.loss {
			// No delay is zero; see Store.sleep.
			time.AfterFunc(max(1, time.Duration(x.random.IntN(40))*time.Millisecond), func() { x.transfers[to].Load().Handle(from, msg) })
		}
	}
}

func (x *twoNodes) sendSnapshot() {
	x.transfers[1].Load().Send(2, 7, must(x.source.Group(1).SnapshotStream()))
}

func (x *twoNodes) expectArrival() {
	x.t.Helper()
	check(x.t, <-x.ended)
	if index := x.arrivedAt.Load(); index != filledAt.Index {
		x.t.Fatalf("the snapshot arrived at index %d", index)
	}
	expectData(x.t, x.target.Group(1), x.data)
	x.expectQuiet(1)
}

func (x *twoNodes) expectFailure(reason string) {
	x.t.Helper()
	if err := <-x.ended; err == nil || !strings.Contains(err.Error(), reason) {
		x.t.Fatalf("the transfer ended with %v, want %q", err, reason)
	}
	x.expectQuiet(0)
}

func (x *twoNodes) expectQuiet(arrivals int32) {
	x.t.Helper()
	time.Sleep(2 * transfer.DefaultPatience)
	x.source.mu.Lock()
	defer x.source.mu.Unlock()
	left := append(stagingFiles(x.source), stagingFiles(x.target)...)
	if x.arrivals.Load() != arrivals || len(x.ended) > 0 || len(left) > 0 || len(x.source.snapshots) > 0 {
		x.t.Fatalf("%d arrivals, %d more endings, staged files %v, %d open snapshots", x.arrivals.Load(), len(x.ended), left, len(x.source.snapshots))
	}
}

func TestTransfers(t *testing.T) {
	withTransfer(t, "keeps to its rate", func(t *testing.T, x *twoNodes) {
		began := time.Now()
		x.sendSnapshot()
		check(t, <-x.ended)
		if took := time.Since(began); took < transferBytes/transferRate*time.Second*9/10 {
			t.Fatalf("it took %s", took)
		}
	})
	withTransfer(t, "overtakes writes that the log does not reach", func(t *testing.T, x *twoNodes) {
		const batchBytes = 16 << 10
		g, value := x.source.Group(1), strings.Repeat("v", batchBytes)
		x.sendSnapshot()
		for index := filledAt.Index + 1; len(x.ended) == 0; index++ {
			if index > 4*transferBytes/batchBytes {
				t.Fatal("the transfer does not catch up")
			}
			g.Set([]byte("latest"), fmt.Append(nil, index, value))
			check(t, g.WriteBatch(at(filledAt.Term, index), founders))
			x.committed.Store(index)
			time.Sleep(time.Second * batchBytes / (transferRate / 2))
		}
		check(t, <-x.ended)
		x.data["latest"] = fmt.Sprint(x.arrivedAt.Load(), value)
		expectData(t, x.target.Group(1), x.data)
		x.expectQuiet(1)
	})
	withTransfer(t, "leaves to the log the writes that it reaches", func(t *testing.T, x *twoNodes) {
		x.sendSnapshot()
		g := x.source.Group(1)
		g.Set([]byte("later"), []byte("v"))
		check(t, g.WriteBatch(at(filledAt.Term, filledAt.Index+1), founders))
		x.committed.Store(filledAt.Index + 1)
		x.expectArrival()
	})
	withTransfer(t, "gets through loss", func(t *testing.T, x *twoNodes) {
		x.loss = 0.3
		x.sendSnapshot()
		x.expectArrival()
	})
	withTransfer(t, "resumes after an outage", func(t *testing.T, x *twoNodes) {
		x.sendSnapshot()
		time.Sleep(1500 * time.Millisecond)
		x.cut.Store(true)
		time.Sleep(time.Minute)
		x.cut.Store(false)
		x.expectArrival()
		if sent := x.sentBytes.Load(); sent > transferBytes*3/2 {
			t.Fatalf("sent %d bytes for %d", sent, transferBytes)
		}
	})
	withTransfer(t, "gives up on a dead peer", func(t *testing.T, x *twoNodes) {
		x.sendSnapshot()
		time.Sleep(time.Second)
		x.cut.Store(true)
		x.expectFailure("silent")
	})
	withTransfer(t, "notices a restart", func(t *testing.T, x *twoNodes) {
		x.sendSnapshot()
		time.Sleep(time.Second)
		x.cut.Store(true)
		x.transfers[2].Load().Close()
		x.start(2, x.target)
		x.cut.Store(false)
		x.expectFailure("restarted")
		x.sendSnapshot()
		x.expectArrival()
	})
	withTransfer(t, "is refused by a full disk", func(t *testing.T, x *twoNodes) {
		o, disk := newOptions(t), faultfs.New()
		o.FS = disk
		x.target, _ = open(t, o)
		disk.SetFull(true)
		eventually(t, "the disk is full", x.target.Full)
		x.start(2, x.target)
		x.sendSnapshot()
		x.expectFailure("too full")
	})
	withTransfer(t, "replaces and cancels", func(t *testing.T, x *twoNodes) {
		x.sendSnapshot()
		time.Sleep(time.Second)
		x.transfers[1].Load().Cancel(1, 2)
		x.expectQuiet(0)
		x.sendSnapshot()
		time.Sleep(time.Second)
		x.sendSnapshot()
		x.expectArrival()
	})
}
