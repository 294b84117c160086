package keyspace

import "encoding/binary"

// The value of a KindExpiringHash begins with a byte that gives the size of a header, and then that header.
// It says when the last field expires, or is zero if some field never does.
const emptiedAtSize = 8

// EmptiedAt returns such a header.
func EmptiedAt(deadline int64) []byte { return binary.BigEndian.AppendUint64(nil, uint64(deadline)) }

// end is when the key goes, by its own deadline or with its last field. It is 0 for never.
func (r *Record) end() int64 {
	if r.Kind != KindExpiringHash || len(r.Value) <= emptiedAtSize {
		return r.Deadline
	}
	if emptied := int64(binary.BigEndian.Uint64(r.Value[1:])); emptied != 0 && (r.Deadline == 0 || emptied < r.Deadline) {
		return emptied
	}
	return r.Deadline
}

// HasPassed reports whether something with a deadline has expired. Only the log may declare that. If a
// read did so by itself, the next leader's clock might be behind this one's, and the thing would return.
func (v *View) HasPassed(deadline int64) bool {
	passed := deadline != 0 && deadline <= v.Now
	v.NeedsLog = v.NeedsLog || passed && deadline > v.clock
	return passed
}
