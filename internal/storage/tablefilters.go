package storage

import (
	"bytes"
	"errors"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// A read consults a dozen tables, and all but one are in the upper levels, which hold few of the keys. So those get more
// bits for each key. A filter says how many it has, so any release can read it.
const (
	bottomFilter = bloom.FilterPolicy(10)
	upperFilter  = bloom.FilterPolicy(18)
)

// tableFilters is a copy of the filters of a group's tables. It never changes.
type tableFilters struct {
	runs [][]filteredTable // the tables of a run are in order, and do not overlap
}

type filteredTable struct {
	table
	filter []byte // nil if it is not at hand
}

// newTableFilters asks for the filters in order of key. So if only the first few fit in memory, those cover some keys at every level.
func newTableFilters(tables []table, filterOf func(table) []byte) *tableFilters {
	f := new(tableFilters)
	slices.SortFunc(tables, func(a, b table) int { return bytes.Compare(a.first, b.first) })
	for _, t := range tables {
		i := slices.IndexFunc(f.runs, func(run []filteredTable) bool { return bytes.Compare(run[len(run)-1].last, t.first) < 0 })
		if i < 0 {
			i, f.runs = len(f.runs), append(f.runs, nil)
		}
		f.runs[i] = append(f.runs[i], filteredTable{t, filterOf(t)})
	}
	return f
}

// mayHold takes a key as Pebble has it.
func (f *tableFilters) mayHold(key []byte) bool {
	for _, run := range f.runs {
		i := sort.Search(len(run), func(i int) bool { return bytes.Compare(run[i].last, key) >= 0 })
		if i == len(run) || bytes.Compare(run[i].first, key) > 0 {
			continue
		}
		if run[i].filter == nil || bottomFilter.MayContain(pebble.TableFilter, run[i].filter, key) {
			return true
		}
	}
	return false
}

// byFile may be called on nil.
func (f *tableFilters) byFile() map[uint64][]byte {
	filters := map[uint64][]byte{}
	if f != nil {
		for _, t := range slices.Concat(f.runs...) {
			filters[t.file] = t.filter
		}
	}
	return filters
}

// filterCopier is how a table's filter is got at: Pebble shows it only to the policy that is to search it.
type filterCopier struct {
	pebble.FilterPolicy
	filter []byte
}

func (c *filterCopier) MayContain(_ pebble.FilterType, filter, _ []byte) bool {
	c.filter = bytes.Clone(filter)
	return false
}

// readFilter returns nil for a table that has none. The reader has verified its checksum.
func (s *Store) readFilter(t table) ([]byte, error) {
	file, err := s.disk.FS.Open(s.tablePath(t.file))
	if err != nil {
		return nil, err
	}
	copier, options := &filterCopier{FilterPolicy: bottomFilter}, s.tableOptions.MakeReaderOptions()
	options.Filters = map[string]pebble.FilterPolicy{copier.Name(): copier}
	err = readTable(file, options, func(reader *sstable.Reader) error {
		keys, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
		if err != nil {
			return err
		}
		keys.SeekPrefixGE(t.first, t.first, 0)
		return errors.Join(keys.Error(), keys.Close())
	})
	return copier.filter, err
}
