package storage

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tarrow/holdfast/internal/cluster"
)

func numberedKey(i int) []byte { return fmt.Appendf(nil, "k%x", uint32(i)*2654435761) }

// openWithFewRows returns a store whose rows are evicted almost as soon as they are written.
func openWithFewRows(t *testing.T, change func(*Options)) *Store {
	o := newOptions(t)
	o.FS, o.Rows.Bytes = vfs.NewMem(), 16<<10
	change(&o)
	check(t, initEmpty(o, twoGroups))
	s, _ := open(t, o)
	return s
}

// storeKeys writes the keys from first up to end, and leaves none of them in rows.
func storeKeys(t *testing.T, g *Group, first, end int) {
	for i := first; i < end; i++ {
		g.Set(numberedKey(i), []byte("value"))
	}
	check(t, g.WriteBatch(at(1, 2), founders))
	limit := g.store.rows.Limit()
	g.store.rows.SetLimit(0)
	eventually(t, "the rows are evicted", func() bool { g.store.rows.Evict(); return g.store.rows.Used() == 0 })
	g.store.rows.SetLimit(limit)
}

func awaitFilters(t *testing.T, g *Group) {
	for i := range missesForFilters {
		_, _, err := g.Get(fmt.Append(nil, "kabsent", i))
		check(t, err)
	}
	eventually(t, "the filters are copied", func() bool { return g.filters.Load().tables.Load() != nil && len(*g.store.absent.recent.Load()) == 1 })
}

// knownAbsent counts the keys from first up to end that the group takes for absent without asking Pebble.
func knownAbsent(g *Group, first, end int) (count int) {
	for i := first; i < end; i++ {
		if _, found, known := g.Peek(numberedKey(i)); known && !found {
			count++
		}
	}
	return count
}

func TestALargeGroupKnowsThatAKeyIsNewWithoutAskingPebble(t *testing.T) {
	const keys, tables = 12000, 6
	s := openWithFewRows(t, func(*Options) {})
	g := s.Group(0)
	for table := range tables {
		storeKeys(t, g, table*keys/tables, (table+1)*keys/tables)
		check(t, s.flush())
	}
	awaitFilters(t, g)
	if known := knownAbsent(g, keys, 2*keys); known < keys*98/100 {
		t.Errorf("only %d of %d new keys were known to be new", known, keys)
	}
	if hidden := knownAbsent(g, 0, keys); hidden > 0 {
		t.Errorf("%d stored keys were taken for new", hidden)
	}
}

func TestFiltersHideNoKeyWhereverItIs(t *testing.T) {
	const keys = 1000
	s := openWithFewRows(t, func(o *Options) { o.recentKeys = 2 * keys })
	g := s.Group(0)
	expectAll := func(end int, where string) {
		t.Helper()
		if hidden := knownAbsent(g, 0, end); hidden > 0 {
			t.Fatalf("%d keys were hidden %s", hidden, where)
		}
	}
	s.scrub.passing.Lock() // or the scrub would flush
	defer s.scrub.passing.Unlock()
	storeKeys(t, g, 0, keys)
	awaitFilters(t, g)
	expectAll(keys, "in a write buffer when the filters were copied")

	storeKeys(t, g, keys, 2*keys)
	expectAll(2*keys, "that were written after that")

	id := []byte("i-request")
	g.Set(id, []byte("reply"))
	storeKeys(t, g, 0, 0)
	if _, found, err := g.Get(id); !found {
		t.Fatalf("a request ID was hidden: %v", err)
	}

	before := g.filters.Load().tables.Load()
	storeKeys(t, g, 2*keys, 4*keys)
	eventually(t, "the filters are renewed", func() bool { return g.filters.Load().tables.Load() != before && len(*s.absent.recent.Load()) == 1 })
	expectAll(4*keys, "after the recent keys were forgotten")

	data := map[string]string{}
	for i := range 5 * keys {
		data[string(numberedKey(i))] = "installed"
	}
	stream := must(newSnapshotReader(bytes.NewReader(streamOf(0, at(1, 3), data))))
	check(t, g.Install(must(s.stage(stream, &allocation{space: &s.disk.space}))))
	expectAll(5*keys, "that came in a snapshot")
}

func TestFiltersKeepWithinTheirMemory(t *testing.T) {
	const keys, cacheBytes = 5000, 64 << 10
	s := openWithFewRows(t, func(o *Options) { o.CacheBytes = cacheBytes })
	for id := range twoGroups {
		storeKeys(t, s.Group(id), 0, keys) // either group's filters fit, but not both
		awaitFilters(t, s.Group(id))
	}
	if held := s.absent.bytes.Load(); held == 0 || held > cacheBytes/4 {
		t.Errorf("the filters take %d bytes", held)
	}
	if hidden := knownAbsent(s.Group(0), 0, keys) + knownAbsent(s.Group(1), 0, keys); hidden > 0 {
		t.Errorf("%d stored keys were taken for new", hidden)
	}
}

// Filters are renewed, batches are written behind, and rows are evicted, all at any moment.
func TestFiltersAgreeWithAModelWhileTheyAreRenewed(t *testing.T) {
	for seed := range scaled(2, 20) {
		s, random := openWithFewRows(t, func(o *Options) { o.recentKeys = 128 }), rand.New(rand.NewPCG(seed, 2))
		stored, filtered := [2]map[int]bool{{}, {}}, 0
		for next := 1; next < 20000; next++ {
			which := random.IntN(2)
			g, model := s.Group(cluster.GroupID(which)), stored[which]
			g.Set(numberedKey(next), make([]byte, 200))
			model[next] = true
			if old := random.IntN(next); old%8 == 0 {
				g.Delete(numberedKey(old))
				delete(model, old)
			}
			if random.IntN(20) == 0 {
				check(t, g.WriteBehind(at(1, 2), founders))
			}
			for _, i := range []int{next - random.IntN(1<<random.IntN(15)), next + 1 + random.IntN(1000)} {
				if g.pebbleLacks(numberedKey(i)) {
					filtered++
				}
				if _, found, err := g.Get(numberedKey(i)); err != nil || found != model[i] {
					t.Fatalf("seed %d: after key %d, key %d is found %v, %v", seed, next, i, found, err)
				}
			}
		}
		if filtered == 0 {
			t.Errorf("seed %d: the filters were never of use", seed)
		}
		check(t, s.Close())
	}
}
