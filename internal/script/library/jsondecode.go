package library

import (
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/tarrow/holdfast/internal/script/sandbox"
)

// jsonDecoder accepts what cjson does, which is a little more than JSON: any number that C can read,
// and any byte but zero in a string. Package encoding/json could not be metered, nor keep such bytes.
type jsonDecoder struct {
	run   *run
	input string
	next  int

	// The token in hand. Its kind is what cjson's errors call it.
	kind  string
	start int
	value value // if it is one by itself
}

const (
	objectBegin, objectEnd = "T_OBJ_BEGIN", "T_OBJ_END"
	arrayBegin, arrayEnd   = "T_ARR_BEGIN", "T_ARR_END"
	colon, comma           = "T_COLON", "T_COMMA"
	stringToken, endToken  = "T_STRING", "T_END"
)

var punctuation = [256]string{'{': objectBegin, '}': objectEnd, '[': arrayBegin, ']': arrayEnd, ':': colon, ',': comma, 0: endToken}

func decodeJSON(r *run) int {
	oneArgument(r)
	d := &jsonDecoder{run: r, input: r.StringArg(1)}
	if r.Charge(200 + 4*len(d.input)); len(d.input) >= 2 && (d.input[0] == 0 || d.input[1] == 0) {
		r.Raisef("JSON parser does not support UTF-16 or UTF-32")
	}
	d.scan()
	result := d.decode(1)
	d.scan()
	d.expect(endToken, "the end")
	return r.Return(result)
}

func (d *jsonDecoder) expect(kind, described string) {
	if d.kind != kind {
		d.run.Raisef("Expected %s but found %s at character %d", described, d.kind, d.start+1)
	}
}

// decode reads the value that begins with the token in hand.
func (d *jsonDecoder) decode(depth int) value {
	if d.value != nil {
		return d.value
	}
	if d.kind != objectBegin {
		d.expect(arrayBegin, "value")
	}
	if depth > maxNesting {
		d.run.Raisef("Found too many nested data structures (%d) at character %d", depth, d.next)
	}
	t, isObject, end, follower := d.run.NewTable(), d.kind == objectBegin, arrayEnd, "comma or array end"
	if isObject {
		end, follower = objectEnd, "comma or object end"
	}
	if d.scan(); d.kind == end {
		return t
	}
	for ; ; d.scan() {
		var key value = number(t.Len() + 1)
		if isObject {
			key = d.key()
		}
		t.Set(d.run, key, d.decode(depth+1))
		if d.scan(); d.kind == end {
			return t
		}
		d.expect(comma, follower)
	}
}

// key moves on to the value that follows it.
func (d *jsonDecoder) key() value {
	d.expect(stringToken, "object key string")
	key := d.value
	d.scan()
	d.expect(colon, "colon")
	d.scan()
	return key
}

func (d *jsonDecoder) scan() {
	d.run.Charge(3 * sandbox.PriceValue)
	rest := strings.TrimLeft(d.input[d.next:], " \t\r\n")
	d.start = len(d.input) - len(rest)
	c := byteAt(rest, 0)
	switch d.next, d.kind, d.value = min(d.start+1, len(d.input)), punctuation[c], nil; {
	case d.kind != "":
	case c == '"':
		d.scanString()
	case strings.HasPrefix(rest, "true"):
		d.found("T_BOOLEAN", boolean(true), len("true"))
	case strings.HasPrefix(rest, "false"):
		d.found("T_BOOLEAN", boolean(false), len("false"))
	case strings.HasPrefix(rest, "null"):
		d.found("T_NULL", sandbox.Null, len("null"))
	default:
		d.scanNumber(rest)
	}
}

func (d *jsonDecoder) found(kind string, v value, size int) {
	d.kind, d.value, d.next = kind, v, d.start+size
}

// scanNumber takes the longest number that it can, as C's strtod does.
func (d *jsonDecoder) scanNumber(rest string) {
	size := 0
	for size < len(rest) && (inEscape('w', rest[size]) || strings.IndexByte("+-.", rest[size]) >= 0) {
		size++
	}
	if d.kind = "invalid number"; size == 0 || !strings.Contains("+-0123456789", rest[:1]) {
		if d.kind = "invalid token"; size < 3 || !strings.EqualFold(rest[:3], "inf") && !strings.EqualFold(rest[:3], "nan") {
			return
		}
	}
	for ; size > 0; size-- {
		if n, ok := d.run.ToNumber(text(rest[:size])); ok {
			d.found("T_NUMBER", number(n), size)
			return
		}
	}
}

func (d *jsonDecoder) scanString() {
	var unescaped []byte
	d.run.ChargeString(0)
	for copied := d.next; ; {
		switch byteAt(d.input, d.next) {
		case 0:
			d.kind, d.start = "unexpected end of string", d.next
			return
		case '"':
			s := d.input[copied:d.next]
			if unescaped != nil {
				s = string(append(unescaped, s...))
			}
			d.kind, d.value, d.next = stringToken, text(s), d.next+1
			return
		case '\\':
			d.run.Charge(3*sandbox.PriceValue + 4*(d.next-copied))
			decoded, size, fault := unescape(append(unescaped, d.input[copied:d.next]...), d.input[d.next:])
			if fault != "" {
				d.kind, d.start = fault, d.next
				return
			}
			unescaped, d.next, copied = decoded, d.next+size, d.next+size
		default:
			d.next++
		}
	}
}

// unescape appends what the escape at the start of s stands for, and returns its size.
func unescape(out []byte, s string) (_ []byte, size int, fault string) {
	if i := strings.IndexByte(escapeLetters, byteAt(s, 1)); i >= 0 {
		return append(out, escapedBytes[i]), 2, ""
	} else if byteAt(s, 1) != 'u' {
		return nil, 0, "invalid escape code"
	}
	const unitSize = len(`\u0000`)
	code := codeUnit(s)
	if size = unitSize; utf16.IsSurrogate(code) {
		if code, size = utf16.DecodeRune(code, codeUnit(s[unitSize:])), 2*unitSize; code == utf8.RuneError {
			code = -1
		}
	}
	if code < 0 {
		return nil, 0, "invalid unicode escape code"
	}
	return utf8.AppendRune(out, code), size, ""
}

// codeUnit reads an escape such as \u00e9, or returns -1.
func codeUnit(s string) rune {
	if len(s) >= 6 && s[:2] == `\u` {
		if code, err := strconv.ParseUint(s[2:6], 16, 16); err == nil {
			return rune(code)
		}
	}
	return -1
}
