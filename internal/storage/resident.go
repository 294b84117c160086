package storage

import (
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/rhythm"
	"github.com/tarrow/holdfast/internal/storage/rows"
)

// A group is loaded whole if its tables take at most one part in loadShare of the memory for rows, and
// at most maxLoadBytes. Any that begins small stays whole until one of its rows is evicted.
const (
	loadShare    = 16
	maxLoadBytes = 64 << 20
)

// RowMemory bounds the rows of all groups.
type RowMemory struct {
	// Bytes is by default a quarter of Options.CacheBytes.
	Bytes int64
	// While IsShort, if it is set, says that the machine is short of memory, the bound falls toward LeastBytes.
	LeastBytes int64
	IsShort    func() bool
}

// limitAfter returns the bound for the next second, given what rows take now. It moves by steps, so
// that the nodes of one machine neither all empty nor all fill at once.
func (m RowMemory) limitAfter(limit, used int64) int64 {
	if used > m.LeastBytes && m.IsShort() {
		return max(m.LeastBytes, min(limit, used)*7/8)
	}
	return min(m.Bytes, limit+limit/8)
}

// transientSpaces hold request IDs, which are most of what is written, and are hardly ever read. A move's journal is read once.
var transientSpaces = []byte{keyspace.SpaceInternalID, keyspace.SpaceClientID, keyspace.SpaceJournal}

func newRowPool(bytes int64) *rows.Pool {
	const rest = 300 * time.Microsecond // a few times as long as a step of upkeep
	pool := rows.NewPool(bytes, transientSpaces...)
	pool.Rest = func() { time.Sleep(rest) }
	return pool
}

func (g *Group) newRows() *rows.Table {
	return g.store.rows.NewTable(func() {
		g.store.options.Logger.Error("a cached value has changed in memory, and was not used; test this machine's memory", "group", g.id)
	})
}

// checkRows fails the store if a dirty row has changed in memory. No such value is on the disk.
func (g *Group) checkRows(err error) {
	if err != nil {
		g.store.fail(g.needsRestart(err))
	}
}

func (s *Store) evictRows() {
	for {
		var seconds <-chan time.Time
		if s.options.Rows.IsShort != nil {
			seconds = rhythm.After(time.Second)
		}
		select {
		case <-s.closing:
			return
		case <-seconds:
			s.rows.SetLimit(s.options.Rows.limitAfter(s.rows.Limit(), s.rows.Used()))
		case <-s.rows.Full():
			s.rows.Evict()
		}
	}
}

// loadIfSmall brings all of a group into memory in the background, so that a new key needs no call to Pebble.
func (g *Group) loadIfSmall() {
	if g.loadTried || !g.checked.all {
		return
	}
	g.loadTried = true
	s, table, section := g.store, g.rows, keysIn(g.id, g.section)
	go func() {
		if held, err := g.usage(); err != nil || held.bytes > min(s.rows.Limit()/loadShare, maxLoadBytes) {
			return
		}
		table.Load(func(offer func(key, value []byte) bool) (ended bool) {
			_ = s.use(func() error {
				ended = s.offerAll(section, offer) == nil // the group's own reads will meet any error that matters
				return nil
			})
			return ended
		})
	}()
}

var errNotLoaded = errors.New("the rows did not take every key")

// offerAll reads a section whose values all have checksums, except for its transient spaces.
func (s *Store) offerAll(section pebble.KeyRange, offer func(key, value []byte) bool) error {
	keys, err := s.db.NewIter(&pebble.IterOptions{LowerBound: section.Start, UpperBound: section.End})
	if err != nil {
		return err
	}
	for more := keys.First(); more; {
		key := keys.Key()[keyPrefixBytes:]
		if space := rows.SpaceOf(key); slices.Contains(transientSpaces, space) {
			more = keys.SeekGE(append(slices.Clip(section.Start), space+1))
			continue
		}
		value, err := coverage{all: true}.valueAt(keys)
		if err != nil || !s.sleep(0) || s.rows.Used() > s.rows.Limit()/2 || !offer(key, value) {
			return errors.Join(errNotLoaded, keys.Close())
		}
		more = keys.Next()
	}
	return keys.Close()
}
