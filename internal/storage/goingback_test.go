package storage

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/tarrow/holdfast/internal/digest"
	"github.com/tarrow/holdfast/internal/dispute"
	"github.com/tarrow/holdfast/internal/level"
)

var levelAndHash = []byte("\x01abcdefgh")

// withHash returns a store at the first level, whose group 0 has data and a running hash as of entry 5.
func withHash(t *testing.T) (*Store, Options) {
	o := initialized(t)
	s, _ := open(t, o)
	id := s.identity
	id.Format = formatAt(level.First)
	check(t, s.recordIdentity(id))
	check(t, extend(s, 0, 2, 6))
	s.Group(0).Set(hashKey, levelAndHash)
	check(t, applyUpTo(s.Group(0), at(1, 5)))
	return s, o
}

func remember(t *testing.T, s *Store, record dispute.Record) {
	check(t, s.Group(0).Remember(record.Append(nil)))
}

func expectDisputedCopies(t *testing.T, s *Store, indexes ...uint64) {
	t.Helper()
	dirs := must(filepath.Glob(s.path("*" + disputedPrefix + "*")))
	if len(dirs) != len(indexes) {
		t.Fatalf("the copies are %q; want them as of entries %v", dirs, indexes)
	}
	for i, dir := range dirs {
		kept := must(OpenGivenUp(dir))
		if check(t, kept.Close()); kept.Applied.Index != indexes[i] {
			t.Fatalf("%s is as of entry %d; want %d", dir, kept.Applied.Index, indexes[i])
		}
	}
}

func TestEachDisputeLeavesOneCopyAside(t *testing.T) {
	s, _ := withHash(t)
	remember(t, s, records["open"])
	check(t, applyUpTo(s.Group(0), at(1, 6)))
	remember(t, s, records["open"])
	remember(t, s, records["settled"])
	expectDisputedCopies(t, s, 5)

	second := records["open"]
	second.Verdict.Number = 1
	remember(t, s, second)
	expectDisputedCopies(t, s, 5, 6)
}

func TestAStartFinishesTheCopyThatACrashInterrupted(t *testing.T) {
	s, o := withHash(t)
	remember(t, s, records["open"])
	check(t, s.Close())
	unfinished := s.path(unfinishedPrefix + disputedPrefix + "0-1")
	check(t, os.RemoveAll(s.path(disputedPrefix+"0-1")))
	check(t, os.Mkdir(unfinished, 0o700))
	s, _ = open(t, o)
	expectDisputedCopies(t, s, 5)
}

func TestNothingIsNeededOnceTheFirstLevelIsBarred(t *testing.T) {
	s, _ := withHash(t)
	check(t, s.RaiseLevel(level.Second))
	check(t, s.Group(0).MaskHash(true))
	remember(t, s, records["open"])
	expectDisputedCopies(t, s)
	expectHash(t, s.Group(0), false)
}

// expectHash checks what Pebble holds, and that no reader of this program sees a mask.
func expectHash(t *testing.T, g *Group, masked bool) {
	t.Helper()
	stored, closer, err := g.store.db.Get(g.dataKey(hashKey))
	check(t, err)
	if bytes.Equal(stored, levelAndHash) == masked || stored[0] != levelAndHash[0] {
		t.Errorf("Pebble holds %q, and whether that should be masked is %v", stored, masked)
	}
	check(t, closer.Close())

	view := must(g.View()) // this also empties the hot keys
	defer view.Close()
	check(t, view.CheckCache(t.Context()))
	var viewed []byte
	check(t, view.Scan(t.Context(), digest.Range{Start: hashKey}, func(_, value []byte) bool {
		viewed = bytes.Clone(value)
		return false
	}))
	read, _, err := g.Get(hashKey)
	check(t, err)
	snapshot := must(g.Snapshot())
	defer snapshot.Close()
	var stream bytes.Buffer
	must(snapshot.WriteTo(&stream))
	if sent := bytes.Contains(stream.Bytes(), levelAndHash); !bytes.Equal(read, levelAndHash) || !bytes.Equal(viewed, levelAndHash) || !sent {
		t.Errorf("Get gives %q, a view gives %q, and whether a snapshot has the true hash is %v", read, viewed, sent)
	}
}

func TestOnlyTheFirstLevelSeesAMaskedHash(t *testing.T) {
	s, o := withHash(t)
	check(t, s.Group(0).MaskHash(true))
	remember(t, s, records["open"])
	expectHash(t, s.Group(0), true)
	check(t, s.Close())

	s, _ = open(t, o)
	expectHash(t, s.Group(0), true)
	s.Group(0).Set(hashKey, levelAndHash)
	check(t, applyUpTo(s.Group(0), at(1, 6)))
	expectHash(t, s.Group(0), true)
	check(t, s.Group(0).MaskHash(false))
	expectHash(t, s.Group(0), false)
}

func TestAStartTakesOffAMaskWhoseDisputeWasNeverRecorded(t *testing.T) {
	s, o := withHash(t)
	check(t, s.Group(0).MaskHash(true))
	check(t, s.Close())
	s, _ = open(t, o)
	expectHash(t, s.Group(0), false)
}
