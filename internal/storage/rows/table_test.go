package rows

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// store stands for the disk, and for the model.
type store map[string]string

func (s store) Set(key, checked []byte) {
	s[string(key)] = string(checked[:len(checked)-ChecksumBytes])
}
func (s store) Delete(key []byte) { delete(s, string(key)) }

func (s store) DeleteRange(start, end []byte) {
	maps.DeleteFunc(s, func(key, _ string) bool { return key >= string(start) && (end == nil || key < string(end)) })
}

func (s store) take(t *testing.T, b *Batch) {
	t.Helper()
	if err := b.Write(s); err != nil {
		t.Fatal(err)
	}
	b.Finish()()
}

// schedule takes the steps of a table's owner, its writer, its readers and eviction, in a random order.
type schedule struct {
	*testing.T
	*rand.Rand
	table               *Table
	model, disk, atSeal store
	sealed              *Batch
	onDisk              bool
	late                []func() // admissions of reads that have been made, and tidying after batches
	rangeDeletes        int      // in a thousand changes
}

func (s *schedule) key() []byte { return fmt.Appendf(nil, "%c%02d", "ikm"[s.IntN(3)], s.IntN(30)) }

func (s *schedule) step() {
	switch key, choice := s.key(), s.IntN(100); {
	case choice < 30:
		s.change(key)
	case choice < 42:
		s.write()
	case choice < 52:
		since := s.table.Ticket()
		value, found := s.disk[string(key)]
		s.late = append(s.late, func() { s.table.Admit(since, key, []byte(value), found) })
	case choice < 62 && len(s.late) > 0:
		i := s.IntN(len(s.late))
		s.late[i]()
		s.late = append(s.late[:i], s.late[i+1:]...)
	case choice < 68:
		s.table.pool.Evict()
	case choice < 69:
		seen := maps.Clone(s.disk)
		for _, space := range []byte("mik") {
			if err := s.table.WriteUnwritten(KeysOf(space), seen); err != nil {
				s.Fatal(err)
			}
		}
		if !maps.Equal(seen, s.model) {
			s.Fatal("the disk and the unwritten changes do not add up to the model")
		}
	default:
		s.read(key)
	}
}

func (s *schedule) change(key []byte) {
	switch choice := s.IntN(1000); {
	case choice < s.rangeDeletes:
		end := [][]byte{s.key(), nil, {key[0], key[1] + 1}}[min(s.IntN(30), 2)]
		s.table.DeleteRange(key, end)
		s.model.DeleteRange(key, end)
	case choice < 400:
		s.table.Put(key, nil, false)
		s.model.Delete(key)
	default:
		s.model[string(key)] = strings.Repeat(fmt.Sprint(choice), s.IntN([]int{9000, 200, 8}[min(s.IntN(30), 2)]))
		s.table.Put(key, []byte(s.model[string(key)]), true)
	}
}

func (s *schedule) write() {
	switch {
	case s.sealed == nil:
		s.sealed, s.atSeal = s.table.Seal(), maps.Clone(s.model)
	case !s.onDisk:
		if err := s.sealed.Write(s.disk); err != nil || !maps.Equal(s.disk, s.atSeal) {
			s.Fatalf("the disk is not as the model was when the batch was sealed: %v", err)
		}
		s.onDisk = true
	default:
		s.late = append(s.late, s.sealed.Finish())
		s.sealed, s.onDisk = nil, false
	}
}

func (s *schedule) read(key []byte) {
	value, found, known, err := s.table.Get(key)
	got := string(value)
	if !known {
		got, found = s.disk[string(key)]
	}
	if want, there := s.model[string(key)]; err != nil || found != there || got != want {
		s.Fatalf("%s is %.9q, %v (known: %v, %v); want %.9q, %v", key, got, found, known, err, want, there)
	}
}

func (s *schedule) run(steps int) {
	for range steps {
		s.step()
	}
}

func (s *schedule) load(offer func(key, value []byte) bool) bool {
	disk := maps.Clone(s.disk)
	for _, key := range slices.Sorted(maps.Keys(disk)) {
		if s.run(s.IntN(9)); key[0] != 'i' && !offer([]byte(key), []byte(disk[key])) {
			return false
		}
	}
	return true
}

func TestATableAgreesWithAModelInAnyOrderOfSteps(t *testing.T) {
	for seed := range uint64(72) {
		pool := NewPool([]int64{8 << 10, 64 << 10, 1 << 30}[seed%3], 'i')
		if seed%4 == 0 {
			pool.hashMask = 15<<placeBits | 1
		}
		s := &schedule{T: t, Rand: rand.New(rand.NewPCG(seed, 1)), disk: store{}, rangeDeletes: []int{0, 10, 300}[seed/3%3]}
		for range 2 {
			s.table = pool.NewTable(func() { t.Error("a row counts as damaged") })
			s.model, s.late = maps.Clone(s.disk), nil
			s.run(s.IntN(2) * s.IntN(5000))
			s.table.Load(s.load)
			for s.run(4000); s.sealed != nil; {
				s.write()
			}
			if s.table.Close(); pool.Used() != 0 || pool.Dirty() != 0 {
				t.Fatalf("a closed table leaves %d bytes used, and %d dirty", pool.Used(), pool.Dirty())
			}
		}
	}
}

func TestRangeDeletesThatAreForgottenNeitherHideNorReviveAKey(t *testing.T) {
	table, disk := NewPool(1<<20).NewTable(nil), store{}
	table.Load(func(func(_, _ []byte) bool) bool { return true })
	table.Put([]byte("kept"), []byte("1"), true)
	table.Put([]byte("gone"), []byte("1"), true)
	table.DeleteRange([]byte("g"), []byte("ka"))
	for range keptRanges + 1 {
		table.DeleteRange([]byte("x"), []byte("y"))
	}
	disk.take(t, table.Seal())
	for key, want := range map[string]bool{"kept": true, "gone": false} {
		if _, found, known, _ := table.Get([]byte(key)); known && found != want {
			t.Errorf("%s is found: %v", key, found)
		}
	}
}

func TestAKeyThatIsEvictedDuringALoadDoesNotCountAsAbsent(t *testing.T) {
	pool, key := NewPool(1), []byte("key")
	table := pool.NewTable(nil)
	table.Load(func(offer func(key, value []byte) bool) bool {
		defer pool.Evict()
		return offer(key, nil)
	})
	if _, found, known, _ := table.Get(key); known {
		t.Errorf("the key is known, and found is %v", found)
	}
}

func TestMemoryIsBoundedAndGoesToBusyKeys(t *testing.T) {
	pool, value := NewPool(1<<20), make([]byte, 200)
	busy, streaming := pool.NewTable(nil), pool.NewTable(nil)
	for i := range 100_000 {
		key := fmt.Append(nil, i%500)
		if _, _, known, _ := busy.Get(key); !known && i >= 500 {
			t.Fatalf("a busy key was evicted, after %d others", i)
		}
		busy.Admit(busy.Ticket(), key, value, true)
		streaming.Admit(streaming.Ticket(), fmt.Append(nil, i), value, true)
		if pool.Evict(); pool.Used() > pool.Limit() {
			t.Fatalf("%d bytes are used", pool.Used())
		}
	}
}

func TestAMassDeletionPushesOutNoOtherRows(t *testing.T) {
	const limit, others, deleted = 4 << 20, 1000, 8000
	pool, value := NewPool(limit), make([]byte, 1000)
	table := pool.NewTable(nil)
	for i := range others + deleted {
		key := fmt.Append(nil, "k", i)
		if table.Admit(table.Ticket(), key, value, true); i >= others {
			table.Put(key, nil, false)
		}
		pool.Evict()
	}
	for i := range others {
		if _, _, known, _ := table.Get(fmt.Append(nil, "k", i)); !known || pool.Used() > limit {
			t.Fatalf("row %d is known: %v; the pool holds %d bytes", i, known, pool.Used())
		}
	}
}

func TestMemoryIsGivenBackLongBeforeTheLimit(t *testing.T) {
	pool, disk := NewPool(1<<30, 'i'), store{}
	table := pool.NewTable(nil)
	for i := range 50_000 {
		table.Put(fmt.Append(nil, "i", i), nil, true)
		table.Put(fmt.Append(nil, "k", i), make([]byte, 100), true)
		table.Put(fmt.Append(nil, "k", i-10), nil, false)
		table.Put([]byte("growing"), make([]byte, i%1000*30), true)
		if i%100 == 99 {
			disk.take(t, table.Seal())
		}
	}
	if pool.Used() > 256<<10 {
		t.Errorf("eleven keys take %d bytes", pool.Used())
	}
}

// Each bit of a row's key, value and checksum is flipped in turn, and its word on whether the key exists.
func TestAFlippedBitIsNeitherAnsweredNorWritten(t *testing.T) {
	key, value := []byte("payee"), []byte("2222")
	for bit := -1; bit < 8*(len(key)+len(value)+ChecksumBytes); bit++ {
		damaged := func(written bool) *Table {
			table := NewPool(1 << 20).NewTable(func() {})
			table.Load(func(func(_, _ []byte) bool) bool { return true })
			if table.Put(key, value, true); written {
				store{}.take(t, table.Seal())
			}
			if r, _ := table.find(table.hash(key), key); bit < 0 {
				r[foundAt] = 0
			} else {
				r[headerBytes+bit/8] ^= 1 << (bit % 8)
			}
			return table
		}
		if got, _, known, err := damaged(true).Get(key); known || err != nil {
			t.Fatalf("bit %d of a clean row: got %q, %v, %v", bit, got, known, err)
		}
		if got, _, _, err := damaged(false).Get(key); !errors.Is(err, ErrChanged) || bytes.Equal(got, value) {
			t.Fatalf("bit %d of a dirty row: got %q, %v", bit, got, err)
		}
		if disk := (store{}); !errors.Is(damaged(false).Seal().Write(disk), ErrChanged) || len(disk) > 0 {
			t.Fatalf("bit %d of a dirty row: wrote %q", bit, disk)
		}
	}
}
