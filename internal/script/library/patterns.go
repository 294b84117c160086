package library

import "strings"

const (
	priceMatchStep = 12
	maxCaptures    = 32
	// maxMatchDepth bounds the items of a pattern that may backtrack, and so Go's stack.
	maxMatchDepth = 200
)

// matcher matches one of Lua's patterns by backtracking, and pays for each step. Its methods take a
// place in the subject and one in the pattern, and return the end of the match or else -1.
type matcher struct {
	run              *run
	subject, pattern string
	anchored         bool
	captures         []span
	depth            int
}

type span struct{ start, end int }

// The end of a capture that has none.
const unfinished, position = -1, -2

func newMatcher(r *run, subject, pattern string) *matcher {
	r.Charge(150 + len(pattern)/8)
	pattern, _, _ = strings.Cut(pattern, "\x00") // in Lua 5.1, a pattern ends there
	pattern, anchored := strings.CutPrefix(pattern, "^")
	return &matcher{run: r, subject: subject, pattern: pattern, anchored: anchored}
}

// search finds the first match from a place on.
func (m *matcher) search(from int) (start, end int) {
	for start = from; start <= len(m.subject); start++ {
		m.captures, m.depth = m.captures[:0], 0
		if end = m.match(start, 0); end >= 0 || m.anchored {
			return start, end
		}
	}
	return 0, -1
}

func (m *matcher) match(s, p int) int {
	if m.depth++; m.depth > maxMatchDepth {
		m.run.Raisef("pattern too complex")
	}
	end := m.matchItems(s, p)
	m.depth--
	return end
}

func (m *matcher) matchItems(s, p int) int {
	for m.run.Charge(priceMatchStep); s >= 0 && p < len(m.pattern); m.run.Charge(priceMatchStep) {
		switch c, next := m.pattern[p], byteAt(m.pattern, p+1); {
		case c == '(' && next == ')':
			return m.open(s, p+2, position)
		case c == '(':
			return m.open(s, p+1, unfinished)
		case c == ')':
			return m.close(s, p+1)
		case c == '$' && p+1 == len(m.pattern):
			if s < len(m.subject) {
				return -1
			}
			return s
		case c == '%' && next == 'b':
			s, p = m.balanced(s, p+2), p+4
		case c == '%' && next == 'f':
			s, p = m.frontier(s, p+2)
		case c == '%' && '0' <= next && next <= '9':
			s, p = m.repeated(s, int(next)-'1'), p+2
		default:
			class := m.classAt(p)
			p += len(class)
			if suffix := byteAt(m.pattern, p); suffix == '?' || suffix == '*' || suffix == '+' || suffix == '-' {
				return m.repetition(s, class, suffix, p+1)
			}
			if !m.accepts(class, s) {
				return -1
			}
			s++
		}
	}
	return s
}

func (m *matcher) repetition(s int, class string, suffix byte, p int) int {
	if suffix == '-' {
		for ; ; s++ {
			if end := m.match(s, p); end >= 0 || !m.accepts(class, s) {
				return end
			}
		}
	}
	count, least := 0, 0
	if suffix == '+' {
		least = 1
	}
	for (suffix != '?' || count == 0) && m.accepts(class, s+count) {
		count++
	}
	for ; count >= least; count-- {
		if end := m.match(s+count, p); end >= 0 {
			return end
		}
	}
	return -1
}

// classAt returns the item that stands for one byte: a byte, an escape or a set.
func (m *matcher) classAt(p int) string {
	end := p + 1
	switch m.pattern[p] {
	case '%':
		if end++; end > len(m.pattern) {
			m.run.Raisef("malformed pattern (ends with '%%')")
		}
	case '[':
		if byteAt(m.pattern, end) == '^' {
			end++
		}
		for first := true; first || byteAt(m.pattern, end) != ']'; first, end = false, end+1 {
			if m.run.Charge(2); end >= len(m.pattern) {
				m.run.Raisef("malformed pattern (missing ']')")
			}
			if m.pattern[end] == '%' {
				end++
			}
		}
		end++
	}
	return m.pattern[p:end]
}

func (m *matcher) accepts(class string, s int) bool {
	return s < len(m.subject) && m.inClass(class, m.subject[s])
}

func (m *matcher) inClass(class string, c byte) bool {
	m.run.Charge(4 + 3*len(class))
	switch class[0] {
	case '.':
		return true
	case '%':
		return inEscape(class[1], c)
	case '[':
		set, negated := strings.CutPrefix(class[1:len(class)-1], "^")
		return inSet(set, c) != negated
	}
	return class[0] == c
}

func inSet(set string, c byte) (found bool) {
	for i := 0; i < len(set) && !found; i++ {
		switch {
		case set[i] == '%':
			i++
			found = inEscape(byteAt(set, i), c)
		case i+2 < len(set) && set[i+1] == '-':
			found = set[i] <= c && c <= set[i+2]
			i += 2
		default:
			found = set[i] == c
		}
	}
	return found
}

func inEscape(letter, c byte) (found bool) {
	const lowerCase = 'a' - 'A'
	isLetter, isDigit := (c|lowerCase)-'a' < 26, c-'0' < 10
	switch letter | lowerCase {
	case 'a':
		found = isLetter
	case 'c':
		found = c < ' ' || c == 0x7f
	case 'd':
		found = isDigit
	case 'l':
		found = c-'a' < 26
	case 'p':
		found = ' ' < c && c < 0x7f && !isLetter && !isDigit
	case 's':
		found = c == ' ' || '\t' <= c && c <= '\r'
	case 'u':
		found = c-'A' < 26
	case 'w':
		found = isLetter || isDigit
	case 'x':
		found = isDigit || (c|lowerCase)-'a' < 6
	case 'z':
		found = c == 0
	default:
		return letter == c
	}
	return found == (letter&lowerCase != 0)
}

func (m *matcher) open(s, p, end int) int {
	if len(m.captures) == maxCaptures {
		m.run.Raisef("too many captures")
	}
	m.captures = append(m.captures, span{s, end})
	if end = m.match(s, p); end < 0 {
		m.captures = m.captures[:len(m.captures)-1]
	}
	return end
}

func (m *matcher) close(s, p int) int {
	i := len(m.captures) - 1
	for i >= 0 && m.captures[i].end != unfinished {
		i--
	}
	if i < 0 {
		m.run.Raisef("invalid pattern capture")
	}
	m.captures[i].end = s
	end := m.match(s, p)
	if end < 0 {
		m.captures[i].end = unfinished
	}
	return end
}

func (m *matcher) balanced(s, p int) int {
	if p+1 >= len(m.pattern) {
		m.run.Raisef("unbalanced pattern")
	}
	if s == len(m.subject) || m.subject[s] != m.pattern[p] {
		return -1
	}
	for depth := 1; s+1 < len(m.subject); {
		m.run.Charge(3)
		if s++; m.subject[s] == m.pattern[p+1] {
			if depth--; depth == 0 {
				return s + 1
			}
		} else if m.subject[s] == m.pattern[p] {
			depth++
		}
	}
	return -1
}

// frontier also returns the end of its item.
func (m *matcher) frontier(s, p int) (int, int) {
	if byteAt(m.pattern, p) != '[' {
		m.run.Raisef("missing '[' after '%%f' in pattern")
	}
	set, before := m.classAt(p), byte(0)
	if s > 0 {
		before = m.subject[s-1]
	}
	if m.inClass(set, before) || !m.inClass(set, byteAt(m.subject, s)) {
		return -1, p
	}
	return s, p + len(set)
}

// repeated matches the text of an earlier capture.
func (m *matcher) repeated(s, i int) int {
	if i < 0 || i >= len(m.captures) || m.captures[i].end == unfinished {
		m.run.Raisef("invalid capture index")
	}
	c := m.captures[i]
	if m.run.Charge(max(0, c.end-c.start) / 8); c.end == position || !strings.HasPrefix(m.subject[s:], m.subject[c.start:c.end]) {
		return -1
	}
	return s + c.end - c.start
}

func (m *matcher) capture(i int) value {
	if i >= len(m.captures) {
		m.run.Raisef("invalid capture index")
	}
	switch c := m.captures[i]; c.end {
	case unfinished:
		m.run.Raisef("unfinished capture")
	case position:
		return number(c.start + 1)
	}
	return part(m.run, m.subject[m.captures[i].start:m.captures[i].end])
}

func (m *matcher) captured() []value {
	values := make([]value, len(m.captures))
	for i := range values {
		values[i] = m.capture(i)
	}
	return values
}

// results returns the captures or, if there are none, the whole match.
func (m *matcher) results(start, end int) []value {
	if len(m.captures) == 0 {
		return []value{part(m.run, m.subject[start:end])}
	}
	return m.captured()
}
