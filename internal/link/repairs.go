package link

import (
	"encoding/binary"
	"time"
)

// At 30% loss a packet needs seven copies to be safe, which a busy link cannot pay
// for. There, each packet goes once and repairs follow it (code.go). They are shared
// among the packets, so about one for each is enough.

const (
	// A turn's repairs go on until a loss is this unlikely to be left. The next turn's
	// lower that again, and if none comes the rest are sent anyway.
	turnRisk = 0.05
	// A node that is short of processor time sends little more than it would have to resend.
	strainedRisk = 0.3
	// repairEvery puts repairs among the packets of a long turn, while they can reach them.
	repairEvery = maxSpan / 4
	// lossyRisk is the least for which a path's packets are coded, if there is another path.
	lossyRisk = 0.01
	// staleSlacks is the age, in slacks, at which a symbol is left to be resent.
	staleSlacks = 4
)

// encoder holds the symbols that a repair may yet cover.
type encoder struct {
	symbols [maxSpan]symbol // a ring, by serial number
	// deficit[i] is the chance that the peer needs i more repairs.
	deficit    [maxSpan / 2]float64
	space      int // of the last packet
	unrepaired int // symbols since repairs were last weighed
	lastAt     time.Duration
	finishAt   time.Duration // when to stop hoping for another turn
}

type symbol struct {
	data   []byte
	bundle *bundle
}

// coding is a peer's use of the code, in both directions. Its buffers last only
// while they are used.
type coding struct {
	interval     time.Duration // between packets of messages, smoothed
	bundleAt     time.Duration
	next         uint64 // serial number
	repairs      uint16 // sent so far; each is its own seed
	encoder      *encoder
	decoder      *decoder
	decoderFedAt time.Duration
}

// busy reports whether another packet can be expected well before one would be late.
func (p *peer) busy() bool { return p.coding.interval < p.routes.slack/2 }

// noteBundle limits each interval, so that one pause is soon forgotten.
func (p *peer) noteBundle(now time.Duration) {
	c := &p.coding
	c.interval += (min(now-c.bundleAt, 4*p.routes.slack) - c.interval) / 16
	c.bundleAt = now
}

// shouldCode says whether repairs would serve better than copies. A clean path's one
// copy by another way is against its being cut, and stays.
func (p *peer) shouldCode(now time.Duration) bool {
	r := &p.routes
	return len(r.plan) > 1 && p.busy() && !p.silent(now) && (min(r.risk, r.riskAgain) > lossyRisk || r.plan[1] == r.best)
}

func appendCodedHeader(b []byte, first uint64, count int, seed uint16) []byte {
	b = binary.AppendUvarint(append(b, frameCoded), first)
	return binary.BigEndian.AppendUint16(append(b, byte(count)), seed)
}

// fillSymbol is outbox.fill for a coded packet.
//
// A symbol names a receipt: a packet number that is never sent, and that the peer
// reports as arrived if it recovers the symbol. So the messages are acknowledged, and
// the path is still known to have lost them.
func (p *peer) fillSymbol(now time.Duration, packet []byte, space int, lanes []int) ([]byte, *bundle) {
	c := &p.coding
	coded := appendCodedHeader(packet, c.next, 0, 0)
	start := len(coded)
	coded = binary.AppendUvarint(pad(coded, start+checksumSize), p.ledger.next())
	coded, b := p.outbox.fill(now, coded, space, lanes)
	if b == nil {
		return packet, nil
	}
	b.coded = true
	p.ledger.add(record{sentAt: now, path: p.routes.best, bundle: b, receipt: true})
	sealSymbol(coded[start:])

	if c.encoder == nil {
		c.encoder = &encoder{deficit: [maxSpan / 2]float64{1}}
	}
	e := c.encoder
	if space < e.space {
		// Large packets are in doubt, and a repair is as large as its largest symbol.
		for i := range e.symbols {
			e.symbols[i].bundle = nil
		}
	}
	e.space = space
	s := &e.symbols[c.next%maxSpan]
	s.data, s.bundle = append(s.data[:0], coded[start:]...), b
	c.next++
	e.noteSymbol(p.routes.risk)
	e.lastAt, e.finishAt = now, now+p.routes.slack*3/4
	return coded, b
}

// noteSymbol raises the deficit by one, with the chance that the symbol is lost.
func (e *encoder) noteSymbol(risk float64) {
	e.unrepaired++
	d := &e.deficit
	for i := len(d) - 2; i >= 0; i-- {
		d[i], d[i+1] = d[i]*(1-risk), d[i+1]+d[i]*risk
	}
}

// noteRepair lowers the deficit by one, unless the repair is lost too.
func (e *encoder) noteRepair(risk float64) {
	d := &e.deficit
	for i := 1; i < len(d); i++ {
		d[i-1], d[i] = d[i-1]+d[i]*(1-risk), d[i]*risk
	}
}

// sendRepairs sends those that are due, and returns when there will be more.
func (p *peer) sendRepairs(now time.Duration, turnEnds bool) (next time.Duration) {
	e := p.coding.encoder
	if e == nil {
		return never
	}
	goal := turnRisk
	switch finish := now >= e.finishAt; {
	case finish:
		goal, e.finishAt = acceptableRisk, never
	case e.unrepaired == 0, e.unrepaired < repairEvery && !turnEnds:
		return e.finishAt
	}
	if p.strained(now) {
		goal = strainedRisk
	}
	first := p.oldestToRepair(now)
	for sent := 0; 1-e.deficit[0] > goal && first < p.coding.next && sent < maxCopies*max(1, e.unrepaired); sent++ {
		if !p.sendRepair(now, first) {
			break
		}
		e.noteRepair(p.routes.riskAgain)
	}
	e.unrepaired = 0
	if e.finishAt == never {
		e.deficit = [len(e.deficit)]float64{1} // what is still lost will be resent
	}
	return e.finishAt
}

// oldestToRepair leaves out the symbols that have arrived, or have had their chances.
func (p *peer) oldestToRepair(now time.Duration) uint64 {
	c := &p.coding
	first := c.next - min(c.next, maxSpan)
	for ; first < c.next; first++ {
		if b := c.encoder.symbols[first%maxSpan].bundle; b != nil && !b.acked && now-b.sentAt <= staleSlacks*p.routes.slack {
			break
		}
	}
	return first
}

// sendRepair reports whether the budgets allowed one.
func (p *peer) sendRepair(now time.Duration, first uint64) bool {
	c, plan := &p.coding, p.routes.plan
	way := plan[len(plan)-1-int(c.repairs)%max(1, len(plan)-1)]
	if p.window.spare.level <= 0 {
		p.window.round.wanting = true
		return false
	}
	if !p.mesh.purse.buyOne(way) {
		return false
	}
	c.repairs++
	var factors [maxSpan]byte
	sum := newEquation(first, c.repairs, factors[:c.next-first])
	plain := appendCodedHeader(append(p.mesh.plain[:0], 0), first, len(sum.factors), c.repairs)
	sum.data = plain[len(plain):] // no symbol's own header was shorter, so it fits
	for i, factor := range sum.factors {
		sum.add(factor, c.encoder.symbols[(first+uint64(i))%maxSpan].data)
	}
	plain = plain[:len(plain)+len(sum.data)]
	if way.size.rung < rungFor(len(plain)) {
		way = p.routes.best
	}
	p.emit(plain, record{sentAt: now, path: way, rung: rungFor(len(plain))})
	p.window.spend(len(plain) + sealOverhead + packetCost)
	p.counters.Repairs++
	return true
}

// receiveCoded reads the header of a coded frame. It leaves a symbol's own frames to
// be read like any others.
func (p *peer) receiveCoded(now time.Duration, r reader) {
	first, count, seed := r.number(), int(r.UpTo(maxSpan)), r.Fixed(2)
	if r.Failed() {
		return
	}
	c := &p.coding
	c.decoderFedAt = now
	if c.decoder == nil {
		c.decoder = new(decoder)
	}
	recovered := func(symbol []byte) { p.receiveRecovered(now, symbol) }
	if count > 0 {
		c.decoder.takeRepair(first, count, binary.BigEndian.Uint16(seed), r.Rest(), recovered)
		return
	}
	c.decoder.takeSymbol(first, r.Peek(), recovered)
	r.Fixed(checksumSize)
	r.number() // the receipt, which only a recovered symbol needs
}

func (p *peer) receiveRecovered(now time.Duration, symbol []byte) {
	r := newReader(symbol[checksumSize:])
	p.arrivals.mark(r.number())
	p.arrivals.ackBy(now + ackDelay)
	p.counters.Recovered++
	for r.More() {
		if frame := r.Fixed(1)[0]; carriesPiece(frame) {
			p.receivePiece(now, r, frame)
		} else {
			r.Rest()
		}
	}
}

// release frees the buffers of a direction that no longer uses the code.
func (c *coding) release(now time.Duration) {
	if c.encoder != nil && now-c.encoder.lastAt > memory {
		c.encoder = nil
	}
	if now-c.decoderFedAt > memory {
		c.decoder = nil
	}
}
