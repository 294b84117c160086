package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tarrow/holdfast/internal/dispute"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/storage/datadir"
)

var levelAndHash = []byte("\x01abcdefgh")

// withHash returns a store at the first level, whose group 0 has data and a running hash as of entry 5.
func withHash(t *testing.T) (*Store, Options) {
	o := initialized(t)
	s, _ := open(t, o)
	check(t, s.RecordFormat(level.First))
	check(t, extend(s, 0, 2, 6))
	withoutChecksums(s).Set(hashKey, levelAndHash)
	check(t, applyUpTo(s.Group(0), at(1, 5)))
	return s, o
}

func remember(t *testing.T, s *Store, record dispute.Record) {
	check(t, s.Group(0).Remember(record.Append(nil)))
}

// disputeAsAnEarlierRelease masks the hash of group 0, copies the group aside, and bars the directory.
func disputeAsAnEarlierRelease(t *testing.T, s *Store) (copied string) {
	const mask hashMask = 0x0123456789abcdef
	g := s.Group(0)
	stored, _, err := g.storedRoot()
	check(t, err)
	check(t, s.db.Set(g.dataKey(hashKey), mask.flip(hashKey, levelAndHash), pebble.NoSync))
	check(t, s.db.Set(keysOf(0).Start, binary.BigEndian.AppendUint64(stored.encode(), uint64(mask)), pebble.NoSync))
	remember(t, s, records["open"])
	copied = s.Path(datadir.DisputedPrefix + "0-1")
	check(t, errors.Join(s.flush(), g.linkTables(copied), s.disk.createEmpty(s.Path(datadir.BarFile)), s.RecordFormat(level.Second)))
	return copied
}

func TestADirectoryThatAnEarlierReleaseLeftInDisputeOpensWhole(t *testing.T) {
	s, o := withHash(t)
	copied := disputeAsAnEarlierRelease(t, s)
	for range 2 {
		check(t, s.Close())
		var found Found
		s, found = open(t, o)
		record := found.Records[0]
		if hash, _, err := s.Group(0).Get(hashKey); !bytes.Equal(hash, levelAndHash) || err != nil || !record.Open() {
			t.Fatalf("the hash is %q, with the error %v, and the record is %+v", hash, err, record)
		}
	}
	if check(t, s.RaiseLevel(level.Third)); s.Has(datadir.BarFile) || s.Level() != level.Third {
		t.Errorf("the directory is at level %d, and whether it has %s is %v", s.Level(), datadir.BarFile, s.Has(datadir.BarFile))
	}

	kept := must(OpenGivenUp(copied))
	defer kept.Close()
	var stream bytes.Buffer
	if check(t, kept.WriteSnapshot(&stream)); !bytes.Contains(stream.Bytes(), levelAndHash) {
		t.Error("the copy that was set aside does not give its true hash")
	}
}
