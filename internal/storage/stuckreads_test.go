package storage

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tarrow/holdfast/internal/cluster"
)

// stuckSector holds up the reads of some files while it is armed.
type stuckSector struct {
	armed, met atomic.Bool
	released   chan struct{}
}

func openWithStuckSector(t *testing.T, suffix string) (*Store, *stuckSector) {
	o, sector := newOptions(t), &stuckSector{released: make(chan struct{})}
	o.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if (op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt) && strings.HasSuffix(op.Path, suffix) && sector.armed.Load() {
			sector.met.Store(true)
			<-sector.released
		}
		return nil
	}))
	s, _ := open(t, o)
	return s, sector
}

func TestASnapshotThatWaitsForOneReadIsReported(t *testing.T) {
	s, sector := openWithStuckSector(t, ".sst")
	fillRandomly(t, s.Group(1), 200, 1<<12)
	check(t, s.flush())
	var longest atomic.Int64
	transfers := NewTransfers(s, TransferOptions{
		Send:  func(cluster.NodeID, []byte) {},
		Ended: func(cluster.GroupID, cluster.NodeID, uint64, error) {},
		Stuck: func(_ cluster.GroupID, stuck time.Duration) { longest.Store(int64(stuck)) },
	})
	defer transfers.Close()
	defer close(sector.released)
	source := must(s.Group(1).SnapshotStream())
	sector.armed.Store(true)
	transfers.Send(2, 7, source)
	eventually(t, "a report of a stuck read", func() bool { return longest.Load() >= int64(2*stuckCheckEvery) })
}

func TestAStuckReadOfTheArchiveHoldsUpNoOther(t *testing.T) {
	s, sector := openWithStuckSector(t, "0-1.entries")
	addToArchive(s, 0, 2, 10)
	addToArchive(s, 1, 2, 10)
	defer close(sector.released)
	sector.armed.Store(true)
	go s.Archive().Read(0, 1)
	eventually(t, "the stuck read", sector.met.Load)
	var found atomic.Bool
	go func() {
		_, entries := s.Archive().Read(1, 1)
		found.Store(len(entries) > 0)
	}()
	eventually(t, "the other group's entries", found.Load)
}

func TestAReadIsNotStuckIfAnotherEndedAfterAsLong(t *testing.T) {
	for ended, stuck := range map[time.Duration]bool{0: true, 20 * time.Second: false} {
		var reads readsUnderWay
		reads.end(reads.begin(), time.Now().Add(-ended))
		reads.begin()
		reads.longest()
		if reads.turnedAt = reads.turnedAt.Add(-20 * time.Second); reads.longest() > 0 != stuck {
			t.Errorf("after a read of %v, one of 20 s counts as stuck for %v", ended, reads.longest())
		}
	}
}
