package library

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/tarrow/holdfast/internal/script/sandbox"
)

const priceDirective = 400

// directive is one of a format's conversions, such as %-8.3f.
type directive struct {
	flags            string
	width, precision int // the latter is -1 if it was left out
	verb             byte
}

func format(r *run) int {
	template, out := r.StringArg(1), r.NewBuffer()
	for arg := 1; ; {
		literal, rest, found := strings.Cut(template, "%")
		if out.Add(literal); !found {
			return r.Return(out.Value())
		}
		if byteAt(rest, 0) == '%' {
			out.AddByte('%')
			template = rest[1:]
			continue
		}
		if arg++; arg > r.Count() {
			r.BadArg(arg, "no value")
		}
		var d directive
		if template = d.read(r, rest); d.verb == 'q' {
			quote(out, r.StringArg(arg))
		} else {
			out.Add(d.convert(r, arg))
		}
	}
}

// read returns what follows the directive.
func (d *directive) read(r *run, s string) string {
	r.Charge(priceDirective)
	const mostFlags = 5
	head := s[:min(len(s), mostFlags+1)]
	if d.flags = head[:len(head)-len(strings.TrimLeft(head, "-+ #0"))]; len(d.flags) > mostFlags {
		r.Raisef("invalid format (repeated flags)")
	}
	s, d.precision = s[len(d.flags):], -1
	twoDigits := func() (n int) {
		for i := 0; i < 2 && inEscape('d', byteAt(s, 0)); i++ {
			n, s = 10*n+int(s[0]-'0'), s[1:]
		}
		return n
	}
	if d.width = twoDigits(); byteAt(s, 0) == '.' {
		s = s[1:]
		d.precision = twoDigits()
	}
	if d.verb = byteAt(s, 0); inEscape('d', d.verb) {
		r.Raisef("invalid format (width or precision too long)")
	}
	return s[min(1, len(s)):]
}

func (d *directive) convert(r *run, arg int) string {
	switch d.verb {
	case 'c':
		s, _, _ := strings.Cut(d.pad(string([]byte{byte(sandbox.Truncate(r.NumberArg(arg)))})), "\x00")
		return s
	case 'd', 'i':
		n := sandbox.Truncate(r.NumberArg(arg))
		if n == 0 && d.precision == 0 && strings.Contains(d.flags, "+") { // no digits, and Go would drop the sign too
			return d.pad("+")
		}
		return d.inGo('d', n)
	case 'o', 'u', 'x', 'X':
		r.Charge(2 * priceDirective)
		return d.unsigned(toUnsigned(r.NumberArg(arg)))
	case 'e', 'E', 'f', 'g', 'G':
		return d.float(r, r.NumberArg(arg))
	case 's':
		s := r.StringArg(arg)
		if d.precision >= 0 {
			s = s[:min(len(s), d.precision)]
		}
		if len(s) < 100 { // C sees only the shorter ones
			s, _, _ = strings.Cut(s, "\x00")
		}
		return d.pad(s)
	}
	r.Raisef("invalid option '%%%s' to 'format'", strings.Trim(string([]byte{d.verb}), "\x00"))
	return ""
}

// unsigned adjusts the directive where Go would differ from C.
func (d *directive) unsigned(n uint64) string {
	has := func(flag string) bool { return strings.Contains(d.flags, flag) }
	switch {
	case d.verb == 'u':
		d.verb = 'd'
	case !has("#"):
	case n == 0 && d.verb == 'o' && d.precision == 0:
		d.precision = 1
	case n != 0 && d.verb != 'o' && has("0") && !has("-") && d.precision < 0:
		d.width -= len("0x")
	}
	if d.flags = strings.NewReplacer("+", "", " ", "").Replace(d.flags); n == 0 {
		d.flags = strings.ReplaceAll(d.flags, "#", "")
	}
	return d.inGo(d.verb, n)
}

// toUnsigned converts a number as C does on x86.
func toUnsigned(n float64) uint64 {
	if n >= 1<<63 {
		return uint64(sandbox.Truncate(n-1<<63)) ^ 1<<63
	}
	return uint64(sandbox.Truncate(n))
}

func (d *directive) float(r *run, n float64) string {
	if n != n || math.IsInf(n, 0) {
		s := r.FormatNumber(n, 1)
		if n > 0 && strings.Contains(d.flags, "+") {
			s = "+" + s
		}
		if d.verb < 'a' {
			s = strings.ToUpper(s)
		}
		return d.pad(s)
	}
	if d.precision < 0 {
		d.precision = 6
	}
	_, exponent := math.Frexp(n)
	r.Charge(500 + 60*max(exponent, -exponent)) // exact digits take long arithmetic
	return d.inGo(d.verb, n)
}

func (d *directive) inGo(verb byte, n any) string {
	layout := "%" + d.flags
	if d.width > 0 {
		layout += strconv.Itoa(d.width)
	}
	if d.precision >= 0 {
		layout += "." + strconv.Itoa(d.precision)
	}
	return fmt.Sprintf(layout+string(rune(verb)), n)
}

// pad counts bytes, where Go would count characters.
func (d *directive) pad(s string) string {
	padding := strings.Repeat(" ", max(0, d.width-len(s)))
	if strings.Contains(d.flags, "-") {
		return s + padding
	}
	return padding + s
}

func quote(out *sandbox.Buffer, s string) {
	out.AddByte('"')
	for i := range len(s) {
		switch c := s[i]; c {
		case '"', '\\', '\n':
			out.AddByte('\\')
			out.AddByte(c)
		case '\r':
			out.Add(`\r`)
		case 0:
			out.Add(`\000`)
		default:
			out.AddByte(c)
		}
	}
	out.AddByte('"')
}
