package kv

import (
	"bytes"

	"github.com/tarrow/holdfast/internal/kv/tree"
	"github.com/tarrow/holdfast/internal/kv/work"
)

// From the fifth level an expiringHash is split, which means two things. A field with no TTL goes into a row of
// tagLasting, where no expired field stands in the way of a listing. And a hash that is too large to be rewritten for its
// first TTL keeps its members as the remainder. Each of those moves into the tree when it is next written.
//
// So a field is in one of three places: a row of tagField, a row of tagLasting, or the remainder. Rows
// that an earlier level wrote stay as they are, and one of tagField may then have no deadline.
//
// The layout in the header is one number: 0 for a hash that never had a remainder, or else one more than the fields in it.

// afterRemainder begins the names of the tree's members in a hash that has had a remainder. It is above the name of any field's member.
var afterRemainder = []byte{0xff, 0xff, 0xff, 0xff, longName + 1}

// canBeRewritten goes by a high estimate of the work, and leaves room for the rest of the command.
func (h *largeHash) canBeRewritten() bool {
	const perField, perByte = 2000, 8
	return h.length()*perField+h.members.Bytes()*perByte <= work.Max*3/4
}

func (h *largeHash) asRemainder() *expiringHash {
	expiring := h.x.expiringHashIn(tree.Beside(h.members, h.x.Meter, tree.ByBytes, afterRemainder))
	expiring.remainder = h.length()
	return expiring
}

func (h *expiringHash) layout() []byte {
	switch {
	case !h.split:
		return nil
	case h.tree.Prefix == nil:
		return withNumbers(nil, 0)
	}
	return withNumbers(nil, uint64(h.remainder)+1)
}

func (h *expiringHash) readLayout(layout []byte) {
	if len(layout) == 0 {
		return
	}
	h.split = true
	if number := cutNumber(&layout); number > 0 {
		h.tree.Prefix, h.remainder = afterRemainder, int64(number-1)
	}
}

// fieldsOfRemainder is only for reading.
func (h *expiringHash) fieldsOfRemainder() *largeHash {
	return &largeHash{h.x, h.tree.Members().Before(afterRemainder, h.remainder)}
}

// findInRemainder returns a copy, since the values of an expiringHash stay valid.
func (h *expiringHash) findInRemainder(name []byte) (value []byte, found bool) {
	if h.remainder > 0 {
		value, found = h.fieldsOfRemainder().get(name)
	}
	return bytes.Clone(value), found
}

func (h *expiringHash) deleteFromRemainder(name []byte) (found bool) {
	if found = h.remainder > 0 && (&largeHash{h.x, h.tree.Members()}).delete(name); found {
		h.remainder--
	}
	return found
}
