package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"testing"
	"unsafe"

	"github.com/tarrow/holdfast/internal/digest"
	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/transfer"
)

var payeeKey, payee = []byte("payee"), []byte("2222")

func addAllChecksums(t *testing.T, g *Group) {
	for g.LacksChecksums() {
		must(g.AddChecksums())
	}
}

// payeeSources are the ways in which a value comes to be stored with a checksum.
var payeeSources = map[string]func(*testing.T) *Group{
	"written": func(t *testing.T) *Group {
		o := newOptions(t)
		check(t, Init(o, twoGroups))
		s, _ := open(t, o)
		s.Group(0).Set(payeeKey, payee)
		check(t, s.Group(0).WriteBatch(at(1, 2), founders))
		return s.Group(0)
	},
	"rewritten": func(t *testing.T) *Group {
		s, _ := open(t, initialized(t))
		withoutChecksums(s).Set(payeeKey, payee)
		check(t, s.Group(0).WriteBatch(at(1, 2), founders))
		addAllChecksums(t, s.Group(0))
		return s.Group(0)
	},
	"sent to an empty node": func(t *testing.T) *Group {
		sender, s := openBlankInMemory(t).Group(0), openBlankInMemory(t)
		kv.Found(sender, level.Third)
		sender.Set(payeeKey, payee)
		check(t, sender.WriteBatch(at(1, 2), founders))
		source := must(sender.SnapshotStream())
		defer source.Close()
		var stream bytes.Buffer
		check(t, source.writeTo(&stream, never))
		check(t, s.Group(0).Install(must(s.receiveSnapshot(&stream, transfer.Offer{}))))
		return s.Group(0)
	},
}

// readers are the ways in which a value leaves the store. Each returns what it has let out.
var readers = map[string]func(*testing.T, *Group) ([]byte, error){
	"get": func(_ *testing.T, g *Group) ([]byte, error) {
		value, _, err := g.Get(payeeKey)
		return value, err
	},
	"scan": func(_ *testing.T, g *Group) (out []byte, err error) {
		err = g.Scan(payeeKey, nil, collect(&out))
		return out, err
	},
	"page": func(_ *testing.T, g *Group) (out []byte, err error) {
		_, err = g.ScanSome(payeeKey, nil, 100, collect(&out))
		return out, err
	},
	"view": func(t *testing.T, g *Group) (out []byte, err error) {
		view := must(g.View())
		defer view.Close()
		err = view.Scan(t.Context(), digest.Range{Start: payeeKey}, collect(&out))
		return out, err
	},
	"snapshot": func(_ *testing.T, g *Group) ([]byte, error) {
		snapshot := must(g.Snapshot())
		defer snapshot.Close()
		_, err := snapshot.WriteTo(io.Discard)
		return nil, err
	},
}

func collect(values *[]byte) func(_, value []byte) bool {
	return func(_, value []byte) bool { *values = append(*values, value...); return true }
}

// Pebble checks a value as it reads it from the disk, and never again. The value that its Get
// returns is the one in its own memory, so the bit is flipped there.
func TestAFlippedBitInPebblesMemoryIsNeverAnswered(t *testing.T) {
	for source, store := range payeeSources {
		for reader, read := range readers {
			for place, flushed := range map[string]bool{"write buffer": false, "block cache": true} {
				t.Run(fmt.Sprint(source, "/", reader, "/", place), func(t *testing.T) {
					g := store(t)
					if flushed {
						check(t, g.store.flush())
					}
					forgetRows(g)
					stored, closer, err := g.store.db.Get(g.dataKey(payeeKey))
					check(t, err)
					stored[0] ^= 1
					check(t, closer.Close())
					if out, err := read(t, g); len(out) > 0 || err == nil || len(g.store.Failed()) == 0 || !g.Usable() {
						t.Errorf("wrote %q, and read %q, %v", payee, out, err)
					}
				})
			}
		}
	}
}

// Changes wait in the buffer for up to half a second, and may then be stored with no checksum.
func TestAFlippedBitInTheBufferIsNeitherAnsweredNorStored(t *testing.T) {
	for name, use := range map[string]func(*Group) error{
		"get":   func(g *Group) error { _, _, err := g.Get(payeeKey); return err },
		"scan":  func(g *Group) error { return g.Scan(nil, nil, collect(new([]byte))) },
		"write": func(g *Group) error { return g.WriteBatch(at(1, 2), founders) },
	} {
		g := openBlankInMemory(t).Group(0)
		g.Set(payeeKey, payee)
		flipRow(g, payeeKey)
		if use(g) == nil || len(g.store.Failed()) == 0 || !g.Usable() {
			t.Errorf("%s did not notice", name)
		}
		if _, found, _ := g.storedRoot(); found {
			t.Errorf("%s stored the batch", name)
		}
	}
}

// No checksum can be checked for a pair that is not found.
func TestAFlippedBitInAKeyDoesNotHideItsValue(t *testing.T) {
	g := payeeSources["written"](t)
	forgetRows(g)
	stored, closer, err := g.store.db.Get(g.dataKey(payeeKey))
	check(t, err)
	*(*byte)(unsafe.Add(unsafe.Pointer(&stored[0]), -1)) ^= 1 // in a write buffer, the key comes just before
	check(t, closer.Close())
	var symptom error
	if _, found, err := g.Get(payeeKey); err == nil && !found {
		symptom = errors.New("a key that was written is not found")
	}
	knownbug.Expect(t, "S8", symptom)
}

// The data changes while it is being rewritten, and is read in every way at every stage.
func TestAddingChecksumsChangesNoValue(t *testing.T) {
	o := unlimitedScrub(initialized(t))
	s, _ := open(t, o)
	model, random, index := map[string]string{}, rand.New(rand.NewPCG(3, 4)), uint64(1)
	change := func(count int) {
		for range count {
			key, value := fmt.Sprint(random.IntN(20_000)), string(make([]byte, random.IntN(2)*random.IntN(400)))
			if delete(model, key); random.IntN(3) == 0 {
				s.Group(0).Delete([]byte(key))
			} else {
				s.Group(0).Set([]byte(key), []byte(value))
				model[key] = value
			}
		}
		index++
		check(t, errors.Join(extend(s, 0, index, index), s.Group(0).WriteBatch(at(1, index), founders)))
	}
	withoutChecksums(s)
	change(30_000)
	receiver, steps := openBlankInMemory(t), 0
	for ; s.Group(0).LacksChecksums(); steps++ {
		g := s.Group(0)
		source, view, before := must(g.SnapshotStream()), must(g.View()), maps.Clone(model)
		must(g.AddChecksums())
		change(300)
		var stream bytes.Buffer
		check(t, source.writeTo(&stream, never))
		check(t, receiver.Group(0).Install(must(receiver.receiveSnapshot(&stream, transfer.Offer{}))))
		if !maps.Equal(viewContents(t, view), before) || !maps.Equal(must(contents(receiver.Group(0))), model) {
			t.Fatalf("at step %d, a view or a snapshot differs", steps)
		}
		source.Close()
		view.Close()
		check(t, errors.Join(s.flush(), s.Close()))
		s, _ = open(t, o)
		if !maps.Equal(must(contents(s.Group(0))), model) {
			t.Fatalf("after step %d and a restart, the data differs", steps)
		}
		if steps == 2 {
			check(t, receiver.RaiseLevel(level.Third))
		}
	}
	if steps < 5 {
		t.Errorf("it took only %d steps", steps)
	}
}

func TestNoChecksumIsStoredBelowTheThirdLevel(t *testing.T) {
	s, _ := withHash(t)
	check(t, s.RaiseLevel(level.Second))
	g := s.Group(0)
	must(g.AddChecksums())
	stream := must(newSnapshotReader(bytes.NewReader(streamOf(1, at(1, 9), map[string]string{"k": "v"}))))
	check(t, s.Group(1).Install(must(s.stage(stream, &allocation{space: &s.disk.space}))))
	if g.checked != (coverage{}) || s.Group(1).checked != (coverage{}) {
		t.Error("a program of the second level could not read the directory")
	}
}

// leaveHalfAReserve fills the disk until it is that far from being nearly full, and returns the file that does so.
func leaveHalfAReserve(t *testing.T, s *Store) string {
	space, ballast := &s.disk.space, s.Path("ballast")
	space.measure()
	check(t, s.disk.ReplaceFile(ballast, make([]byte, space.above(stopSnapshots)-space.reserve/2)))
	space.measure()
	return ballast
}

// The rewrite takes space until compactions give it back. Nothing depends on it, so it must leave
// room for those, and for the snapshots, archives and writes that a nearly full disk refuses.
func TestAddingChecksumsStopsWellBeforeTheDiskIsNearlyFull(t *testing.T) {
	s, o := onSmallDisk(t)
	g := withoutChecksums(s)
	g.Set(payeeKey, payee)
	check(t, g.WriteBatch(at(1, 2), founders))
	ballast := leaveHalfAReserve(t, s)
	if must(g.AddChecksums()); !g.LacksChecksums() {
		t.Error("it went on with only half of the reserve to spare")
	}
	check(t, o.FS.Remove(ballast))
	eventually(t, "it goes on once there is room", func() bool { must(g.AddChecksums()); return !g.LacksChecksums() })
}

// No other write sets off a compaction here, so a rewrite that its own old copies had stopped would never go on.
func TestAddingChecksumsGivesItsSpaceBackWhenItStops(t *testing.T) {
	s, _ := onSmallDisk(t)
	g := withoutChecksums(s)
	fillBlobs(t, g, 2, func(count int) bool { return count*blobBytes > batchBytes*3/2 })
	check(t, s.db.Compact(t.Context(), keysOf(0).Start, keysOf(0).End, false))
	before := must(g.usage()).bytes
	must(g.AddChecksums())
	check(t, s.flush())
	leaveHalfAReserve(t, s)
	must(g.AddChecksums())
	eventually(t, "the old copies are gone", func() bool { return must(g.usage()).bytes < before+batchBytes/2 })
}
