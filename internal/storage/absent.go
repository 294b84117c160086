package storage

import (
	"errors"
	"io/fs"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/storage/rows"
)

// Pebble takes tens of microseconds to find that a key is absent, since it opens a table of every level to ask its
// filter, and it may wait for the disk. So a group that is often asked for new keys keeps its own copy of those
// filters. That gives the answer in one or two microseconds, and on the loop. See journal/absent-keys.md.
//
// The copy may be old. A lasting key that Pebble holds was either in a table when the copy was made, or has been
// written since the flush that came before it. Every key of the second kind is in one of the sets of recent keys.

const (
	// missesForFilters is how many absent keys Pebble must have been asked for, before a group's filters are copied.
	missesForFilters = 256
	// maxListings bounds the attempts to read the filters of all tables before a compaction removes one.
	maxListings = 3
)

// absentKeys is the store's part of that.
type absentKeys struct {
	// recent is nil until a group wants filters. Keys are added to its last set.
	recent atomic.Pointer[[]*keySet]
	due    chan struct{}
	bytes  atomic.Int64
}

// groupFilters lasts as long as its group's rows do, so it never outlives the data that it describes.
type groupFilters struct {
	misses atomic.Int64
	tables atomic.Pointer[tableFilters]
}

func (a *absentKeys) renewSoon() {
	select {
	case a.due <- struct{}{}:
	default:
	}
}

func isLasting(key []byte) bool { return !slices.Contains(transientSpaces, rows.SpaceOf(key)) }

// noteAbsent follows a call to Pebble that found no such key.
func (g *Group) noteAbsent(key []byte) {
	if isLasting(key) && g.filters.Load().misses.Add(1) == missesForFilters {
		g.store.absent.renewSoon()
	}
}

// noteWritten must come after Pebble has a batch, and before its rows may be evicted. A key then goes to a
// set that is forgotten only after a later flush.
func (g *Group) noteWritten(batch *rows.Batch) {
	sets := g.store.absent.recent.Load()
	if sets == nil {
		return
	}
	newest := (*sets)[len(*sets)-1]
	for key := range batch.LastingKeys() {
		newest.add(hashOfKey(g.id, key))
	}
	if newest.full() {
		g.store.absent.renewSoon()
	}
}

// pebbleLacks reports whether a key is sure to be absent from every batch whose rows may have been evicted.
func (g *Group) pebbleLacks(key []byte) bool {
	// Sets are forgotten after the filters that replace them are in place, so they must be loaded first.
	sets, tables := g.store.absent.recent.Load(), g.filters.Load().tables.Load()
	if sets == nil || tables == nil || !isLasting(key) {
		return false
	}
	hash := hashOfKey(g.id, key)
	if slices.ContainsFunc(*sets, func(set *keySet) bool { return set.mayHold(hash) }) {
		return false
	}
	return !tables.mayHold(appendKey(make([]byte, 0, keyPrefixBytes+len(key)), g.id, g.section, key))
}

func (s *Store) keepFilters() {
	for {
		select {
		case <-s.closing:
			return
		case <-s.absent.due:
		}
		if s.renewFilters() != nil {
			return // the store has failed, or is closed
		}
	}
}

// renewFilters copies the filters of the tables as they are now, and forgets the recent keys that those hold.
func (s *Store) renewFilters() error {
	wanting := s.groupsWantingFilters()
	var sets []*keySet
	if older := s.absent.recent.Load(); older != nil {
		if sets = *older; !sets[0].full() && !slices.ContainsFunc(wanting, lacksFilters) {
			return nil // the request came during the last renewal, which has met it
		}
	}
	newest := newKeySet(s.options.recentKeys)
	s.absent.recent.Store(new(append(slices.Clip(sets), newest)))
	if err := s.use(s.flushAtLeisure); err != nil {
		return err
	}
	for listings, whole := 0, false; !whole && listings < maxListings; listings++ {
		tables, err := s.tables()
		if err != nil {
			return err
		}
		whole = s.copyFilters(wanting, tables)
	}
	s.absent.recent.Store(&[]*keySet{newest})
	return nil
}

// copyFilters reports false if a table has gone since it was listed.
func (s *Store) copyFilters(wanting []wantedFilters, tables []table) (whole bool) {
	budget, whole := filterBytes(s.options.CacheBytes), true
	left := budget
	for _, w := range wanting {
		known := w.tables.Load().byFile()
		own := slices.DeleteFunc(slices.Clone(tables), func(t table) bool { return t.group != w.group })
		w.tables.Store(newTableFilters(own, func(t table) (filter []byte) {
			if filter = known[t.file]; filter == nil && left > 0 && s.sleep(0) {
				var err error
				filter, err = s.readFilter(t) // the group's own reads will meet any error that matters
				whole = whole && !errors.Is(err, fs.ErrNotExist)
			}
			if int64(len(filter)) > left {
				left = 0
				return nil
			}
			left -= int64(len(filter))
			return filter
		}))
	}
	s.absent.bytes.Store(budget - left)
	return whole
}

type wantedFilters struct {
	group cluster.GroupID
	*groupFilters
}

func lacksFilters(w wantedFilters) bool { return w.tables.Load() == nil }

func (s *Store) groupsWantingFilters() (wanting []wantedFilters) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, id := range slices.Sorted(maps.Keys(s.groups)) {
		if f := s.groups[id].filters.Load(); f.misses.Load() >= missesForFilters {
			wanting = append(wanting, wantedFilters{id, f})
		}
	}
	return wanting
}
