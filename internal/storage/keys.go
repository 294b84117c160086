package storage

import (
	"encoding/binary"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/replica"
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
	b = appendNumbers(b, p.applied.Term, p.applied.Index, p.members.Index)
	for _, nodes := range [][]cluster.NodeID{p.members.Voters, p.members.Learners} {
		b = appendNumbers(b, uint64(len(nodes)))
		for _, node := range nodes {
			b = appendNumbers(b, uint64(node))
		}
	}
	return b
}

func (d *decoder) progress() progress {
	return progress{
		applied: replica.Position{Term: d.number(), Index: d.number()},
		members: cluster.Members{Index: d.number(), Voters: d.nodes(), Learners: d.nodes()},
	}
}

func (d *decoder) nodes() (nodes []cluster.NodeID) {
	for range d.upTo(cluster.MaxNodes) {
		nodes = append(nodes, d.node())
	}
	return nodes
}

// readProgress reads the first key of a group, where the iterator must stand.
func readProgress(at *pebble.Iterator) (cluster.GroupID, progress, error) {
	key := at.Key()
	value, err := at.ValueAndErr()
	if err != nil {
		return 0, progress{}, err
	}
	d := decoder{rest: value}
	found := d.progress()
	if len(key) != keyPrefixBytes || key[2] != sectionProgress || binary.BigEndian.Uint16(key) >= cluster.Slots || d.err != nil {
		return 0, progress{}, fmt.Errorf("%w: a group has no record of its progress", ErrDamaged)
	}
	return cluster.GroupID(binary.BigEndian.Uint16(key)), found, nil
}
