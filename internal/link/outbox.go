package link

import (
	"slices"
	"time"
)

// outbox holds what is yet to be sent to a peer, or to be acknowledged by it.
type outbox struct {
	lanes      [laneCount]lane
	flying     queue[*bundle] // in the order sent; the first is never settled
	inFlight   int            // bytes
	windowed   int            // of those, the bytes of Bulk and large messages
	carried    int            // see Mesh.Carried
	line       uint64         // where the next message starts
	largeWent  bool           // the last packet was for a large message
	spareLists [][]piece      // emptied, for bundles of more pieces than they hold themselves
}

// lane is a queue of pieces of like urgency.
type lane struct {
	pieces queue[piece]
	bytes  int
}

const (
	laneControl = iota
	laneSmallResend
	laneSmall
	laneLargeResend
	laneLarge
	laneBulkResend
	laneBulk
	laneCount
)

const (
	largeMessage = 32 << 10
	pieceWeight  = 64 // the memory that a piece takes beyond its data
	// maxUnsettled bounds what was sent once, and Send's limits what was not.
	maxUnsettled = 4 * maxWindow
	// maxSends ends the resending of a piece that cannot pass, although smaller
	// packets are being acknowledged.
	maxSends = 200
	// maxSpareLists is about the packets of small messages that a busy turn sends to one peer.
	maxSpareLists = 32
)

// laneLimits are the bytes that may wait in each lane, plus one message.
var laneLimits = [laneCount]int{laneControl: 4 << 20, laneSmall: 32 << 20, laneLarge: 64 << 20, laneBulk: 16 << 20}

// bundle is the pieces that went in one packet, and in its copies.
type bundle struct {
	pieces []piece // nil once settled: acknowledged, queued again or dropped
	first  [2]piece
	sentAt time.Duration
	number uint64 // of the first copy
	size   int
	next   *bundle // of the same block
	path   *path   // that all its copies took, if there is one
	urgent bool    // its acknowledgement will not be delayed
	// patient says that its acknowledgement may wait for a heartbeat.
	patient bool
	// paced and windowed say which limits it counts against.
	paced, windowed bool
	acked           bool
}

func (l *lane) push(p piece) {
	l.pieces.push(p)
	l.bytes += len(p.data) + pieceWeight
}

func (l *lane) pop() {
	l.bytes -= len(l.pieces.at(0).data) + pieceWeight
	l.pieces.pop()
}

func (l *lane) drop() {
	l.pieces.at(0).release(false)
	l.pop()
}

func (o *outbox) add(now time.Duration, class Class, message []byte, flow *Flow) bool {
	index := laneControl
	switch {
	case class == Bulk:
		index = laneBulk
	case class == CatchUp:
		index, class = laneLarge, Data
	case len(message) > largeMessage:
		index = laneLarge
	case class == Data:
		index = laneSmall
	}
	if o.lanes[index].bytes > laneLimits[index] || o.inFlight+o.lanes[laneSmallResend].bytes+o.lanes[laneLargeResend].bytes > maxUnsettled {
		return false
	}
	o.lanes[index].push(piece{data: message, start: o.line, total: uint32(len(message)), queuedAt: now, flow: flow, class: class, large: index == laneLarge})
	if flow != nil {
		flow.Held += len(message)
	}
	o.line += extent(message)
	return true
}

// The lanes that may share a packet, in the order in which they fill it. Small
// messages keep to small packets, which are cheap to copy.
var (
	controlLanes = []int{laneControl}
	smallLanes   = []int{laneControl, laneSmallResend, laneSmall}
	largeLanes   = []int{laneLargeResend, laneLarge}
	resendLanes  = []int{laneSmallResend, laneLargeResend, laneBulkResend}
	bulkLanes    = []int{laneBulkResend, laneBulk}
)

func (o *outbox) waiting(lanes []int) bool {
	return slices.ContainsFunc(lanes, func(index int) bool { return o.lanes[index].bytes > 0 })
}

// ifWaiting returns the lanes, unless they are empty.
func (o *outbox) ifWaiting(lanes []int) []int {
	if o.waiting(lanes) {
		return lanes
	}
	return nil
}

func (o *outbox) queued() bool {
	return o.waiting(smallLanes) || o.waiting(largeLanes) || o.waiting(bulkLanes)
}

func (o *outbox) smallBytes() int { return o.lanes[laneSmall].bytes + o.lanes[laneSmallResend].bytes }

func (o *outbox) empty() bool { return o.flying.size == 0 && !o.queued() }

// nextLanes chooses what goes next when anything may. Large and small messages
// take turns, so that neither can hold up the other.
func (o *outbox) nextLanes() []int {
	small, large := o.waiting(smallLanes), o.waiting(largeLanes)
	o.largeWent = large && !(small && o.largeWent) && !o.waiting(controlLanes)
	switch {
	case o.largeWent:
		return largeLanes
	case small:
		return smallLanes
	default:
		return bulkLanes
	}
}

// fill moves pieces from the lanes into a packet of at most room bytes, and puts
// them in flight. The bundle is nil if nothing fitted.
func (o *outbox) fill(now time.Duration, packet []byte, room int, lanes []int) ([]byte, *bundle) {
	var b *bundle
	for _, index := range lanes {
		l := &o.lanes[index]
		for l.bytes > 0 && room-len(packet) >= maxPieceHeader+minFragment {
			if l.pieces.at(0).cancelled() {
				l.drop()
				continue
			}
			if b == nil {
				b = &bundle{sentAt: now}
				b.pieces = b.first[:0]
			}
			p := *l.pieces.at(0)
			if fits := room - len(packet) - maxPieceHeader; len(p.data) > fits {
				p = l.pieces.at(0).cut(fits)
				l.bytes -= fits
			} else {
				l.pop()
			}
			if last := len(o.spareLists) - 1; len(b.pieces) == len(b.first) && last >= 0 {
				b.pieces, o.spareLists = append(o.spareLists[last], b.pieces...), o.spareLists[:last]
			}
			b.pieces = append(b.pieces, p)
			packet = p.append(packet)
		}
	}
	if b == nil {
		return packet, nil
	}
	// The kernel sends a run of packets of one size far more cheaply.
	if room-len(packet) < maxPieceHeader+minFragment {
		packet = pad(packet, room)
	}
	b.size = len(packet) + sealOverhead
	o.flying.push(b)
	o.inFlight += b.size
	last := b.pieces[len(b.pieces)-1]
	b.paced, b.windowed = last.class >= Data, last.class == Bulk || last.large
	if b.windowed {
		o.windowed += b.size
	}
	return packet, b
}

// oldest returns the bundle that has been in flight longest, if any.
func (o *outbox) oldest() *bundle {
	if o.flying.size == 0 {
		return nil
	}
	return *o.flying.at(0)
}

// settle takes a bundle out of flight.
func (o *outbox) settle(b *bundle) {
	if b.pieces == nil {
		return
	}
	if len(b.pieces) > len(b.first) && len(o.spareLists) < maxSpareLists {
		o.spareLists = append(o.spareLists, slices.Delete(b.pieces, 0, len(b.pieces)))
	}
	b.pieces, b.first = nil, [2]piece{}
	o.inFlight -= b.size
	if b.windowed {
		o.windowed -= b.size
	}
	for o.flying.size > 0 && o.oldest().pieces == nil {
		o.flying.pop()
	}
}

// deliver settles a bundle that has been acknowledged.
func (o *outbox) deliver(b *bundle) {
	for i := range b.pieces {
		p := &b.pieces[i]
		if p.release(true); p.large {
			o.carried += len(p.data)
		}
	}
	o.settle(b)
}

// requeue queues a bundle's pieces again, to be cut to whatever size then passes.
func (o *outbox) requeue(b *bundle) {
	for _, p := range b.pieces {
		p.sends++
		switch {
		case p.sends >= maxSends:
			p.release(false)
		case p.class == Bulk:
			o.lanes[laneBulkResend].push(p)
		case p.large:
			o.lanes[laneLargeResend].push(p)
		case p.class == Control:
			o.lanes[laneControl].push(p)
		default:
			o.lanes[laneSmallResend].push(p)
		}
	}
	o.settle(b)
}

// dropOlderThan gives up on the messages queued before cutoff.
func (o *outbox) dropOlderThan(cutoff time.Duration) {
	for index := range o.lanes {
		l := &o.lanes[index]
		for l.bytes > 0 && l.pieces.at(0).queuedAt < cutoff {
			l.drop()
		}
	}
	var stale []*bundle
	for i := range o.flying.size {
		b, newest := *o.flying.at(i), longAgo
		for _, p := range b.pieces {
			newest = max(newest, p.queuedAt)
		}
		if newest < cutoff {
			stale = append(stale, b)
		}
	}
	for _, b := range stale {
		for i := range b.pieces {
			b.pieces[i].release(false)
		}
		o.settle(b)
	}
}
