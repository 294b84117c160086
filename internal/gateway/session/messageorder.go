package session

import (
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/kv"
)

// A connection's messages keep their order, and follow its earlier writes, although its slots run side by side.
//
// A script or transaction may publish only in its turn, when every earlier request is answered or is ahead of it in its batch.
// Out of turn it is sent as kv.Tentative, since most scripts publish nothing. One that does is put off until its turn.
//
// Its messages may still be in their group's outbox when it is answered. So the session keeps their IDs, and its next
// write names them, as kv.Request.After. A PUBLISH waits for them itself, since its text may not be stored.

const (
	// checkFrom is how many IDs a session keeps before it asks which of them it may forget, and maxChecks how many it asks about at once.
	checkFrom, maxChecks = 32, 256
	// A PUBLISH asks again at once so many times, which is usually enough, and then after patientPause.
	quickAwaits = 4
	// Each turn takes a round of consensus. A session reads ahead only as many as fit in turnsAheadFor, or the later
	// ones would run out of time. Until it has timed a round, it reads ahead firstTurnsAhead.
	turnsAheadFor, firstTurnsAhead = StartWithin / 2, 3
)

// messageOrder is a session's part of this.
type messageOrder struct {
	putOff   []*slotBatch // that are empty, and whose first waiting request needs its turn
	unposted []queuedMessage
	checks   int // under way

	// These count the changes of slot among the unanswered requests that seem to publish. Input is held behind lastTurn.
	turns    int
	turnSlot uint16
	lastTurn *request
	round    time.Duration // about the longest that such a request has lately taken, or zero

	awaiting bool
	awaits   int           // that have failed in a row
	awaitAt  time.Duration // when to try again, or zero
}

// queuedMessage is one that is not known to have been posted.
type queuedMessage struct {
	kv.MessageID
	writtenIn uint16 // the slot
}

func (p *pipeline) needOrder() *messageOrder {
	if p.order == nil {
		p.order = new(messageOrder)
	}
	return p.order
}

// noteTurn is called for each request that may publish, once it is in the outbox. A wrong guess costs only time.
func (p *pipeline) noteTurn(r *request) {
	switch o := p.needOrder(); {
	case p.unanswered == 1:
		o.turns, o.turnSlot = 0, r.data.Slot
	case r.data.Slot != o.turnSlot && r.data.MentionsPublish():
		if o.turns, o.turnSlot = o.turns+1, r.data.Slot; o.turns >= o.turnsAhead() {
			o.turns, o.lastTurn, r.reusable = 0, r, false
		}
	}
}

func (o *messageOrder) turnsAhead() int {
	if o.round == 0 {
		return firstTurnsAhead
	}
	return int(turnsAheadFor / o.round)
}

// timeRound is called for each batch as it completes.
func (p *pipeline) timeRound(b *slotBatch) {
	if o := p.order; o != nil && b.mayPublishNow() {
		o.round = max(p.now-b.submittedAt, o.round-o.round/8, 1)
	}
}

func (o *messageOrder) holdsInput() bool {
	if o == nil {
		return false
	}
	if o.lastTurn != nil && o.lastTurn.state == answered {
		o.lastTurn = nil
	}
	return o.lastTurn != nil
}

// firstInTurn returns the request that may publish now, if there is any need to know it.
func (p *pipeline) firstInTurn() *request {
	if p.order == nil || !p.announced.areDone() {
		return nil
	}
	return p.first.nextUnanswered()
}

// nextUnanswered returns the request itself, or else the first after it that has no reply.
func (r *request) nextUnanswered() *request {
	for r != nil && r.state == answered {
		r = r.next
	}
	return r
}

// needsTurn is also true of a request that may be too large to be part of a batch.
func (r *request) needsTurn() bool {
	return r.publishes || r.mayPublish && len(r.data.Body) > maxBatchBytes
}

func (b *slotBatch) mayPublishNow() bool {
	r := b.requests.head
	for r != nil && (!r.mayPublish || r.tentative) {
		r = r.behind
	}
	return r != nil
}

// putOffFirst takes the group's word that the first of a batch's remaining requests publishes. The same script is
// expected to do so again, or each would be sent once in vain, with all that follow it.
func (b *slotBatch) putOffFirst() {
	scripts := b.requests.head.data.ScriptsHash()
	for r := b.requests.head; r != nil; r = r.behind {
		r.publishes = r.publishes || r.mayPublish && r.data.ScriptsHash() == scripts
	}
}

// resumePutOff reports whether any batch is to be submitted, once those that need wait no longer have joined them.
func (p *pipeline) resumePutOff() bool {
	if len(p.unsubmitted) == 0 && p.order != nil && len(p.order.putOff) > 0 {
		inTurn := p.firstInTurn()
		p.order.putOff = slices.DeleteFunc(p.order.putOff, func(b *slotBatch) bool {
			first := b.waiting.head
			resumes := first == inTurn || first.state == answered || p.abandoned
			if resumes {
				p.unsubmitted = append(p.unsubmitted, b)
			}
			return resumes
		})
	}
	return len(p.unsubmitted) > 0
}

// messagesBefore returns kv.Request.After for a write. It leaves out what was written in the same slot, whose order the groups keep.
func (p *pipeline) messagesBefore(slot uint16) (after []byte) {
	for _, m := range p.order.unposted {
		if m.writtenIn != slot {
			after = kv.AppendMessageID(after, m.MessageID)
		}
	}
	return after
}

// keepMessageIDs takes a reply that has some, and returns the client's. An ID that the new messages will follow need not be named again.
func (p *pipeline) keepMessageIDs(r *request, reply []byte) []byte {
	reply, queued, followed := kv.DetachMessageIDs(reply, p.host.Cluster().Groups)
	p.needOrder().forget(append(followed, queued...)...)
	for _, id := range queued {
		p.order.unposted = append(p.order.unposted, queuedMessage{id, r.data.Slot})
	}
	if len(p.order.unposted) >= checkFrom && p.order.checks == 0 {
		p.checkUnposted()
	}
	return reply
}

// forget drops some IDs, and the earlier ones of their slots and sources.
func (o *messageOrder) forget(ids ...kv.MessageID) {
	upTo := map[kv.MessageID]int64{}
	for _, id := range ids {
		from := kv.MessageID{Slot: id.Slot, Source: id.Source}
		upTo[from] = max(upTo[from], id.Number)
	}
	o.unposted = slices.DeleteFunc(o.unposted, func(m queuedMessage) bool {
		return m.Number <= upTo[kv.MessageID{Slot: m.Slot, Source: m.Source}]
	})
}

// checkUnposted moves those that it asks about to the end, so the IDs for a group that is down keep no others from being checked.
func (p *pipeline) checkUnposted() {
	o := p.order
	o.checks = min(len(o.unposted), maxChecks)
	asked := o.unposted[:o.checks]
	o.unposted = slices.Concat(o.unposted[o.checks:], asked)
	var posted []kv.MessageID
	for _, m := range asked {
		p.host.Submit(&Call{Request: kv.CheckPosted(m.MessageID), Arrived: p.now, done: func(reply []byte) {
			if kv.WasPosted(reply) {
				posted = append(posted, m.MessageID)
			}
			if o.checks--; o.checks == 0 {
				o.forget(posted...)
			}
		}})
	}
}

// mayPost reports whether the connection's earlier messages for a slot have all been posted. If not, it finds out, and is to be called again.
func (p *pipeline) mayPost(slot uint16) bool {
	o := p.order
	if o == nil {
		return true
	}
	i := slices.IndexFunc(o.unposted, func(m queuedMessage) bool { return m.Slot == slot })
	if i < 0 || o.awaiting || p.now < o.awaitAt {
		return i < 0
	}
	id := o.unposted[i].MessageID
	o.awaiting = true
	p.host.Submit(&Call{Request: kv.AwaitPosted(id), Arrived: p.now, done: func(reply []byte) {
		if o.awaiting, o.awaits = false, o.awaits+1; kv.WasPosted(reply) {
			o.awaits = 0
			o.forget(id)
		} else if o.awaits >= quickAwaits {
			o.awaitAt = p.now + patientPause
		}
	}})
	return false
}
