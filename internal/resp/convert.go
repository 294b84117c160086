package resp

import (
	"bytes"
	"iter"
)

// Elements yields the elements of a well-formed array reply, still encoded.
func Elements(array []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		_, _, end := nextToken(array)
		for end < len(array) {
			start := end
			for owed := 1; owed > 0; owed-- {
				_, count, size := nextToken(array[end:])
				owed, end = owed+count, end+size
			}
			if !yield(array[start:end:end]) {
				return
			}
		}
	}
}

// nextToken measures the simple reply, or the header of an aggregate, that
// starts b. count is how many replies follow as part of it.
func nextToken(b []byte) (kind Kind, count, size int) {
	line := b[:bytes.IndexByte(b, '\r')]
	kind, size = Kind(line[0]), len(line)+len("\r\n")
	switch number, valid := parseNumber(line[1:], maxDeclaredBytes); {
	case kind == Bulk && valid:
		size += number + len("\r\n")
	case kind == Array, kind == Set, kind == pairs, kind == pair, kind == sections, kind == sectionTag:
		count = number
	case kind == Map:
		count = 2 * number
	}
	return kind, count, size
}

// Convert appends a well-formed reply to dst, in the given protocol version.
func Convert(dst, reply []byte, protocol int) []byte {
	for len(reply) > 0 {
		kind, count, size := nextToken(reply)
		switch {
		case kind == Null && protocol == 2:
			dst = append(dst, "$-1\r\n"...)
		case kind == Double && protocol == 2:
			dst = AppendBulk(dst, reply[1:size-len("\r\n")])
		case kind == pair && protocol == 2, kind == sectionTag && protocol == 3: // its elements stand alone
		case kind == pairs && protocol == 2:
			dst = AppendArray(dst, 2*count)
		case kind == sections && protocol == 3:
			dst = AppendMap(dst, count)
		case (kind == Map || kind == Set) && protocol == 2, kind == pairs, kind == pair, kind == sections, kind == sectionTag:
			dst = AppendArray(dst, count)
		case protocol == 3 && bytes.HasPrefix(reply, []byte("*-1")):
			dst = AppendNull(dst)
		default:
			dst = append(dst, reply[:size]...)
		}
		reply = reply[size:]
	}
	return dst
}
