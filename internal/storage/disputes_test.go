package storage

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tarrow/holdfast/internal/dispute"
	"github.com/tarrow/holdfast/internal/storage/datadir"
)

// records are a replica's possible parts in a dispute.
var records = map[string]dispute.Record{
	"open":     {Splits: [dispute.Kinds]dispute.Split{dispute.Hash: {Index: 2}}},
	"rejected": {Verdict: dispute.Verdict{Number: 1}, Rejected: true},
	"settled":  {Verdict: dispute.Verdict{Number: 1}},
}

// A leader that has yet to hear of the dispute still sends snapshots.
// The core refuses them, but only after the store has made room for them.
func TestACopyInDisputeDoesNotGiveWayToASnapshot(t *testing.T) {
	for name, record := range records {
		t.Run(name, func(t *testing.T) {
			s, _ := onSmallDisk(t)
			g := s.Group(0)
			fillBlobs(t, g, 2, megabytes(6))
			check(t, s.db.Compact(t.Context(), keysOf(0).Start, keysOf(1).End, false))
			eventually(t, "the old tables are gone", func() bool { return s.disk.space.backlog.Load() < 1<<19 && s.Stats().DataBytes < 7<<20 })
			s.disk.space.measure()
			check(t, os.WriteFile(s.Path("taken"), make([]byte, s.disk.space.above(stopSnapshots)+2<<20), 0o600))
			check(t, g.Remember(record.Append(nil)))
			if _, err := g.makeRoom(1000, 9); err == nil || g.Usable() != record.Unsettled() {
				t.Fatalf("making room gave %v, and whether the data is still usable is %v", err, g.Usable())
			}
		})
	}
}

// A replica that has been removed hears no verdict. Its group calls itself whole once the dispute is
// settled, or at once under a leader that knows of none.
func TestACopyThatWasRemovedInADisputeStaysAside(t *testing.T) {
	for name, record := range records {
		t.Run(name, func(t *testing.T) {
			o := initialized(t)
			s, _ := open(t, o)
			check(t, extend(s, 0, 2, 5))
			check(t, applyUpTo(s.Group(0), at(1, 5)))
			check(t, s.Group(0).Remember(record.Append(nil)))
			check(t, s.flush())
			check(t, s.Close())

			s, _ = open(t, o)
			for range 2 { // the second time there is nothing to keep
				check(t, s.Group(0).Drop())
			}
			expectData(t, s.Group(0), nil)
			aside := must(filepath.Glob(s.Path(datadir.GivenUpPrefix + "*")))
			if len(aside) > 1 || len(aside) == 1 != record.Unsettled() {
				t.Fatalf("the copies set aside are %q", aside)
			}
			for _, dir := range aside {
				kept := must(OpenGivenUp(dir))
				if check(t, kept.Close()); kept.Applied != at(1, 5) {
					t.Fatalf("the copy is as of %v", kept.Applied)
				}
			}
		})
	}
}
