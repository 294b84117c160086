package importer

import (
	"errors"
	"strconv"
)

// maxPacked bounds one pack. Most are a few KiB long, unless they hold a long element.
const maxPacked = 64 << 20

var errBadPack = errors.New("its packed elements cannot be decoded")

// A pack is what is left to read of a listpack, a ziplist or an intset. Each is a series of cells in one string.
// Its count of cells is not used, since that stops at 65,535.
type pack struct {
	file *rdbReader
	rest string
	next func() string // it fails the file if no cell is left
}

func (f *rdbReader) pack() *pack {
	text, fits := f.textUpTo(maxPacked)
	if !fits {
		f.value.flaw = "the file packs over 64 MiB of it in one piece; import it from a running server"
	} else if text == "" {
		f.fail(errBadPack)
	}
	return &pack{file: f, rest: text}
}

func (f *rdbReader) listpack() *pack {
	p := f.pack()
	p.next = p.listpackCell
	return p.unwrap(6)
}

func (f *rdbReader) ziplist() *pack {
	p := f.pack()
	p.next = p.ziplistCell
	return p.unwrap(10)
}

func (f *rdbReader) intset() *pack {
	p := f.pack()
	if p.more() {
		width, count := p.little(4), p.little(4)
		p.expect((width == 2 || width == 4 || width == 8) && width*count == uint64(len(p.rest)))
		p.next = func() string { return p.integer(width) }
	}
	return p
}

// unwrap takes off a header, which begins with the pack's size, and an end mark.
func (p *pack) unwrap(header uint64) *pack {
	if size := uint64(len(p.rest)); p.more() {
		p.expect(p.rest[size-1] == opEnd)
		p.rest = p.rest[:size-1]
		p.expect(p.little(4) == size)
		p.take(header - 4)
	}
	return p
}

func (p *pack) more() bool { return p.rest != "" && p.file.err == nil }

func (p *pack) expect(sound bool) {
	if !sound {
		p.file.fail(errBadPack)
	}
}

func (p *pack) take(size uint64) (text string) {
	if p.expect(size <= uint64(len(p.rest))); p.file.err == nil {
		text, p.rest = p.rest[:size], p.rest[size:]
	}
	return text
}

func (p *pack) little(size uint64) (n uint64) {
	for i, b := range []byte(p.take(size)) {
		n |= uint64(b) << (8 * i)
	}
	return n
}

// big continues the big-endian number n by size bytes.
func (p *pack) big(n, size uint64) uint64 {
	for _, b := range []byte(p.take(size)) {
		n = n<<8 | uint64(b)
	}
	return n
}

func (p *pack) integer(size uint64) string { return signedText(p.little(size), 8*size) }

// signedText spells the signed number that is in the low bits of n.
func signedText(n, bits uint64) string {
	return strconv.FormatInt(int64(n)<<(64-bits)>>(64-bits), 10)
}

func (p *pack) listpackCell() (cell string) {
	before := len(p.rest)
	switch first := p.little(1); {
	case first < 0x80:
		cell = signedText(first, 8)
	case first < 0xc0:
		cell = p.take(first & 0x3f)
	case first < 0xe0:
		cell = signedText(p.big(first, 1), 13)
	case first < 0xf0:
		cell = p.take(p.big(first&0x0f, 1))
	case first == 0xf0:
		cell = p.take(p.little(4))
	case first <= 0xf4:
		cell = p.integer([]uint64{2, 3, 4, 8}[first-0xf1])
	default:
		p.expect(false)
	}
	// The cell's size follows, seven bits to a byte. How many bytes cannot be worked out from it: older
	// servers put a zero before a size of 16,383, and newer ones do not. See journal/bugs/U40.
	size, stated := uint64(before-len(p.rest)), uint64(0)
	for stated < size && p.file.err == nil {
		stated = stated<<7 | p.little(1)&0x7f
	}
	p.expect(stated == size)
	return cell
}

func (p *pack) ziplistCell() string {
	if p.little(1) == 0xfe { // the size of the cell before
		p.take(4)
	}
	switch first := p.little(1); {
	case first < 0x40:
		return p.take(first)
	case first < 0x80:
		return p.take(p.big(first&0x3f, 1))
	case first == 0x80:
		return p.take(p.big(0, 4))
	case first >= 0xc0 && first&0x0f == 0:
		return p.integer([]uint64{2, 4, 8, 3}[first>>4-0xc])
	case first == 0xfe:
		return p.integer(1)
	case first > 0xf0 && first < 0xfe:
		return signedText(first-0xf1, 8)
	}
	p.expect(false)
	return ""
}
