package storage

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/storage/rows"
	"github.com/tarrow/holdfast/internal/wire"
)

// A key in Pebble is the group's number, a section, and for data the group's own
// key. The root section has one key, which names the section that holds the data.
// The others are room for snapshots to be put together in, beside it.
const (
	sectionRoot  byte = 0
	sectionFirst byte = 1
	sectionEnd   byte = 255

	keyPrefixBytes = 3
)

func appendKey(b []byte, group cluster.GroupID, section byte, key []byte) []byte {
	return append(append(binary.BigEndian.AppendUint16(b, uint16(group)), section), key...)
}

func keysOf(group cluster.GroupID) pebble.KeyRange {
	return pebble.KeyRange{Start: appendKey(nil, group, sectionRoot, nil), End: appendKey(nil, group, sectionEnd, nil)}
}

func keysIn(group cluster.GroupID, section byte) pebble.KeyRange {
	return pebble.KeyRange{Start: appendKey(nil, group, section, nil), End: appendKey(nil, group, section+1, nil)}
}

func placeOf(key []byte) (group cluster.GroupID, section byte, err error) {
	if len(key) < keyPrefixBytes || binary.BigEndian.Uint16(key) >= cluster.GroupIDs || key[2] == sectionEnd {
		return 0, 0, fmt.Errorf("%w: a key belongs to no group", ErrDamaged)
	}
	return cluster.GroupID(binary.BigEndian.Uint16(key)), key[2], nil
}

// progress says which point in a group's history its data stands at.
type progress struct {
	applied replica.Position
	members cluster.Members
}

// holdersMark is no term. It begins a progress that has holders, which only a group of the third level has.
const holdersMark = math.MaxUint64

func (p progress) append(b []byte) []byte {
	if len(p.members.Holders) > 0 {
		b = wire.AppendHolders(wire.Append(b, holdersMark), p.members.Holders)
	}
	return wire.AppendMembers(wire.Append(b, p.applied.Term, p.applied.Index), p.members)
}

func readGroup(r *wire.Reader) cluster.GroupID { return cluster.GroupID(r.UpTo(cluster.GroupIDs - 1)) }

func readProgress(r *wire.Reader) progress {
	var holders cluster.Holders
	term := r.Uint()
	if term == holdersMark {
		holders, term = r.Holders(), r.Uint()
	}
	p := progress{applied: replica.Position{Term: term, Index: r.Uint()}, members: r.Members()}
	p.members.Holders = holders
	return p
}

// root is the value of a group's first key.
type root struct {
	progress
	section byte
	// mask is only read. See mask.go.
	mask hashMask
	// checked takes the place of the mask, once it covers anything. The root then ends in a checksum too.
	checked coverage
}

func (r root) encode() []byte {
	encoded := wire.Append(r.append(nil), uint64(r.section))
	if r.checked != (coverage{}) {
		// The zeros make this longer than any root with a mask.
		return appendChecked(nil, nil, r.checked.append(append(encoded, make([]byte, hashBytes)...)))
	}
	return encoded
}

// readRoot reads the key that the iterator stands at.
func readRoot(at *pebble.Iterator) (root, error) {
	value, err := at.ValueAndErr()
	if err != nil {
		return root{}, err
	}
	r := wire.NewReader(value)
	found := root{progress: readProgress(r), section: byte(r.UpTo(uint64(sectionEnd - 1)))}
	switch rest := r.Rest(); {
	case len(rest) == hashBytes:
		found.mask = hashMask(binary.BigEndian.Uint64(rest))
	case len(rest) > hashBytes:
		if _, err := verified(nil, value); err != nil {
			return root{}, err
		}
		found.checked = readCoverage(wire.NewReader(rest[hashBytes:]))
	}
	if r.Failed() || found.section == sectionRoot {
		return root{}, mismatch{computed: rows.Checksum(nil, value)}
	}
	return found, nil
}
