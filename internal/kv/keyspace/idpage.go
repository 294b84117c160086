package keyspace

import (
	"encoding/binary"
	"iter"
)

// From the sixth level on, most request IDs share rows, which are called pages. A page has IDs of a run of dates, in the
// order in which they came. There are three sizes of run: 256 ms, 16 ms and 1 ms, whose pages have the depths 0, 1 and 2.
//
// A page's key has the last of its dates. So a range delete of old IDs takes a page only when all of it is old.
const (
	// IDKeySize is that of the key of one ID: its space, the ID and a slot.
	IDKeySize     = 1 + 16 + 2
	idPageKeySize = 1 + 8

	IDPageDepths = 3
	// IDPageFanout is how many pages of the next depth share the dates of one.
	IDPageFanout = 1 << idPageFanoutBits

	idPageFanoutBits = 4
	// A page leaves out the bytes that all its keys begin with: the space, and the date but for its last byte.
	idPagePrefixSize = 1 + 5
	idRecordKeySize  = IDKeySize - idPagePrefixSize

	// MaxPagedValue is the size of the largest value that a page can hold.
	MaxPagedValue = 255
)

// IsIDSpace reports whether a store key is in a space of request IDs.
func IsIDSpace(key []byte) bool {
	return len(key) > 0 && (key[0] == SpaceClientID || key[0] == SpaceInternalID)
}

// IsIDPage reports whether a store key is that of a page.
func IsIDPage(key []byte) bool { return len(key) == idPageKeySize && IsIDSpace(key) }

// IDDate returns the date in the key of an ID or a page.
func IDDate(key []byte) int64 { return int64(binary.BigEndian.Uint64(key[1:]) >> 16) }

// IDPageDepth returns the depth in a page's key.
func IDPageDepth(key []byte) int { return int(key[idPageKeySize-1]) }

// IDPageDates returns the first and last dates of the page that a date has at some depth.
func IDPageDates(date int64, depth int) (first, last int64) {
	others := int64(1)<<(idPageFanoutBits*(IDPageDepths-1-depth)) - 1
	return date &^ others, date | others
}

// AppendIDPageKey appends the key of the page that a date has at some depth.
func AppendIDPageKey(b []byte, space byte, date int64, depth int) []byte {
	_, last := IDPageDates(date, depth)
	return binary.BigEndian.AppendUint64(append(b, space), uint64(last)<<16|uint64(depth))
}

// An IDPage is a list of records. Each is the end of an ID's key, one byte for the size of its value, and that value.
type IDPage []byte

// Append adds an ID, whose value has at most MaxPagedValue bytes.
func (p IDPage) Append(key, value []byte) IDPage {
	return append(append(append(p, key[idPagePrefixSize:]...), byte(len(value))), value...)
}

// cut takes the first record off a page that is not empty.
func (p IDPage) cut() (keyEnd, value []byte, rest IDPage, ok bool) {
	if len(p) <= idRecordKeySize {
		return nil, nil, nil, false
	}
	end := idRecordKeySize + 1 + int(p[idRecordKeySize])
	if end > len(p) {
		return nil, nil, nil, false
	}
	return p[:idRecordKeySize], p[idRecordKeySize+1 : end : end], p[end:], true
}

// Find returns the value of an ID whose date is one of the page's.
func (p IDPage) Find(key []byte) (value []byte, found bool, err error) {
	for wanted := [idRecordKeySize]byte(key[idPagePrefixSize:]); len(p) > 0; {
		keyEnd, value, rest, ok := p.cut()
		if !ok {
			return nil, false, ErrCorrupt
		} else if [idRecordKeySize]byte(keyEnd) == wanted {
			return value, true, nil
		}
		p = rest
	}
	return nil, false, nil
}

// IsSound reports whether the page is all whole records.
func (p IDPage) IsSound() (ok bool) {
	for ok = true; ok && len(p) > 0; {
		_, _, p, ok = p.cut()
	}
	return ok
}

// Pairs yields the IDs of a sound page, as if each had a row. The key is valid until the next.
func (p IDPage) Pairs(pageKey []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		key := append(make([]byte, 0, IDKeySize), pageKey[:idPagePrefixSize]...)
		for keyEnd, value, rest, ok := p.cut(); ok && yield(append(key, keyEnd...), value); {
			keyEnd, value, rest, ok = rest.cut()
		}
	}
}
