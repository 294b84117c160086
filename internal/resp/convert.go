package resp

import (
	"bytes"
	"iter"
)

// replyMalformed takes the place of a reply that ends too soon. Passed on, that would make a
// client take the replies to its next commands for the rest of this one.
const replyMalformed = "-UNKNOWN the command may have run, but its reply is malformed; if it reads a salvaged hash, send that read by itself\r\n"

// Elements yields the elements of an array reply, still encoded. If the array is malformed, it
// yields an error for each element whose bounds are in doubt.
func Elements(array []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		_, left, header := nextToken(array)
		rest, checked := array[header:], false
		for ; left > 0; left-- {
			_, count, size := nextToken(rest)
			if count > 0 { // if this one is short, it would seem to end within those that follow
				checked = checked || measure(rest, left) > 0
				if size = 0; checked {
					size = measure(rest, 1)
				}
			}
			element := rest[:size:size]
			if rest = rest[size:]; size == 0 {
				element, rest = []byte(replyMalformed), nil
			}
			if !yield(element) {
				return
			}
		}
	}
}

// measure returns the size of so many whole replies at the start of b, or zero if b lacks them.
func measure(b []byte, replies int) (end int) {
	for ; replies > 0; replies-- {
		_, count, size := nextToken(b[end:])
		if size == 0 {
			return 0
		}
		replies, end = replies+count, end+size
	}
	return end
}

// nextToken measures the simple reply, or the header of an aggregate, that starts b. count is
// how many replies follow as part of it. Both are zero if b does not start with a whole one.
func nextToken(b []byte) (kind Kind, count, size int) {
	line := b[:max(0, bytes.IndexByte(b, '\r'))]
	if len(line) == 0 {
		return 0, 0, 0
	}
	kind, size = Kind(line[0]), len(line)+len("\r\n")
	switch number, valid := parseNumber(line[1:], maxDeclaredBytes); {
	case kind == Bulk && valid:
		size += number + len("\r\n")
	case kind == Array, kind == Set, kind == Push, kind == pairs, kind == pair, kind == sections, kind == sectionTag:
		count = number
	case kind == Map:
		count = 2 * number
	}
	if size > len(b) {
		return 0, 0, 0
	}
	return kind, count, size
}

// Convert appends a reply to dst, in the given protocol version, or else an error if the reply is malformed.
func Convert(dst, reply []byte, protocol int) []byte {
	start := len(dst)
	for owed := 0; len(reply) > 0 || owed > 0; {
		kind, count, size := nextToken(reply)
		owed = max(owed, 1) - 1 + count
		switch {
		case size == 0:
			return append(dst[:start], replyMalformed...)
		case kind == Null && protocol == 2:
			dst = append(dst, "$-1\r\n"...)
		case kind == Double && protocol == 2:
			dst = AppendBulk(dst, reply[1:size-len("\r\n")])
		case kind == Boolean && protocol == 2 && reply[1] == 't':
			dst = AppendInt(dst, 1)
		case kind == Boolean && protocol == 2:
			dst = AppendInt(dst, 0)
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
