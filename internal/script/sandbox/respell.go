package sandbox

import (
	"fmt"
	"strconv"
	"strings"
)

// respell rewrites what gopher-lua's scanner would read otherwise than Lua does. It keeps every line's number.
func respell(source string) string {
	var out strings.Builder
	out.Grow(len(source))
	for at := 0; at < len(source); {
		rest := source[at:]
		size, spelling := 1, ""
		switch first := rest[0]; {
		case first == '\f' || first == '\v':
			spelling = " "
		case first == '[':
			size = max(1, longStringSize(rest))
		case strings.HasPrefix(rest, "--"):
			if size = 2 + longStringSize(rest[2:]); size == 2 { // the scanner takes "--[=" for the start of a long one
				size, spelling = spanOf(rest, func(c byte) bool { return c != '\n' && c != '\r' }), "--"
			}
		case first == '"' || first == '\'':
			size = quotedSize(source, at)
		case isWordByte(first):
			size, spelling = respellWord(rest)
		}
		if spelling == "" {
			spelling = rest[:size]
		}
		out.WriteString(spelling)
		at += size
	}
	return out.String()
}

// spanOf counts the bytes of a kind that a text begins with.
func spanOf(text string, belongs func(byte) bool) (size int) {
	for size < len(text) && belongs(text[size]) {
		size++
	}
	return size
}

func isDigit(c byte) bool { return '0' <= c && c <= '9' }
func isWordByte(c byte) bool {
	return isDigit(c) || c == '_' || 'a' <= c && c <= 'z' || 'A' <= c && c <= 'Z'
}

// longStringSize is zero unless the text begins with a long bracket. One that is never closed takes all of it.
func longStringSize(text string) int {
	inner, opened := strings.CutPrefix(text, "[")
	signs := inner[:spanOf(inner, func(c byte) bool { return c == '=' })]
	if !opened || !strings.HasPrefix(inner[len(signs):], "[") {
		return 0
	}
	_, after, _ := strings.Cut(text, "]"+signs+"]")
	return len(text) - len(after)
}

// quotedSize measures the string that starts at a place. It refuses an escape that the scanner would cut to a byte.
func quotedSize(source string, start int) int {
	for at := start + 1; at < len(source); at++ {
		switch source[at] {
		case source[start]:
			return at + 1 - start
		case '\\':
			at++
			if code := source[at:min(at+3, len(source))]; spanOf(code, isDigit) == 3 && code > "255" {
				panic(syntaxError{1 + strings.Count(source[:at], "\n"), fmt.Sprintf("escape sequence too large near '%.40s'", source[start:at-1])})
			}
		}
	}
	return len(source) - start
}

// respellWord gives a spelling only for a hexadecimal number with an exponent, which the scanner lacks.
func respellWord(text string) (size int, spelling string) {
	word := text[:spanOf(text, isWordByte)]
	if isDigit(word[0]) && strings.ContainsAny(word, "pP") {
		if n, err := strconv.ParseFloat(word, 64); err == nil {
			spelling = strconv.FormatFloat(n, 'e', -1, 64)
		}
	}
	return len(word), spelling
}
