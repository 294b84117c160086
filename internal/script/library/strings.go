package library

import (
	"slices"
	"strings"

	"github.com/tarrow/holdfast/internal/script/sandbox"
)

func stringLibrary() sandbox.Library {
	return sandbox.Library{
		"len":  func(r *run) int { return r.Return(number(len(r.StringArg(1)))) },
		"byte": codesOf, "char": fromCodes, "sub": substring, "rep": repeat, "format": format,
		"lower": edited(shiftCase('A', 'a')), "upper": edited(shiftCase('a', 'A')), "reverse": edited(slices.Reverse[[]byte]),
		"find": find, "match": match, "gmatch": matchAll, "gfind": matchAll, "gsub": replaceAll,
	}
}

// fromStart turns a position that may count from the end into one that counts from 1.
func fromStart(position, length int) int {
	if position < 0 {
		return max(0, position+length+1)
	}
	return position
}

// between cuts out the part from one position to another.
func between(s string, first, last int) string {
	first, last = max(1, fromStart(first, len(s))), min(len(s), fromStart(last, len(s)))
	if first > last {
		return ""
	}
	return s[first-1 : last]
}

// part pays for a string that shares its bytes with another.
func part(r *run, s string) value {
	r.ChargeString(0)
	return text(s)
}

func substring(r *run) int {
	return r.Return(part(r, between(r.StringArg(1), r.IntArg(2), r.IntArgOr(3, -1))))
}

func codesOf(r *run) int {
	s := r.StringArg(1)
	first := fromStart(r.IntArgOr(2, 1), len(s))
	s = between(s, first, r.IntArgOr(3, first))
	if len(s)+r.Count() > sandbox.MaxResults {
		r.Raisef("stack overflow (string slice too long)")
	}
	r.Charge(len(s) * sandbox.PriceValue)
	for i := range len(s) {
		r.Return(number(s[i]))
	}
	return len(s)
}

func fromCodes(r *run) int {
	s := r.NewBuffer()
	for i := 1; i <= r.Count(); i++ {
		code := r.IntArg(i)
		if code != int(byte(code)) {
			r.BadArg(i, "invalid value")
		}
		s.AddByte(byte(code))
	}
	return r.Return(s.Value())
}

func repeat(r *run) int {
	s, count := r.StringArg(1), max(0, r.IntArg(2))
	r.ChargeString(len(s) * count)
	return r.Return(text(strings.Repeat(s, count)))
}

func edited(edit func([]byte)) sandbox.Builtin {
	return func(r *run) int {
		s := r.StringArg(1)
		r.ChargeString(len(s))
		r.Charge(2 * len(s))
		b := []byte(s)
		edit(b)
		return r.Return(text(b))
	}
}

func shiftCase(from, to byte) func([]byte) {
	return func(b []byte) {
		for i, c := range b {
			if c-from < 26 {
				b[i] = c - from + to
			}
		}
	}
}

func find(r *run) int {
	s, pattern := r.StringArg(1), r.StringArg(2)
	start := startArg(r, s)
	if r.Charge(2 * len(pattern)); sandbox.IsTrue(r.Arg(4)) || !strings.ContainsAny(pattern, "^$*+?.([%-") {
		return findPlain(r, s, pattern, start)
	}
	m := newMatcher(r, s, pattern)
	if start, end := m.search(start); end >= 0 {
		return r.Return(number(start+1), number(end)) + r.Return(m.captured()...)
	}
	return r.Return(nothing)
}

func startArg(r *run, s string) int {
	return min(max(0, fromStart(r.IntArgOr(3, 1), len(s))-1), len(s))
}

// findPlain pays as it goes, which strings.Index would not allow.
func findPlain(r *run, s, wanted string, start int) int {
	for ; start+len(wanted) <= len(s); start++ {
		if r.Charge(2); wanted != "" && s[start] != wanted[0] {
			continue
		}
		if r.Charge(priceMatchStep + len(wanted)/8); strings.HasPrefix(s[start:], wanted) {
			return r.Return(number(start+1), number(start+len(wanted)))
		}
	}
	return r.Return(nothing)
}

func match(r *run) int {
	m := newMatcher(r, r.StringArg(1), r.StringArg(2))
	if start, end := m.search(startArg(r, m.subject)); end >= 0 {
		return r.Return(m.results(start, end)...)
	}
	return r.Return(nothing)
}

func matchAll(r *run) int {
	m, from := newMatcher(r, r.StringArg(1), r.StringArg(2)), 0
	if m.anchored {
		m.pattern, m.anchored = r.StringArg(2), false
	}
	return r.Return(r.Closure(func(r *run) int {
		start, end := m.search(from)
		if end < 0 {
			return 0
		}
		from = max(end, start+1)
		return r.Return(m.results(start, end)...)
	}))
}

func replaceAll(r *run) int {
	m, out := newMatcher(r, r.StringArg(1), r.StringArg(2)), r.NewBuffer()
	most, replace := r.IntArgOr(4, len(m.subject)+1), replacement(m, out)
	count, copied := 0, 0
	for from := 0; count < most && (count == 0 || !m.anchored); count++ {
		start, end := m.search(from)
		if end < 0 {
			break
		}
		out.Add(m.subject[copied:start])
		replace(start, end)
		copied, from = end, max(end, start+1)
	}
	out.Add(m.subject[copied:])
	return r.Return(out.Value(), number(count))
}

// replacement returns what appends the replacement of a match, as gsub's third argument says.
func replacement(m *matcher, out *sandbox.Buffer) func(start, end int) {
	r := m.run
	var lookUp func(results []value) value
	switch how := r.Arg(3).(type) {
	case text, number:
		template := r.StringArg(3)
		return func(start, end int) { expand(m, out, template, start, end) }
	case *table:
		lookUp = func(results []value) value { return r.Index(how, results[0]) }
	case *sandbox.Function:
		lookUp = func(results []value) value { return r.Call(how, results...) }
	default:
		r.BadArg(3, "string/function/table expected")
	}
	return func(start, end int) {
		result := lookUp(m.results(start, end))
		s, isText := r.ToString(result)
		if !sandbox.IsTrue(result) {
			s = m.subject[start:end]
		} else if !isText {
			r.Raisef("invalid replacement value (a %s)", sandbox.TypeName(result))
		}
		out.Add(s)
	}
}

func expand(m *matcher, out *sandbox.Buffer, template string, start, end int) {
	for {
		literal, rest, escaped := strings.Cut(template, "%")
		if out.Add(literal); !escaped {
			return
		}
		switch c := byteAt(rest, 0); {
		case c == '0' || c == '1' && len(m.captures) == 0:
			out.Add(m.subject[start:end])
		case '1' <= c && c <= '9':
			s, _ := m.run.ToString(m.capture(int(c - '1')))
			out.Add(s)
		default:
			out.AddByte(c)
		}
		template = rest[min(1, len(rest)):]
	}
}

// byteAt reads a string as C does, with a zero after its end.
func byteAt(s string, i int) byte {
	if i < len(s) {
		return s[i]
	}
	return 0
}
