package storage

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/tarrow/holdfast/internal/storage/datadir"
)

// storePayee writes the payee at entry 2, in a directory whose values have checksums.
func storePayee(t *testing.T) (*Store, Options) {
	o := newOptions(t)
	check(t, Init(o, twoGroups))
	s, _ := open(t, o)
	s.Group(0).Set(payeeKey, payee)
	check(t, errors.Join(extend(s, 0, 2, 2), s.Group(0).WriteBatch(at(1, 2), founders)))
	return s, o
}

// flipStored changes a value in Pebble's own memory, which is what its Get returns.
func flipStored(t *testing.T, g *Group, key []byte, bits byte) {
	forgetRows(g)
	stored, closer, err := g.store.db.Get(g.dataKey(key))
	check(t, err)
	stored[0] ^= bits
	check(t, closer.Close())
}

// readPayeeAndRestart does what a node and its supervisor do. The read must fail.
func readPayeeAndRestart(t *testing.T, s *Store, o Options) (*Store, Found) {
	t.Helper()
	if value, _, err := s.Group(0).Get(payeeKey); err == nil {
		t.Fatalf("read %q", value)
	}
	_ = s.Group(0).SetAside() // it fails if the store has
	check(t, s.Close())
	return open(t, o)
}

// The replica may be its group's only one, or the last that has data.
func TestAFlippedBitInTheBlockCacheCostsNoData(t *testing.T) {
	s, o := storePayee(t)
	check(t, s.flush())
	want := must(contents(s.Group(0)))
	for _, bits := range []byte{1, 2} { // a second fault is not the first one found again
		flipStored(t, s.Group(0), payeeKey, bits)
		s, _ = readPayeeAndRestart(t, s, o)
		if got, err := contents(s.Group(0)); err != nil || !maps.Equal(got, want) {
			t.Fatalf("after a restart the data is %q, %v", got, err)
		}
	}
}

func TestAFlippedBitInAWriteBufferCostsNoData(t *testing.T) {
	s, o := storePayee(t)
	flipStored(t, s.Group(0), payeeKey, 1)
	s, found := readPayeeAndRestart(t, s, o)
	if _, err := contents(s.Group(0)); err != nil || lastIndex(found.Replicas[0]) != 2 {
		t.Fatalf("after a restart the log ends at %d, and a scan gives %v", lastIndex(found.Replicas[0]), err)
	}
}

// Below the third level, a batch holds values with no checksum that a spool could check.
func TestAFlippedBitInTheBufferIsNotSentToAPeer(t *testing.T) {
	g := openBlankInMemory(t).Group(0)
	check(t, g.WriteBatch(at(1, 2), founders))
	source := must(g.SnapshotStream())
	defer source.Close()
	g.Set(payeeKey, payee)
	flipRow(g, payeeKey)
	if spool := g.spools[0]; g.WriteBatch(at(1, 3), founders) == nil || spool.writer.written > 0 {
		t.Error("the batch was kept for the peer")
	}
}

// No restart mends this one, so it must not end every process that meets it.
func TestAFlippedBitThatReachedTheDiskEndsOnlyOneProcess(t *testing.T) {
	s, o := storePayee(t)
	flipStored(t, s.Group(0), payeeKey, 1)
	check(t, s.flush())
	s, _ = readPayeeAndRestart(t, s, o)
	if _, _, err := s.Group(0).Get(payeeKey); !errors.Is(err, ErrDamaged) || s.Group(0).Usable() || len(s.Failed()) > 0 {
		t.Fatalf("the second process got %v, and did not just give up the group's data", err)
	}
}

// One fault may change many values, and the next process need not read the same one first.
func TestManyFlippedBitsThatReachedTheDiskEndOnlyOneProcess(t *testing.T) {
	s, o := storePayee(t)
	other := []byte("other")
	s.Group(0).Set(other, payee)
	check(t, errors.Join(extend(s, 0, 3, 3), s.Group(0).WriteBatch(at(1, 3), founders)))
	flipStored(t, s.Group(0), payeeKey, 1)
	flipStored(t, s.Group(0), other, 1)
	check(t, s.flush())
	s, found := readPayeeAndRestart(t, s, o)
	if _, _, err := s.Group(0).Get(other); !errors.Is(err, ErrDamaged) || len(s.Failed()) > 0 {
		t.Fatalf("the second process got %v, and did not just give up the group's data", err)
	}
	if lastIndex(found.Replicas[0]) != 3 || !s.Group(1).Usable() {
		t.Error("more was lost than the group's data")
	}
}

// A full disk may have room for the file of a finding, but not for its key.
func TestAFindingWithoutItsKeyIsKnownWhenItIsMadeAgain(t *testing.T) {
	s, o := storePayee(t)
	flipStored(t, s.Group(0), payeeKey, 1)
	check(t, s.flush())
	_, _, _ = s.Group(0).Get(payeeKey)
	check(t, s.Close())
	check(t, os.Truncate(must(filepath.Glob(s.Path(datadir.MismatchPrefix + "*")))[0], 0))
	s, _ = open(t, o)
	if _, _, err := s.Group(0).Get(payeeKey); !errors.Is(err, ErrDamaged) || len(s.Failed()) > 0 {
		t.Fatalf("the second process got %v, and did not just give up the group's data", err)
	}
}
