package storage

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tarrow/holdfast/internal/kv"
)

// forgetRows sends a group's next reads to Pebble. It must have no unwritten changes.
func forgetRows(g *Group) { g.abandon() }

// flipRow changes a value in the group's rows, which is where Peek returns it from.
func flipRow(g *Group, key []byte) {
	value, _, _ := g.Peek(key)
	value[0] ^= 1
}

func TestAFlippedBitInACleanRowIsNeverAnswered(t *testing.T) {
	s, _ := storePayee(t)
	for range 2 { // a row that was written, and then one that was read
		flipRow(s.Group(0), payeeKey)
		if value, found, err := s.Group(0).Get(payeeKey); err != nil || !found || !bytes.Equal(value, payee) {
			t.Fatalf("got %q, %v, %v", value, found, err)
		}
	}
}

func TestAnAbsentKeyCostsNoReadOfTheDisk(t *testing.T) {
	const keys = 2000
	var reads atomic.Int64
	o := newOptions(t)
	o.FS = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".sst") {
			reads.Add(1)
		}
		return nil
	}))
	s, _ := open(t, o)
	g := s.Group(0)
	for i := range keys {
		g.Set(fmt.Append(nil, "k", i), make([]byte, 4000))
	}
	check(t, g.WriteBatch(at(1, 2), founders))
	check(t, s.db.Compact(t.Context(), keysOf(0).Start, keysOf(0).End, false))
	reads.Store(0)
	for i := range keys {
		if _, found, err := g.Get(fmt.Append(nil, "k", i, "-")); found || err != nil {
			t.Fatal(found, err)
		}
	}
	if reads.Load() > keys/20 {
		t.Errorf("%d absent keys took %d reads", keys, reads.Load())
	}
}

func TestASmallGroupIsWhollyInMemoryButForItsRequestIDs(t *testing.T) {
	s, _ := storePayee(t)
	g, id := s.Group(0), []byte("i-request")
	forgetRows(g)
	g.Set(id, []byte("reply"))
	check(t, g.WriteBehind(at(1, 2), founders))
	g.awaitWrite()
	eventually(t, "a new key is known to be absent", func() bool {
		_, found, known := g.Peek([]byte("new"))
		return known && !found
	})
	if value, _, known := g.Peek(payeeKey); !known || !bytes.Equal(value, payee) {
		t.Errorf("an old key is %q in memory", value)
	}
	eventually(t, "the request ID is evicted", func() bool {
		_, _, known := g.Peek(id)
		return !known
	})
	if value, _, err := g.Get(id); string(value) != "reply" {
		t.Errorf("the request ID is %q, %v", value, err)
	}
}

func TestNothingWaitsForABatchThatIsWrittenBehind(t *testing.T) {
	s, _ := open(t, initialized(t))
	g := s.Group(0)
	for range maxWriters {
		s.writers <- struct{}{}
	}
	g.Set([]byte("sealed"), []byte("1"))
	g.Set([]byte("both"), []byte("1"))
	g.NoteApplied(100)
	check(t, g.WriteBehind(at(1, 2), founders))
	g.Set([]byte("both"), []byte("2"))
	expectData(t, g, map[string]string{"sealed": "1", "both": "2"})
	if s.disk.space.unwritten.Load() != 100 || s.log.ReachedBy(0).Applied.Index == 2 {
		t.Error("the batch counts as written")
	}
	<-s.writers
	snapshot := must(g.Snapshot())
	defer snapshot.Close()
	if value, _, _ := snapshot.get([]byte("both")); snapshot.Applied != at(1, 2) || string(value) != "1" || s.disk.space.unwritten.Load() != 0 {
		t.Errorf("the snapshot is at %v, and holds %q", snapshot.Applied, value)
	}
}

func TestRowsGiveWayWhileTheMachineIsShortOfMemory(t *testing.T) {
	var short atomic.Bool
	o := initialized(t)
	o.Rows = RowMemory{Bytes: 64 << 20, LeastBytes: 1 << 20, IsShort: short.Load}
	s, _ := open(t, o)
	for i := range 4000 {
		s.Group(0).Set(fmt.Append(nil, "k", i), make([]byte, 1000))
	}
	check(t, s.Group(0).WriteBatch(at(1, 2), founders))
	before := s.Stats().RowBytes
	short.Store(true)
	eventually(t, "rows are evicted", func() bool { return s.Stats().RowBytes <= before*7/8 })
	lowered := s.rows.Limit()
	short.Store(false)
	eventually(t, "the bound rises again", func() bool { return s.rows.Limit() > lowered })
}

// The keys are so small that neither the log nor a write buffer would call for a flush.
func TestARestartHasFewKeysToReadAgain(t *testing.T) {
	const keys = 3 * maxRereads
	o := initialized(t)
	s, _ := open(t, o)
	s.scrub.passing.Lock() // or the scrub would flush
	defer s.scrub.passing.Unlock()
	g := s.Group(0)
	for _, value := range []string{"old", "new"} {
		check(t, g.WriteBatch(at(1, 1), founders))
		check(t, s.flush())
		s.rows.NextRound()
		for i := range keys {
			if g.Set(field(i), []byte(value)); g.BatchDue() {
				check(t, g.WriteBatch(at(1, 1), founders))
			}
		}
	}
	eventually(t, "Pebble has flushed by itself", func() bool { return s.flushedSequence.Load() >= 2*keys-maxRereads })
	check(t, s.Close())
	s, _ = open(t, o)
	if value, _, err := s.Group(0).Get(field(keys - 2*maxRereads)); string(value) != "new" {
		t.Errorf("after a restart, an early key is %q, %v", value, err)
	}
}

func randomKey(random *rand.Rand) []byte {
	return fmt.Appendf(nil, "%c%03d", "eikm"[random.IntN(4)], random.IntN(1<<random.IntN(10)))
}

// changeAtRandom makes the changes of one entry, which depend only on the seed and its index.
func changeAtRandom(store kv.Store, seed, index uint64) {
	random := rand.New(rand.NewPCG(seed, index))
	for range random.IntN(30) {
		switch key, choice := randomKey(random), random.IntN(100); {
		case choice < 1:
			store.DeleteRange(key, append(slices.Clone(key[:3]), 'z'))
		case choice < 20:
			store.Delete(key)
		default:
			store.Set(key, bytes.Repeat(fmt.Append(nil, index, ","), random.IntN(1<<random.IntN(9))))
		}
	}
}

// fetchAtRandom goes on until the function that it returns is called.
func fetchAtRandom(fetcher *Fetcher, seed uint64) (stop func()) {
	var stopped atomic.Bool
	var fetching sync.WaitGroup
	fetching.Go(func() {
		for random := rand.New(rand.NewPCG(seed, 0)); !stopped.Load(); {
			_, _, _ = fetcher.Get(randomKey(random), nil)
			runtime.Gosched()
		}
	})
	return func() { stopped.Store(true); fetching.Wait() }
}

// Batches are written behind, rows are evicted and fetched, and the power fails, all at any moment.
func TestRowsAgreeWithAModelThroughCrashesAndPowerCuts(t *testing.T) {
	for seed := range scaled(3, 40) {
		o, memory, random := newOptions(t), vfs.NewCrashableMem(), rand.New(rand.NewPCG(seed, 1))
		o.FS, o.Rows.Bytes = memory, []int64{32 << 10, 256 << 10, 64 << 20}[seed%3]
		o.overlayRows = int(seed%2) * 16
		check(t, initEmpty(o, twoGroups))
		model, last := kv.NewMemoryStore(), uint64(1)
		history := map[uint64]kv.Store{last: model.Clone()}
		for range 5 {
			s, found := open(t, o)
			g, saved := s.Group(0), found.Replicas[0]
			if saved.Prev.Index > saved.Applied.Index || lastIndex(saved) != last {
				t.Fatalf("seed %d: the data is at %v, and the log runs from %v to %d of %d", seed, saved.Applied, saved.Prev, lastIndex(saved), last)
			}
			expectSame(t, g, history[saved.Applied.Index], nil, nil)
			for index := saved.Applied.Index + 1; index <= last; index++ {
				changeAtRandom(g, seed, index)
			}
			stop := fetchAtRandom(g.Fetcher(), seed)
			t.Cleanup(stop)
			for range 50 + random.IntN(400) {
				last++
				check(t, extend(s, 0, last, last))
				changeAtRandom(g, seed, last)
				changeAtRandom(model, seed, last)
				history[last] = model.Clone()
				if choice := random.IntN(100); choice < 20 {
					check(t, g.WriteBehind(at(1, last), founders))
				} else if choice < 22 {
					check(t, s.flush())
				}
				readAtRandom(t, g, model, random)
			}
			memory = memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100 * random.IntN(2), RNG: random})
			o.FS = memory
			stop()
			check(t, s.Close())
		}
	}
}

func readAtRandom(t *testing.T, g *Group, model kv.Store, random *rand.Rand) {
	t.Helper()
	for range 20 {
		key := randomKey(random)
		got, found, err := g.Get(key)
		if want, there, _ := model.Get(key); err != nil || found != there || !bytes.Equal(got, want) {
			t.Fatalf("%s is %.20q, %v, %v; want %.20q, %v", key, got, found, err, want, there)
		}
	}
	if start, end := randomKey(random), randomKey(random); random.IntN(5) == 0 && bytes.Compare(start, end) < 0 {
		expectSame(t, g, model, start, end)
	}
}

func expectSame(t *testing.T, g *Group, model kv.Store, start, end []byte) {
	t.Helper()
	var paged []string
	for from, more := start, true; more; more = from != nil {
		from = must(g.ScanSome(from, end, 50, func(key, value []byte) bool {
			paged = append(paged, string(key)+"="+string(value))
			return true
		}))
	}
	if got, want := listed(g, start, end, 1<<30), listed(model, start, end, 1<<30); !slices.Equal(got, want) || !slices.Equal(paged, want) {
		t.Fatalf("from %q to %q a scan finds %d keys and its pages %d, for %d; or other values", start, end, len(got), len(paged), len(want))
	}
	if got, want := listed(g, start, end, 3), listed(model, start, end, 3); !slices.Equal(got, want) {
		t.Fatalf("a scan that stops finds %d keys for %d", len(got), len(want))
	}
}

func TestAFirstScanCopiesFewOfManyChanges(t *testing.T) {
	g := openInMemory(t).Group(0)
	for _, i := range rand.New(rand.NewPCG(1, 1)).Perm(20 * defaultOverlayRows) {
		g.Set(fmt.Appendf(nil, "k%06d", i), nil)
	}
	got := listed(g, []byte("k000007"), nil, 2)
	if copied := g.overlay.changes.batch.Count(); copied > 2*defaultOverlayRows || fmt.Sprint(got) != "[k000007= k000008=]" {
		t.Errorf("the scan copied %d rows, and found %q", copied, got)
	}
}
