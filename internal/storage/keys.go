package storage

import (
	"encoding/binary"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/storage/rows"
	"github.com/tarrow/holdfast/internal/storage/wal"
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

// root is the value of a group's first key.
type root struct {
	wal.Progress
	section byte
	// mask is only read. See mask.go.
	mask hashMask
	// checked takes the place of the mask, once it covers anything. The root then ends in a checksum too.
	checked coverage
}

func (r root) encode() []byte {
	encoded := wire.Append(r.Append(nil), uint64(r.section))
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
	found := root{Progress: wal.ReadProgress(r), section: byte(r.UpTo(uint64(sectionEnd - 1)))}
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
