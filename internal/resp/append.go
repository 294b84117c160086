package resp

import "strconv"

// AppendSimple appends a status reply such as OK.
func AppendSimple(b []byte, s string) []byte { return appendLine(b, '+', s) }

// AppendError appends an error reply. s starts with the error's word, such as ERR.
func AppendError(b []byte, s string) []byte { return appendLine(b, '-', s) }

// appendLine turns line breaks into spaces: errors quote what the client sent,
// and a line break in there would let it forge a reply.
func appendLine(b []byte, kind byte, s string) []byte {
	b = append(b, kind)
	for i := range len(s) {
		c := s[i]
		if c == '\r' || c == '\n' {
			c = ' '
		}
		b = append(b, c)
	}
	return append(b, '\r', '\n')
}

// AppendInt appends an integer reply.
func AppendInt(b []byte, n int64) []byte { return appendHeader(b, ':', n) }

// AppendBulk appends a binary-safe string.
func AppendBulk(b, v []byte) []byte {
	return append(append(appendHeader(b, '$', int64(len(v))), v...), '\r', '\n')
}

// AppendBulkString is AppendBulk for a string.
func AppendBulkString(b []byte, s string) []byte {
	return append(append(appendHeader(b, '$', int64(len(s))), s...), '\r', '\n')
}

// AppendNull appends the reply for a missing value.
func AppendNull(b []byte) []byte { return append(b, "_\r\n"...) }

// AppendNullArray appends the reply of an aborted transaction. It keeps its
// RESP2 form, because RESP3's one null could not be turned back into it.
func AppendNullArray(b []byte) []byte { return append(b, "*-1\r\n"...) }

// AppendArray appends the header of an array. Its n elements must follow.
func AppendArray(b []byte, n int) []byte { return appendHeader(b, '*', int64(n)) }

// AppendMap appends the header of a map. Its n keys and values must follow, in turn.
func AppendMap(b []byte, n int) []byte { return appendHeader(b, '%', int64(n)) }

// AppendSet appends the header of a set. Its n elements must follow.
func AppendSet(b []byte, n int) []byte { return appendHeader(b, byte(Set), int64(n)) }

// AppendDouble appends a number that is already text. In RESP2 it is a bulk string.
func AppendDouble(b, text []byte) []byte {
	return append(append(append(b, byte(Double)), text...), '\r', '\n')
}

// AppendBoolean appends true or false. In RESP2 it is an integer.
func AppendBoolean(b []byte, value bool) []byte {
	if value {
		return appendLine(b, byte(Boolean), "t")
	}
	return appendLine(b, byte(Boolean), "f")
}

// Some replies are nested in one protocol and flat in the other. They are built from these four
// kinds, which no client sees because Convert replaces them. Stored replies hold them, so they can never change.
const (
	pairs      Kind = '&'
	pair       Kind = '^'
	sections   Kind = '@'
	sectionTag Kind = '/'
)

// AppendPairs appends the header of n pairs, each of which begins with AppendPair. RESP3 has an
// array of arrays, and RESP2 one flat array.
func AppendPairs(b []byte, n int) []byte { return appendHeader(b, byte(pairs), int64(n)) }

// AppendPair appends the header of one of AppendPairs's pairs. Its two elements must follow.
func AppendPair(b []byte) []byte { return appendHeader(b, byte(pair), 2) }

// AppendSections appends the header of n named sections, each of which begins with AppendSection.
// RESP3 has a map, and RESP2 an array of arrays.
func AppendSections(b []byte, n int) []byte { return appendHeader(b, byte(sections), int64(n)) }

// AppendSection appends the header of one of AppendSections's sections. Its name and its contents must follow.
func AppendSection(b []byte) []byte { return appendHeader(b, byte(sectionTag), 2) }

func appendHeader(b []byte, kind byte, n int64) []byte {
	return append(strconv.AppendInt(append(b, kind), n, 10), '\r', '\n')
}
