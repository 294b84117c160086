package resp

import (
	"bytes"
	"strconv"
	"strings"
)

const (
	spaces        = " \t\r"
	errUnbalanced = ProtocolError("unbalanced quotes in request")
)

// parseInline splits a command typed by hand, with Redis's rules for quotes. After ErrWait it begins again.
func (p *Parser) parseInline(line []byte) (err error) {
	p.data, p.ends, line = p.data[:0], p.ends[:0], bytes.TrimLeft(line, spaces)
	for len(line) > 0 {
		if err = grow(p, &p.data, len(line), 1); err == nil {
			err = grow(p, &p.ends, 1, argumentOverhead)
		}
		if err != nil {
			return err
		}
		if p.skipping != nil {
			break
		}
		if p.data, line, err = appendWord(p.data, line); err != nil {
			return err
		}
		line = bytes.TrimLeft(line, spaces)
		p.addToName(p.data)
		p.pastName = true
		if p.ends = append(p.ends, len(p.data)); len(p.ends) > p.Limits.Arguments {
			p.skip(ErrTooLarge)
		}
	}
	p.state = betweenCommands
	return nil
}

// appendWord moves the first word of line to word. A word ends at a space or
// with its first quoted part.
func appendWord(word, line []byte) (_, rest []byte, err error) {
	end := bytes.IndexAny(line, spaces+`"'`)
	if end < 0 {
		return append(word, line...), nil, nil
	}
	word = append(word, line[:end]...)
	quote, line := line[end], line[end+1:]
	if strings.IndexByte(spaces, quote) >= 0 {
		return word, line, nil
	}
	for len(line) > 0 && line[0] != quote {
		next, width := unescape(line, quote)
		word, line = append(word, next), line[width:]
	}
	if len(line) == 0 || len(line) > 1 && strings.IndexByte(spaces, line[1]) < 0 {
		return nil, nil, errUnbalanced
	}
	return word, line[1:], nil
}

// unescape returns the first byte of some quoted text, and how many bytes
// spell it.
func unescape(text []byte, quote byte) (value byte, width int) {
	if text[0] != '\\' || len(text) < 2 || quote == '\'' && text[1] != '\'' {
		return text[0], 1
	}
	if text[1] == 'x' && len(text) >= 4 {
		if n, err := strconv.ParseUint(string(text[2:4]), 16, 8); err == nil {
			return byte(n), 4
		}
	}
	if i := strings.IndexByte("nrtba", text[1]); i >= 0 {
		return "\n\r\t\b\a"[i], 2
	}
	return text[1], 2
}
