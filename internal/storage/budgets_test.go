package storage

import (
	"testing"
	"time"
)

func TestBudgetsSuitADenseNode(t *testing.T) {
	const data, hourOfLog, keys, tables = 670e9, 13333 * 1100 * 3600, 670e9 / 250, 19000
	if budget := (&space{capacity: 1.5e12}).archiveBytes(data); budget < hourOfLog {
		t.Errorf("an archive of %d bytes does not cover an hour's absence", budget)
	}
	if took := time.Duration(data/0.35/scrubRate(data)) * time.Second; took > 3*time.Hour {
		t.Errorf("a digest takes %v", took)
	}
	if cacheOf32GiB := int64(DefaultCacheBytes + 31<<30/8); float64(filterBytes(cacheOf32GiB)) < keys*1.4 {
		t.Errorf("%d bytes do not hold the filters", filterBytes(cacheOf32GiB))
	}
	if open := openTablesWithin(262144); open < tables {
		t.Errorf("%d tables may be open under the systemd unit's limit", open)
	}
}

func TestBudgetsSuitASmallNode(t *testing.T) {
	if large, small := (&space{capacity: 1.5e12}).archiveBytes(1e6), (&space{capacity: 8 << 30}).archiveBytes(5<<30); large != 4<<30 || small != 1<<30 {
		t.Errorf("the archive may take %d bytes beside little data, and %d of a small disk", large, small)
	}
	for files, want := range map[uint64]int{1024: 256, 8192: fewOpenTables, 100000: fewOpenTables} {
		if open := openTablesWithin(files); open != want {
			t.Errorf("%d of %d files may be tables, want %d", open, files, want)
		}
	}
}
