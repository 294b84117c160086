package wal

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/storage/osfs"
)

type plainDisk struct{ vfs.FS }

func (plainDisk) SyncDir(string) error      { return nil }
func (plainDisk) BreakOn(cause error) error { return cause }

type noSeal struct{}

func (noSeal) Set(Mark) error { return nil }

func appendFrame(b []byte, segment uint64, f frame) []byte {
	return slices.Concat(b, frameHeader(segment, f.Mark, func(visit func([]byte)) { visit(f.payload) }), f.payload)
}

func TestEveryDamagedByteIsTornTailOrDamage(t *testing.T) {
	var segment []byte
	var ends []int
	for sequence := range uint64(4) {
		segment = appendFrame(segment, 7, frame{Mark{Epoch: 0xfeedfacecafe, Sequence: sequence}, []byte("payload")})
		ends = append(ends, len(segment))
	}
	for i := range segment {
		spoilt := slices.Clone(segment)
		spoilt[i] ^= 0x10
		whole, _ := slices.BinarySearch(ends, i+1)
		if frames, damaged := parseSegment(spoilt, 7, 0xfeedfacecafe); len(frames) != whole || damaged != (whole < 3) {
			t.Errorf("byte %d: %d frames, damaged %v; want %d", i, len(frames), damaged, whole)
		}
	}
	if frames, damaged := parseSegment(segment, 9, 0xfeedfacecafe); len(frames) > 0 || damaged {
		t.Errorf("a recycled segment has %d frames, damaged %v", len(frames), damaged)
	}
}

// The input is read both as a segment and, to get past the checksum, as a payload.
func FuzzReplay(f *testing.F) {
	founded := New(plainDisk{vfs.Default}, f.TempDir())
	founded.SegmentBytes = 1 << 20
	founded.Found(0, Progress{Applied: at(1, 1)})
	check(f, errors.Join(founded.Start(1, Mark{Epoch: 1}, noSeal{}, nil), founded.Close(os.ErrClosed)))
	f.Add(must(os.ReadFile(founded.Path(1)))[:128])
	f.Add(slices.Concat(entriesAfter(at(1, 1), 1), entriesAfter(at(1, 2), 2)))
	f.Fuzz(func(t *testing.T, input []byte) {
		replayed := newReplay(map[cluster.GroupID]Progress{0: {Applied: at(1, 1)}})
		replayed.segment(1, input)
		replayed.segment(2, appendFrame(nil, 2, frame{Mark{Epoch: 1}, input}))
		for _, saved := range replayed.Replicas(replayed.Loss() != "") {
			for i, entry := range saved.Entries {
				if entry.GetIndex() != saved.Prev.Index+1+uint64(i) || saved.Prev.Index > saved.Applied.Index {
					t.Fatalf("there is a gap in %+v", saved)
				}
			}
		}
	})
}

// The marker may cross the end of a block, or of the largest buffer.
func TestAFrameOfAnyLengthIsFollowedByTheMarker(t *testing.T) {
	marker := endMarker(7)
	for _, edge := range []int{osfs.BlockBytes, growthBytes, keptBufferBytes} {
		for end := edge - len(marker) - 1; end <= edge+1; end++ {
			path := filepath.Join(t.TempDir(), "segment")
			written := must(openSegment(plainDisk{vfs.Default}, path, 7))
			for i, length := range []int{end - frameHeaderBytes, 1} {
				check(t, written.write(Mark{1, uint64(i)}, func(visit func([]byte)) { visit(bytes.Repeat([]byte("x"), length)) }))
				content := must(os.ReadFile(path))
				if frames, damaged := parseSegment(content, 7, 0); damaged || len(frames) != i+1 || !bytes.HasPrefix(content[written.used:], marker[:]) {
					t.Fatalf("after write %d, which ends at %d: %d frames, and damaged is %v", i, written.used, len(frames), damaged)
				}
			}
			check(t, written.file.Close())
		}
	}
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func at(term, index uint64) replica.Position { return replica.Position{Term: term, Index: index} }

// entriesAfter encodes a record of three entries of a term.
func entriesAfter(prev replica.Position, term uint64) []byte {
	tail := Tail{Prev: prev}
	for i := range uint64(3) {
		tail.Entries = append(tail.Entries, &raftpb.Entry{Term: &term, Index: new(prev.Index + 1 + i), Data: []byte("data")})
	}
	return tail.Encode()
}
