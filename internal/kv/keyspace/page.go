package keyspace

import (
	"encoding/binary"
	"slices"

	"github.com/tarrow/holdfast/internal/kv/work"
)

const (
	// MaxPageWork ends a page, as soon as a key is finished.
	MaxPageWork  = work.Max / 6
	maxPageSteps = 25_000 // keys that the store passes, deleted ones included
)

// Page visits about count live records, from one position up to another, and returns
// the position to go on from. Keys never change their position, so a run of pages
// needs no state, and visits exactly once each key that is present throughout.
// Visit must not use the View, nor keep what it is given.
//
// Outside the log, the spared keys count as live whatever their deadlines. They were so when they were lent, and their deals may yet renew them.
func (v *View) Page(from, to Position, count int64, spared map[string]bool, visit func(Record)) (next Position) {
	p := page{view: v, prefix: []byte{SpaceRecord}, cursorSize: positionSize, left: count}
	p.visit = func(key, value []byte) {
		r := Record{Key: key[1+positionSize:], position: Position(p.cursor)}
		if v.read(&r, value); r.Live || !v.Logged && spared[string(r.Key)] && r.decode(value) {
			visit(r)
		}
	}
	return Position(p.read(uint64(from), uint64(to), p.keyAt(uint64(to))))
}

// page reads a bounded part of a range whose keys have a number, the cursor, after a
// prefix. It stops only between two numbers, because a cursor cannot point anywhere else.
type page struct {
	view       *View
	prefix     []byte
	cursorSize int
	visit      func(key, value []byte)

	left   int64  // keys to visit
	stopAt int    // on the meter
	cursor uint64 // of the last key seen, or of the first not to be visited
	full   bool
}

func (p *page) keyAt(cursor uint64) []byte {
	return slices.Concat(p.prefix, binary.BigEndian.AppendUint64(nil, cursor)[8-p.cursorSize:])
}

func (p *page) cursorOf(key []byte) (cursor uint64, ok bool) {
	if len(key) < len(p.prefix)+p.cursorSize {
		p.view.Fail(ErrCorrupt)
		return 0, false
	}
	for _, b := range key[len(p.prefix):][:p.cursorSize] {
		cursor = cursor<<8 | uint64(b)
	}
	return cursor, true
}

// read returns the cursor to go on from, which is to if it reached end.
func (p *page) read(from, to uint64, end []byte) (next uint64) {
	v := p.view
	p.cursor, p.stopAt = from, v.Meter.Spent()+MaxPageWork
	if v.Logged || v.Draft.Len() > 0 {
		v.scan(p.keyAt(from), end, p.add)
	} else if v.Meter.ChargeCall(work.PriceScan, 0) {
		to = p.readSome(from, to, end)
	}
	if p.full {
		return p.cursor
	}
	return to
}

// readSome ends the page early if the store has to pass many deleted keys, as it may
// after a mass deletion. It returns the cursor up to which it has read.
func (p *page) readSome(from, to uint64, end []byte) uint64 {
	store := p.view.Draft.store
	resume, err := store.ScanSome(p.keyAt(from), end, maxPageSteps, p.add)
	if p.view.Fail(err); resume == nil {
		return to
	}
	last, _ := p.cursorOf(resume)
	if last+1 < to {
		to, end = last+1, p.keyAt(last+1)
	}
	p.view.Fail(store.Scan(resume, end, p.add))
	return to
}

func (p *page) add(key, value []byte) bool {
	cursor, ok := p.cursorOf(key)
	meter := p.view.Meter
	p.full = !ok || cursor != p.cursor && (p.left <= 0 || meter.Spent() >= p.stopAt) ||
		!meter.Charge(work.PriceScanned+(len(key)+len(value))*work.PriceByteRead)
	if p.cursor = cursor; !p.full {
		p.left--
		p.visit(key, value)
	}
	return !p.full
}
