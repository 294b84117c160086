package kv

import (
	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/kv/tree"
)

// reclaim frees some of what a removal by range or the expiry of fields has left in a tree, for the sweep.
// It leaves a damaged tree as it is.
func (x *execution) reclaim(key []byte, kind keyspace.Kind) {
	before := x.savepoint()
	err := tree.Guard(func() error {
		switch kind {
		case keyspace.KindList:
			return saveAgain(openList(x, key))
		case keyspace.KindSortedSet:
			return saveAgain(openSortedSet(x, key))
		case keyspace.KindStream:
			s, err := openStream(x, key)
			if err == nil {
				s.sweepDeparted(x.Meter)
			}
			return saveAgain(s, err)
		case keyspace.KindExpiringHash:
			return saveAgain(x.openExpiringHash(x.Load(key)), nil)
		}
		return nil
	})
	if err != nil {
		before.undo()
	}
}

// reclaimer is a kind whose save reclaims some of that.
type reclaimer interface {
	Sweep()
	save()
}

func saveAgain[T reclaimer](collection T, err error) error {
	if err == nil {
		collection.Sweep()
		collection.save()
	}
	return err
}

// Sweep also lets the tree fetch the members' rows, which are scattered by their hashes.
func (z *sortedSet) Sweep() {
	z.Tree.Sweep()
	z.NameOf = func(entry []byte) []byte {
		return appendMemberName([]byte{tagIndex}, entry[min(scoreSize, len(entry)):])
	}
}
