package library

import (
	"math"
	"strings"

	"github.com/tarrow/holdfast/internal/script/sandbox"
)

// The struct library packs values as C lays them out, here always as on a 64-bit little-endian machine.
func structLibrary() sandbox.Library {
	return sandbox.Library{"pack": packStruct, "unpack": unpackStruct, "size": structSize}
}

// layout reads the fields of a format.
type layout struct {
	run       *run
	format    string
	bigEndian bool
	alignment int

	// The field in hand.
	option byte
	size   int
}

func newLayout(r *run) *layout {
	format := r.StringArg(1)
	r.Charge(len(format) * 5 * sandbox.PriceValue)
	format, _, _ = strings.Cut(format, "\x00")
	return &layout{run: r, format: format, alignment: 1}
}

// next moves on to a field, and reports whether there is one.
func (l *layout) next() bool {
	for l.format != "" {
		l.option, l.format = l.format[0], l.format[1:]
		switch l.option {
		case 'b', 'B', 'x':
			l.size = 1
		case 'h', 'H':
			l.size = 2
		case 'f':
			l.size = 4
		case 'l', 'L', 'T', 'd':
			l.size = 8
		case 's':
			l.size = 0
		case 'c':
			l.size = l.count(1)
		case 'i', 'I':
			if l.size = l.count(4); l.size > 32 {
				l.run.Raisef("integral size %d is larger than limit of 32", l.size)
			}
		default:
			l.control()
			continue
		}
		return true
	}
	return false
}

func (l *layout) control() {
	switch l.option {
	case ' ':
	case '>', '<':
		l.bigEndian = l.option == '>'
	case '!':
		if l.alignment = l.count(8); l.alignment == 0 || l.alignment&(l.alignment-1) != 0 {
			l.run.Raisef("alignment %d is not a power of 2", l.alignment)
		}
	default:
		l.run.BadArg(1, "invalid format option '"+string([]byte{l.option})+"'")
	}
}

func (l *layout) count(otherwise int) (n int) {
	if !inEscape('d', byteAt(l.format, 0)) {
		return otherwise
	}
	for ; inEscape('d', byteAt(l.format, 0)); l.format = l.format[1:] {
		if n = 10*n + int(l.format[0]-'0'); n > math.MaxInt32 {
			l.run.Raisef("integral size overflow")
		}
	}
	return n
}

// padding returns how many bytes go before the field, if it would otherwise be at an offset.
func (l *layout) padding(offset int) int {
	if l.size == 0 || l.option == 'c' {
		return 0
	}
	mask := min(l.size, l.alignment) - 1
	return (mask + 1 - offset&mask) & mask
}

// shift returns the place in a number of a field's byte.
func (l *layout) shift(i int) int {
	if l.bigEndian {
		return 8 * (l.size - 1 - i)
	}
	return 8 * i
}

func packStruct(r *run) int {
	l, out := newLayout(r), r.NewBuffer()
	for arg := 2; l.next(); arg++ {
		for range l.padding(out.Len()) {
			out.AddByte(0)
		}
		switch l.option {
		case 'x':
			out.AddByte(0)
			arg--
		case 's':
			out.Add(r.StringArg(arg))
			out.AddByte(0)
		case 'c':
			s := r.StringArg(arg)
			if len(s) < l.size {
				r.BadArg(arg+1, "string too short")
			} else if l.size > 0 {
				s = s[:l.size]
			}
			out.Add(s)
		default:
			bits := l.encode(sandbox.Canonical(r.NumberArg(arg)))
			for i := range l.size {
				out.AddByte(byte(bits >> l.shift(i)))
			}
		}
	}
	return r.Return(out.Value())
}

func (l *layout) encode(n float64) uint64 {
	switch {
	case l.option == 'd':
		return math.Float64bits(n)
	case l.option == 'f' && n != n:
		return 0xffc00000
	case l.option == 'f':
		return uint64(math.Float32bits(float32(n)))
	}
	return toUnsigned(n)
}

func (l *layout) decode(field string) number {
	var bits uint64
	for i := range len(field) {
		bits |= uint64(field[i]) << l.shift(i)
	}
	switch unused := max(0, 64-8*l.size); {
	case l.option == 'd':
		return number(math.Float64frombits(bits))
	case l.option == 'f':
		return number(math.Float32frombits(uint32(bits)))
	case l.option >= 'a':
		return number(int64(bits) << unused >> unused)
	}
	return number(bits)
}

func unpackStruct(r *run) int {
	l, data, offset := newLayout(r), r.StringArg(2), r.IntArgOr(3, 1)-1
	if offset == -1 {
		r.BadArg(3, "offset must be 1 or greater")
	}
	take := func(size int) string {
		if offset < 0 || size < 0 || size > len(data)-offset {
			r.BadArg(2, "data string too short")
		}
		offset += size
		return data[offset-size : offset]
	}
	var results []value
	for l.next() {
		if len(results) == sandbox.MaxResults {
			r.Raisef("stack overflow (too many results)")
		}
		offset += l.padding(offset)
		switch field := take(l.size); {
		case l.option == 'x':
		case l.option == 's':
			size := strings.IndexByte(data[offset:], 0)
			if r.Charge(len(data) / 16); size < 0 {
				r.Raisef("unfinished string in data")
			}
			results = append(results, part(r, take(size + 1)[:size]))
		case l.option == 'c' && l.size == 0:
			results[len(results)-1] = part(r, take(previousSize(r, results)))
		case l.option == 'c':
			results = append(results, part(r, field))
		default:
			results = append(results, l.decode(field))
		}
	}
	return r.Return(append(results, number(offset+1))...)
}

func previousSize(r *run, results []value) int {
	if len(results) > 0 {
		if size, ok := r.ToNumber(results[len(results)-1]); ok {
			return int(toUnsigned(size))
		}
	}
	r.Raisef("format 'c0' needs a previous size")
	return 0
}

func structSize(r *run) int {
	size := 0
	for l := newLayout(r); l.next(); size += l.padding(size) + l.size {
		if l.option == 's' {
			r.BadArg(1, "option 's' has no fixed size")
		} else if l.option == 'c' && l.size == 0 {
			r.BadArg(1, "option 'c0' has no fixed size")
		}
	}
	return r.Return(number(size))
}
