package storage

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
)

// During a dispute at the first level, earlier releases stored a group's running hash under a random
// mask, and kept the mask in the root. Open takes it off. A copy that was set aside may still have
// one, so GivenUp takes it off as it reads.

const hashBytes = 8

// hashKey is the key of a group's data whose value ends in the running hash.
var hashKey = []byte{keyspace.SpaceLevel}

// hashMask is combined with the stored running hash by exclusive or.
type hashMask uint64

// flip puts the mask on a value or takes it off. It returns the value of any other key as it is.
func (m hashMask) flip(key, value []byte) []byte {
	if m == 0 || !bytes.Equal(key, hashKey) || len(value) < hashBytes {
		return value
	}
	flipped := bytes.Clone(value)
	hash := flipped[len(flipped)-hashBytes:]
	binary.BigEndian.PutUint64(hash, binary.BigEndian.Uint64(hash)^uint64(m))
	return flipped
}

// removeMask rewrites the hash and the root, which says how it is masked, in one batch.
func (g *Group) removeMask() error {
	stored, found, err := g.storedRoot()
	if err != nil || !found || stored.mask == 0 {
		return err
	}
	masked, closer, err := g.store.db.Get(g.dataKey(hashKey))
	if err != nil {
		return err
	}
	defer closer.Close()
	batch := g.store.db.NewBatch()
	defer batch.Close()
	g.check(batch.Set(g.dataKey(hashKey), stored.mask.flip(hashKey, masked), nil))
	stored.mask = 0
	g.check(batch.Set(keysOf(g.id).Start, stored.encode(), nil))
	if err := batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	return g.store.flush()
}

func (g *Group) storedRoot() (stored root, found bool, err error) {
	span := keysIn(g.id, sectionRoot)
	keys, err := g.store.db.NewIter(&pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End})
	if err != nil {
		return root{}, false, err
	}
	if found = keys.First(); found {
		stored, err = readRoot(keys)
	}
	return stored, found, errors.Join(err, keys.Close())
}

// removeMasks comes before any use of the data. Data that is too damaged for it is never used.
func (s *Store) removeMasks() error {
	for id := range cluster.GroupID(cluster.GroupIDs) {
		if g := s.existingGroup(id); g != nil && g.Usable() {
			if err := g.use(g.removeMask); err != nil && !isDamage(err) {
				return err
			}
		}
	}
	return nil
}
