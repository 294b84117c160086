package storage

import (
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/storage/datadir"
	"github.com/tarrow/holdfast/internal/storage/wal"
)

// Each round spoils one file at random. Whatever comes back must be true, and
// whatever does not must be admitted to.
func TestRandomDamageIsHarmlessOrAdmitted(t *testing.T) {
	const last = 150
	o := initialized(t)
	s, _ := open(t, o)
	for index := uint64(2); index <= last; index++ {
		check(t, errors.Join(extend(s, 0, index, index), applyUpTo(s.Group(0), at(1, max(1, index-1)))))
	}
	check(t, s.Close())
	paths := slices.Concat(files(o, "*/*"), files(o, datadir.IdentityFile))
	putDataBack, putSealBack := copyDir(t, o.Dir), copyDir(t, o.SealDir)
	for seed := range scaled(60, 1500) {
		putDataBack()
		putSealBack()
		random := rand.New(rand.NewPCG(seed, 0))
		path := paths[random.IntN(len(paths))]
		spoil(t, path, random)
		s, found := open(t, o)
		for _, saved := range found.Replicas {
			data, err := contents(s.Group(saved.Group))
			if errors.Is(err, ErrDamaged) {
				data, err = dataAt(saved.Applied.Index), nil // the log must be true all the same
			}
			whole := saved.Group == 1 || lastIndex(saved) == last && (&wal.Tail{Prev: saved.Prev, Entries: saved.Entries}).Holds(saved.Applied)
			if err != nil || !maps.Equal(data, dataAt(saved.Applied.Index)) || !entriesAreTrue(saved) || !whole && !saved.VoteState.Suspect {
				t.Fatalf("seed %d, %s: error %v, data at %d, log to %d, %+v", seed, path, err, saved.Applied.Index, lastIndex(saved), saved.VoteState)
			}
		}
		if len(found.Replicas) < len(twoGroups) && found.Doubt == "" {
			t.Fatalf("seed %d, %s: a replica is gone without a word", seed, path)
		}
		check(t, s.Close())
	}
}

func spoil(t *testing.T, path string, random *rand.Rand) {
	if random.IntN(8) == 0 && filepath.Base(path) != datadir.IdentityFile {
		check(t, os.Remove(path))
		return
	}
	editFile(t, path, func(b []byte) []byte {
		used := len(b)
		for used > 0 && b[used-1] == 0 {
			used--
		}
		if used == 0 {
			return b
		}
		where := random.IntN(used)
		if random.IntN(4) == 0 {
			return b[:where]
		}
		b[where] ^= 0x80
		return b
	})
}

func entriesAreTrue(saved replica.Saved) bool {
	for i, entry := range saved.Entries {
		if string(entry.Data) != string(entryData(entry.GetTerm(), saved.Prev.Index+1+uint64(i))) {
			return false
		}
	}
	return true
}
