package storage

import (
	"encoding/binary"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/wire"
)

// A key in Pebble is the group's number, one of these bytes, and for data the
// group's own key. So a group, progress included, is one range of keys.
const (
	sectionProgress byte = iota
	sectionData
	sectionEnd

	keyPrefixBytes = 3
)

func appendKey(b []byte, group cluster.GroupID, section byte, key []byte) []byte {
	return append(append(binary.BigEndian.AppendUint16(b, uint16(group)), section), key...)
}

func keysOf(group cluster.GroupID) pebble.KeyRange {
	return pebble.KeyRange{Start: appendKey(nil, group, sectionProgress, nil), End: appendKey(nil, group, sectionEnd, nil)}
}

// progress says which point in a group's history its data stands at.
type progress struct {
	applied replica.Position
	members cluster.Members
}

func (p progress) append(b []byte) []byte {
	b = wire.Append(b, p.applied.Term, p.applied.Index, p.members.Index)
	return wire.AppendNodes(wire.AppendNodes(b, p.members.Voters), p.members.Learners)
}

func readGroup(r *wire.Reader) cluster.GroupID { return cluster.GroupID(r.UpTo(cluster.Slots - 1)) }

func readProgress(r *wire.Reader) progress {
	return progress{
		applied: replica.Position{Term: r.Uint(), Index: r.Uint()},
		members: cluster.Members{Index: r.Uint(), Voters: r.Nodes(), Learners: r.Nodes()},
	}
}

// progressAt reads the first key of a group, where the iterator must stand.
func progressAt(at *pebble.Iterator) (cluster.GroupID, progress, error) {
	key := at.Key()
	value, err := at.ValueAndErr()
	if err != nil {
		return 0, progress{}, err
	}
	r := wire.NewReader(value)
	found := readProgress(r)
	if len(key) != keyPrefixBytes || key[2] != sectionProgress || binary.BigEndian.Uint16(key) >= cluster.Slots || r.Failed() {
		return 0, progress{}, fmt.Errorf("%w: a group has no record of its progress", ErrDamaged)
	}
	return cluster.GroupID(binary.BigEndian.Uint16(key)), found, nil
}
