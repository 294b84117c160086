package importer

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"
)

// A record lists what a key of the target may hold if no other client has touched it. Expiry changes a key by
// itself, so each state is a digest together with the time from which it is possible. An absent key's digest is 0.
type record []byte

const stateSize = 16

func (r record) with(from int64, digest uint64) record {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(r, uint64(from)), digest)
}

// recordOf gives the states that a value passes through as its fields, and then its key, expire.
func recordOf(v *value) record {
	r := record{}.with(0, v.digest())
	if v.items.lastToLive != nil {
		left, expiring := v.sumItemsAfter(0), map[int64]uint64{}
		for i := range v.items.all {
			if i.expires() {
				expiring[i.deadline] += i.digest()
			}
		}
		for _, deadline := range slices.Sorted(maps.Keys(expiring)) {
			left -= expiring[deadline]
			r = r.with(deadline, v.digestOfSum(left))
		}
	}
	if v.deadline != 0 {
		r = r.with(v.deadline, 0)
	}
	return r
}

// disowned keeps only the times at which the key may be absent, so it allows the import to change no value.
func (r record) disowned() record {
	kept := record{}
	for state := range slices.Chunk(r, stateSize) {
		if binary.BigEndian.Uint64(state[8:]) == 0 {
			kept = append(kept, state...)
		}
	}
	return kept
}

// beginsWithCopy says whether the key had a copy when the record was made. If it has none now, and the record
// explains that, then the copy has expired, or the import was killed while it deleted it.
func (r record) beginsWithCopy() bool { return len(r) > 0 && binary.BigEndian.Uint64(r[8:]) != 0 }

// explains says whether a value that has just been read from the target is one of the record's states.
func (r record) explains(have *value) bool {
	soon, digest := time.Now().Add(clockSlack).UnixMilli(), have.digest()
	if have.paged { // its first pages may have fields that expired before its last were read
		digest = have.digestOfItemsAfter(soon)
	}
	for state := range slices.Chunk(r, stateSize) {
		if from := int64(binary.BigEndian.Uint64(state)); from != formerDigestMark && from <= soon && binary.BigEndian.Uint64(state[8:]) == digest {
			return true
		}
	}
	return false
}
