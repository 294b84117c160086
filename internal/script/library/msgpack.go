package library

import (
	"math"

	"github.com/tarrow/holdfast/internal/script/sandbox"
)

// maxPackedNesting is the depth from which cmsgpack packs a table as nil.
const maxPackedNesting = 16

func messagePackLibrary() sandbox.Library {
	return sandbox.Library{
		"pack":         pack,
		"unpack":       func(r *run) int { values, _ := unpackSome(r, math.MaxInt, 0); return r.Return(values...) },
		"unpack_one":   func(r *run) int { return unpackFrom(r, 1, r.IntArgOr(2, 0)) },
		"unpack_limit": func(r *run) int { return unpackFrom(r, r.IntArg(2), r.IntArgOr(3, 0)) },
	}
}

// The first bytes of MessagePack's formats. Each wider form of one follows the narrower.
const (
	packedFixedMap, packedFixedArray, packedFixedString = 0x80, 0x90, 0xa0
	packedNil, packedFalse, packedTrue                  = 0xc0, 0xc2, 0xc3
	packedFloat32, packedFloat64                        = 0xca, 0xcb
	packedUint8, packedInt8, packedString8              = 0xcc, 0xd0, 0xd9
	packedArray16, packedMap16, packedNegative          = 0xdc, 0xde, 0xe0
)

func pack(r *run) int {
	if r.Count() == 0 {
		r.BadArg(0, "MessagePack pack needs input.")
	}
	p := packer{r, r.NewBuffer()}
	for _, v := range r.Args(1) {
		p.pack(v, 0)
	}
	return r.Return(p.out.Value())
}

type packer struct {
	run *run
	out *sandbox.Buffer
}

// add appends a first byte, and then so many bytes of a number.
func (p packer) add(first byte, n uint64, size int) {
	for p.out.AddByte(first); size > 0; size-- {
		p.out.AddByte(byte(n >> (8 * (size - 1))))
	}
}

// addNarrowest picks the first of a format's forms, which starts at a size, that a magnitude fits in.
func (p packer) addNarrowest(first byte, size int, n, magnitude uint64) {
	for size < 8 && magnitude>>(8*size) != 0 {
		first, size = first+1, 2*size
	}
	p.add(first, n, size)
}

func (p packer) addLength(length, fixedBelow int, fixed, first byte, size int) {
	if length < fixedBelow {
		p.out.AddByte(fixed + byte(length))
	} else {
		p.addNarrowest(first, size, uint64(length), uint64(length))
	}
}

func (p packer) pack(v value, depth int) {
	switch v := v.(type) {
	case text:
		p.addLength(len(v), 32, packedFixedString, packedString8, 1)
		p.out.Add(string(v))
	case number:
		p.packNumber(sandbox.Canonical(float64(v)))
	case boolean:
		if v {
			p.out.AddByte(packedTrue)
		} else {
			p.out.AddByte(packedFalse)
		}
	case *table:
		p.packTable(v, depth)
	default:
		p.out.AddByte(packedNil)
	}
}

func (p packer) packNumber(n float64) {
	switch whole := sandbox.Truncate(n); {
	case float64(whole) != n && float64(float32(n)) == n:
		p.add(packedFloat32, uint64(math.Float32bits(float32(n))), 4)
	case float64(whole) != n:
		p.add(packedFloat64, math.Float64bits(n), 8)
	case -32 <= whole && whole < 128:
		p.out.AddByte(byte(whole))
	case whole > 0:
		p.addNarrowest(packedUint8, 1, uint64(whole), uint64(whole))
	default:
		p.addNarrowest(packedInt8, 1, uint64(whole), uint64(^whole)<<1)
	}
}

func (p packer) packTable(t *table, depth int) {
	if depth == maxPackedNesting {
		p.out.AddByte(packedNil)
		return
	}
	if count, highest, only := indexes(p.run, t); only && highest == number(count) {
		p.addLength(count, 16, packedFixedArray, packedArray16, 2)
		for i := range count {
			p.pack(t.At(p.run, i+1), depth+1)
		}
		return
	}
	count := 0
	for range t.All(p.run) {
		count++
	}
	p.addLength(count, 16, packedFixedMap, packedMap16, 2)
	for key, element := range t.All(p.run) {
		p.pack(key, depth+1)
		p.pack(element, depth+1)
	}
}

// unpackFrom returns the offset of what is left, or -1 if nothing is, and then the values.
func unpackFrom(r *run, most, offset int) int {
	if most == 0 && offset == 0 {
		values, _ := unpackSome(r, math.MaxInt, 0)
		return r.Return(values...)
	}
	values, left := unpackSome(r, most, offset)
	if offset = -1; left > 0 {
		offset = len(r.StringArg(1)) - left
	}
	return r.Return(number(offset)) + r.Return(values...)
}

func unpackSome(r *run, most, offset int) (values []value, bytesLeft int) {
	input := r.StringArg(1)
	if offset < 0 || most < 0 {
		r.Raisef("Invalid request to unpack with offset of %d and limit of %d.", offset, len(input))
	} else if offset > len(input) {
		r.Raisef("Start offset %d greater than input length %d.", offset, len(input))
	}
	u := &unpacker{r, input[offset:]}
	for u.input != "" && len(values) < most {
		if values = append(values, u.unpack(0)); len(values) == sandbox.MaxResults {
			r.Raisef("stack overflow (too many return values at once; use unpack_one or unpack_limit instead.)")
		}
	}
	return values, len(u.input)
}

type unpacker struct {
	run   *run
	input string
}

func (u *unpacker) take(size uint64) (taken string) {
	if size > uint64(len(u.input)) {
		u.run.Raisef("Missing bytes in input.")
	}
	taken, u.input = u.input[:size], u.input[size:]
	return taken
}

func (u *unpacker) unsigned(size uint64) (n uint64) {
	for _, b := range []byte(u.take(size)) {
		n = n<<8 | uint64(b)
	}
	return n
}

func (u *unpacker) unpack(depth int) value {
	if u.run.Charge(5 * sandbox.PriceValue); depth > maxNesting {
		u.run.Raisef("stack overflow (too many nested values)")
	}
	switch first := u.unsigned(1); {
	case first < packedFixedMap || first >= packedNegative:
		return number(int8(first))
	case first < packedFixedArray:
		return u.unpackMap(first-packedFixedMap, depth)
	case first < packedFixedString:
		return u.unpackArray(first-packedFixedArray, depth)
	case first < packedNil:
		return part(u.run, u.take(first-packedFixedString))
	case first == packedNil:
		return nothing
	case first == packedFalse || first == packedTrue:
		return boolean(first == packedTrue)
	case first == packedFloat32:
		return number(math.Float32frombits(uint32(u.unsigned(4))))
	case first == packedFloat64:
		return number(math.Float64frombits(u.unsigned(8)))
	case first-packedUint8 < 4:
		return number(int64(u.unsigned(1 << (first - packedUint8))))
	case first-packedInt8 < 4:
		size := uint64(1) << (first - packedInt8)
		return number(int64(u.unsigned(size)) << (64 - 8*size) >> (64 - 8*size))
	case first-packedString8 < 3:
		return part(u.run, u.take(u.unsigned(1<<(first-packedString8))))
	case first-packedArray16 < 2:
		return u.unpackArray(u.unsigned(2<<(first-packedArray16)), depth)
	case first-packedMap16 < 2:
		return u.unpackMap(u.unsigned(2<<(first-packedMap16)), depth)
	}
	u.run.Raisef("Bad data format in input.")
	return nothing
}

func (u *unpacker) unpackArray(count uint64, depth int) value {
	var elements []value
	for range count {
		elements = append(elements, u.unpack(depth+1))
	}
	return u.run.NewList(elements)
}

func (u *unpacker) unpackMap(count uint64, depth int) value {
	t := u.run.NewTable()
	for range count {
		t.Set(u.run, u.unpack(depth+1), u.unpack(depth+1))
	}
	return t
}
