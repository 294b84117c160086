package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/storage/faultfs"
	"github.com/tarrow/holdfast/internal/storage/wal"
	"github.com/tarrow/holdfast/internal/transfer"
)

// openInMemory returns a store of the newest level, whose group 0 has no root yet.
func openInMemory(t testing.TB) *Store {
	s := openBlankInMemory(t)
	check(t, s.RaiseLevel(level.Newest))
	s.Group(0).checked.all = true
	return s
}

// openBlankInMemory returns the store of a node that has started empty, and so has yet to learn the level.
func openBlankInMemory(t testing.TB) *Store {
	o := newOptions(t)
	o.FS = vfs.NewMem()
	s, _ := open(t, o)
	return s
}

func never(uint64) bool { return false }

// changeRandomly writes changes of every kind, some larger than a chunk.
func changeRandomly(t testing.TB, g *Group, random *rand.Rand, to wal.Progress) {
	key := func() []byte { return fmt.Append(nil, random.IntN(300)) }
	for range random.IntN(60) {
		switch choice := random.IntN(200); {
		case choice == 0:
			g.DeleteRange(key(), nil)
		case choice < 3:
			ends := []string{string(key()), string(key())}
			g.DeleteRange([]byte(slices.Min(ends)), []byte(slices.Max(ends)))
		case choice < 4:
			g.Set(key(), make([]byte, chunkBytes))
		case choice < 40:
			g.Delete(key())
		default:
			g.Set(key(), bytes.Repeat(key(), random.IntN(4)))
		}
	}
	check(t, g.WriteBatch(to.Applied, to.Members))
}

// busyStream is the stream of a group that changes before each of three rounds.
func busyStream(t testing.TB, seed uint64) (stream []byte, data map[string]string, reached wal.Progress) {
	g, random := openInMemory(t).Group(1), rand.New(rand.NewPCG(seed, 0))
	fillRandomly(t, g, 200, 10)
	source := must(g.SnapshotStream())
	defer source.Close()
	var written bytes.Buffer
	reached = wal.Progress{Applied: filledAt, Members: cluster.Members{Index: filledAt.Index + 1, Voters: []cluster.NodeID{2, 3, 4}}}
	check(t, source.writeTo(&written, func(index uint64) bool {
		if index >= filledAt.Index+6 {
			return true
		}
		for range 2 {
			reached.Applied.Index++
			changeRandomly(t, g, random, reached)
		}
		return false
	}))
	return written.Bytes(), must(contents(g)), reached
}

// expectNoLeftovers checks that Pebble holds only roots and what they name, and
// that there is nothing in staging.
func expectNoLeftovers(t testing.TB, s *Store) {
	t.Helper()
	keys := must(s.db.NewIter(nil))
	defer keys.Close()
	for keys.First(); keys.Valid(); keys.Next() {
		if group, section, _ := placeOf(keys.Key()); section != sectionRoot && section != s.Group(group).section {
			t.Fatalf("key %q is left over", keys.Key())
		}
	}
	if left := stagingFiles(s); len(left) > 0 {
		t.Fatalf("files %v are left over", left)
	}
}

func TestASnapshotStreamArrivesAsOfItsLastChange(t *testing.T) {
	target := openInMemory(t)
	for seed := range scaled(20, 300) {
		stream, want, reached := busyStream(t, seed)
		before := must(contents(target.Group(1)))
		if _, err := target.receiveSnapshot(bytes.NewReader(stream[:len(stream)-1]), transfer.Offer{}); !errors.Is(err, errBadSnapshot) {
			t.Fatalf("a stream that was cut short gave %v", err)
		}
		staged := must(target.receiveSnapshot(bytes.NewReader(stream), transfer.Offer{}))
		if staged.Applied != reached.Applied || staged.Members.Index != reached.Members.Index {
			t.Fatalf("staged %+v, want %+v", staged, reached)
		}
		expectData(t, target.Group(1), before)
		if seed%2 == 0 {
			check(t, target.Group(1).Drop()) // the staged snapshot must not notice
		}
		check(t, target.Group(1).Install(staged))
		expectData(t, target.Group(1), want)
		expectNoLeftovers(t, target)
	}
}

// The power is cut at each file operation in turn, from staging to the end of Install.
func TestPowerLossDuringInstallLeavesOldOrNew(t *testing.T) {
	stream, newData, reached := busyStream(t, 1)
	states := map[uint64]map[string]string{cluster.FoundingIndex + 3: dataAt(cluster.FoundingIndex + 3), reached.Applied.Index: newData}
	seen := map[uint64]bool{}
	for cutAt := 1; ; cutAt++ {
		o, memory := newOptions(t), vfs.NewCrashableMem()
		o.FS = memory
		check(t, initEmpty(o, twoGroups))
		m := newMachine(&o, memory, -1, rand.New(rand.NewPCG(uint64(cutAt), 0)))
		s, _ := open(t, o)
		check(t, errors.Join(applyUpTo(s.Group(1), at(1, cluster.FoundingIndex+3)), s.flush()))
		m.mu.Lock()
		m.countdown = cutAt
		m.mu.Unlock()
		staged := must(s.receiveSnapshot(bytes.NewReader(stream), transfer.Offer{}))
		check(t, s.Group(1).Install(staged))
		installed := m.expect() // before the cut
		check(t, s.Close())
		if m.survivor == nil {
			break
		}
		check(t, os.WriteFile(m.sealPath(), m.seal, 0o600))
		o.FS = m.survivor
		s, found := open(t, o)
		index := found.Replicas[1].Applied.Index
		if states[index] == nil || installed && index != reached.Applied.Index || found.Doubt != "" {
			t.Fatalf("cut at operation %d: found %+v", cutAt, found)
		}
		expectData(t, s.Group(1), states[index])
		expectNoLeftovers(t, s)
		check(t, s.Close())
		seen[index] = true
	}
	if len(seen) != len(states) {
		t.Fatalf("the cuts left only the states at %v", slices.Collect(maps.Keys(seen)))
	}
}

func TestSpool(t *testing.T) {
	start := func(t *testing.T, o Options) (*Store, *SnapshotStream) {
		s, _ := open(t, o)
		fillRandomly(t, s.Group(1), 10, 10)
		source := must(s.Group(1).SnapshotStream())
		t.Cleanup(source.Close)
		check(t, applyUpTo(s.Group(1), at(3, 41)))
		if len(stagingFiles(s)) != 1 {
			t.Fatal("there is no spool")
		}
		return s, source
	}
	expectFailure := func(t *testing.T, source *SnapshotStream, reason string) {
		if err := source.writeTo(io.Discard, never); err == nil || !strings.Contains(err.Error(), reason) {
			t.Fatalf("got %v, want %q", err, reason)
		}
	}
	t.Run("gives way on a full disk", func(t *testing.T) {
		o, disk := newOptions(t), faultfs.New()
		o.FS = disk
		s, source := start(t, o)
		disk.SetFull(true)
		check(t, applyUpTo(s.Group(1), at(3, 42)))
		disk.SetFull(false)
		expectNoLeftovers(t, s)
		expectFailure(t, source, "could not keep the writes")
	})
	t.Run("is not sent if damaged", func(t *testing.T) {
		_, source := start(t, newOptions(t))
		content := must(os.ReadFile(source.spool.path))
		content[len(content)/2] ^= 1
		check(t, os.WriteFile(source.spool.path, content, 0o600))
		expectFailure(t, source, "damaged")
	})
	t.Run("ends when its data is replaced", func(t *testing.T) {
		s, source := start(t, newOptions(t))
		check(t, install(s.Group(1), at(4, 50)))
		check(t, applyUpTo(s.Group(1), at(4, 51)))
		expectFailure(t, source, "replaced")
	})
	t.Run("is removed by a restart", func(t *testing.T) {
		o := newOptions(t)
		s, _ := start(t, o)
		check(t, s.Close())
		s, _ = open(t, o)
		expectNoLeftovers(t, s)
	})
}
