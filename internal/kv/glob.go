package kv

import (
	"github.com/tarrow/holdfast/internal/kv/work"
	"github.com/tarrow/holdfast/internal/level"
)

// matches reports whether text matches a Redis pattern, made of *, ?, [sets] and
// \escapes. path.Match will not do: it stops at slashes and wants UTF-8.
//
// Only the latest star is ever retried, since it can stand in for any earlier
// one. Even so the time can be the product of the two lengths, so it is metered.
func matches(m *Meter, pattern, text []byte) bool {
	matched, steps := matchWithin(pattern, text, m.Left()/work.PricePatternByte)
	return m.Charge(steps*work.PricePatternByte) && matched
}

// matchesName is matches for a field's name, which may be so long that the product does not fit in
// a command. A page cannot end inside a match. So from the third level on, one that backtracks
// much is begun again in a way whose price is the sum of the two lengths.
func (x *execution) matchesName(pattern, name []byte) bool {
	m := x.Meter
	if x.machine.level < level.Third {
		return matches(m, pattern, name)
	}
	tableSteps := byteValues * len(pattern)
	patience := tableSteps + len(name)
	matched, steps := matchWithin(pattern, name, min(patience, m.Left()/work.PricePatternByte))
	switch {
	case !m.Charge(steps * work.PricePatternByte):
		return false
	case matched || steps <= patience:
		return matched
	}
	return m.Charge(tableSteps*work.PricePatternByte+len(name)*work.PriceNameByte) && matchInOnePass(pattern, name)
}

const byteValues = 256

// places is a set of places in a pattern. Place n follows its first n elements, not counting stars.
type places [maxPattern/64 + 1]uint64

func (p *places) add(place int)      { p[place/64] |= 1 << (place % 64) }
func (p *places) has(place int) bool { return p[place/64]&(1<<(place%64)) != 0 }

// matchInOnePass keeps the set of all places that the text so far can have led to.
func matchInOnePass(pattern, text []byte) bool {
	var stars places
	var takes [byteValues]places // where the next element matches each byte
	end := 0
	for len(pattern) > 0 {
		if pattern[0] == '*' {
			stars.add(end)
			pattern = pattern[1:]
			continue
		}
		for c := range takes {
			if _, ok := matchByte(pattern, byte(c)); ok {
				takes[c].add(end)
			}
		}
		pattern, _ = matchByte(pattern, 0)
		end++
	}
	live := places{1}
	for _, c := range text {
		var carry uint64
		for i := range end/64 + 1 {
			moving := live[i] & takes[c][i]
			live[i], carry = live[i]&stars[i]|moving<<1|carry, moving>>63
		}
	}
	return live.has(end)
}

// matchWithin gives up once it has looked at more than limit bytes of the pattern.
func matchWithin(pattern, text []byte, limit int) (matched bool, steps int) {
	var afterStar, retry []byte
	starred := false
	for ; len(text) > 0; steps++ {
		if steps > limit {
			return false, steps
		}
		if len(pattern) > 0 && pattern[0] == '*' {
			if pattern = pattern[1:]; len(pattern) == 0 {
				return true, steps
			}
			starred, afterStar, retry = true, pattern, text
			continue
		}
		rest, ok := matchByte(pattern, text[0])
		steps += max(0, len(pattern)-len(rest)-1)
		switch {
		case ok:
			pattern, text = rest, text[1:]
		case starred:
			retry = retry[1:]
			pattern, text = afterStar, retry
		default:
			return false, steps + 1
		}
	}
	for len(pattern) > 0 && pattern[0] == '*' {
		pattern, steps = pattern[1:], steps+1
	}
	return len(pattern) == 0, steps
}

// matchByte matches c against the pattern's first element, and returns the others.
func matchByte(pattern []byte, c byte) (rest []byte, ok bool) {
	switch {
	case len(pattern) == 0:
		return nil, false
	case pattern[0] == '?':
		return pattern[1:], true
	case pattern[0] == '[':
		return matchSet(pattern[1:], c)
	case pattern[0] == '\\' && len(pattern) > 1:
		return pattern[2:], pattern[1] == c
	default:
		return pattern[1:], pattern[0] == c
	}
}

// matchSet is matchByte for what follows a [. A set left open runs to the end.
func matchSet(set []byte, c byte) (rest []byte, ok bool) {
	negated := len(set) > 0 && set[0] == '^'
	if negated {
		set = set[1:]
	}
	for len(set) > 0 && set[0] != ']' {
		low, high, width := set[0], set[0], 1
		if set[0] == '\\' && len(set) > 1 {
			low, high, width = set[1], set[1], 2
		} else if len(set) > 2 && set[1] == '-' {
			low, high, width = min(set[0], set[2]), max(set[0], set[2]), 3
		}
		ok, set = ok || low <= c && c <= high, set[width:]
	}
	return set[min(1, len(set)):], ok != negated
}
