package link

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"

	"github.com/klauspost/reedsolomon"
)

// The erasure code is a sliding one, in the manner of RFC 8681. The contents of a
// packet are a symbol, with a serial number. A repair is a random linear combination,
// over GF(256), of the last few symbols, so it can stand in for any one of them.
// No block has to fill first, and a repair of a single symbol is just a copy.
//
//	coded frame   first count seed:2 data     a symbol if count is 0, else a repair
//	symbol        checksum:4 receipt frame...
//
// Shorter symbols are extended with zeros, which read as padding.

const (
	// maxSpan is how many symbols one repair may cover.
	maxSpan = 32
	// decoderSlots is how far symbols may be reordered, and still be of use.
	decoderSlots = 1024
	checksumSize = 4
)

var (
	field      reedsolomon.LowLevel
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// checksum guards against a fault in the arithmetic, which the packets' own tags
// cannot see. A symbol that fails it counts as lost.
func checksum(symbol []byte) uint32 {
	return crc32.Checksum(bytes.TrimRight(symbol[checksumSize:], "\x00"), castagnoli)
}

func sealSymbol(symbol []byte) { binary.BigEndian.PutUint32(symbol, checksum(symbol)) }

func intact(symbol []byte) bool {
	return len(symbol) > checksumSize && binary.BigEndian.Uint32(symbol) == checksum(symbol)
}

// equation says that data is the sum of factors[i] times symbol first+i.
type equation struct {
	first   uint64
	factors []byte
	data    []byte
}

// newEquation draws the factors that both ends derive from a repair's header.
func newEquation(first uint64, seed uint16, factors []byte) equation {
	random := rand.NewPCG(first, uint64(seed))
	for i := range factors {
		factors[i] = byte(1 + random.Uint64()%255)
	}
	return equation{first: first, factors: factors}
}

// add adds a multiple of a symbol to the data. In this field that also subtracts it.
func (e *equation) add(factor byte, symbol []byte) {
	e.data = pad(e.data, len(symbol))
	field.GalMulSliceXor(factor, symbol, e.data)
}

// normalize drops the symbols at either end that play no part, and makes the first
// factor 1. It reports whether any symbol is left.
func (e *equation) normalize() bool {
	rest := bytes.TrimLeft(e.factors, "\x00")
	e.first += uint64(len(e.factors) - len(rest))
	if e.factors = bytes.TrimRight(rest, "\x00"); len(e.factors) == 0 {
		return false
	}
	if inverse := reedsolomon.Inv(e.factors[0]); inverse != 1 {
		field.GalMulSlice(inverse, e.factors, e.factors)
		field.GalMulSlice(inverse, e.data, e.data)
	}
	return true
}

// decoder recovers lost symbols, by Gaussian elimination as their repairs arrive.
type decoder struct {
	slots  [decoderSlots]slot
	solved []uint64 // symbols that are known, and not yet taken out of the equations
}

// slot holds a symbol, or else at most one equation that begins with it.
type slot struct {
	serial   uint64
	symbol   []byte
	equation *equation
}

// slot returns nil for a serial number that a later one has displaced.
func (d *decoder) slot(serial uint64) *slot {
	s := &d.slots[serial%decoderSlots]
	if s.serial < serial {
		*s = slot{serial: serial}
	}
	if s.serial != serial {
		return nil
	}
	return s
}

// takeSymbol and takeRepair keep what they are given, and pass on each symbol that it
// lets them recover.
func (d *decoder) takeSymbol(serial uint64, symbol []byte, recovered func([]byte)) {
	if s := d.slot(serial); s != nil && s.symbol == nil {
		s.symbol, d.solved = symbol, append(d.solved, serial)
		d.substitute(recovered)
	}
}

func (d *decoder) takeRepair(first uint64, count int, seed uint16, data []byte, recovered func([]byte)) {
	missing := false
	for serial := first; serial < first+uint64(count); serial++ {
		s := d.slot(serial)
		if s == nil {
			return
		}
		missing = missing || s.symbol == nil
	}
	if missing {
		e := newEquation(first, seed, make([]byte, count))
		e.data = data
		d.place(&e, recovered)
		d.substitute(recovered)
	}
}

// place reduces an equation until it solves a symbol, finds a free slot, or is spent.
func (d *decoder) place(e *equation, recovered func([]byte)) {
	for d.removeKnown(e); e.normalize(); d.removeKnown(e) {
		s := d.slot(e.first)
		switch {
		case s == nil:
			return
		case len(e.factors) == 1:
			if intact(e.data) {
				s.symbol, d.solved = e.data, append(d.solved, e.first)
				recovered(e.data)
			}
			return
		case s.equation == nil:
			s.equation = e
			return
		case len(e.factors) < len(s.equation.factors):
			// The shorter one stays, so that no symbol waits for later ones that it does not need.
			e, s.equation = s.equation, e
		}
		field.GalMulSliceXor(1, s.equation.factors, e.factors)
		e.add(1, s.equation.data)
	}
}

func (d *decoder) removeKnown(e *equation) {
	for i, factor := range e.factors {
		if s := d.slot(e.first + uint64(i)); factor != 0 && s != nil && s.symbol != nil {
			e.add(factor, s.symbol)
			e.factors[i] = 0
		}
	}
}

// substitute places anew each equation that holds a symbol which has become known.
func (d *decoder) substitute(recovered func([]byte)) {
	for len(d.solved) > 0 {
		serial := d.solved[len(d.solved)-1]
		d.solved = d.solved[:len(d.solved)-1]
		for back := range min(serial+1, maxSpan) {
			s := d.slot(serial - back)
			if s != nil && s.equation != nil && back < uint64(len(s.equation.factors)) && s.equation.factors[back] != 0 {
				e := s.equation
				s.equation = nil
				d.place(e, recovered)
			}
		}
	}
}
