package session

import (
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/resp"
)

// maxBatchBytes bounds the requests that travel together, as one kv.Batch,
// because they wait for the same slot. One at a time, each would cost a round of
// consensus, and on slow links a pipeline of four would run out of time.
const maxBatchBytes = 1 << 20

// fillBatch moves requests that wait for the slot into its batch, up to maxBatchBytes, and counts them.
func (p *pipeline) fillBatch(b *slotBatch) (count int) {
	for size, weight, inTurn := 0, 0, p.firstInTurn(); b.waiting.head != nil; {
		r := b.waiting.head
		if !p.mayStart(r) {
			b.waiting.pop()
			continue
		}
		inTurn = inTurn.nextUnanswered()
		tooHeavy := p.user.number != 0 && (count > 0 || r.behind != nil) && p.user.exceeds(&weight, r)
		if size += len(r.data.Body); (size > maxBatchBytes || tooHeavy || r.leadsBatch) && count > 0 || r != inTurn && r.needsTurn() {
			break
		}
		if r.tentative = r.mayPublish && r != inTurn; r == inTurn {
			inTurn = r.next
		}
		r.state, r.precedesWrite, count = started, false, count+1
		b.requests.push(b.waiting.pop())
	}
	return count
}

func (p *pipeline) submitBatch(b *slotBatch, count int) {
	b.call = Call{Request: b.requests.head.data, Arrived: b.requests.tail.arrived, batch: b}
	if b.wrapped = count > 1 || b.requests.head.tentative; b.wrapped {
		parts := make([]kv.Request, 0, count)
		for r, read := b.requests.head, b.requests.head; r != nil; r = r.behind {
			for ; r.data.Write && read != r; read = read.behind {
				read.precedesWrite = !read.data.Write
			}
			if parts = append(parts, r.data); r.tentative {
				parts[len(parts)-1] = kv.Tentative(r.data)
			}
		}
		b.call.Request = kv.Batch(parts)
	}
	if b.mayPublishNow() {
		b.call.Request.After = p.messagesBefore(b.slot)
	}
	b.call.Request.Bulk, b.call.Request.User = p.now < p.bulkUntil, p.user.number
	p.written.weigh(&b.call.Request, p.now)
	b.submittedAt, b.flight = p.now, p.host.Submit(p.limitLogging(&b.call, b.requests.head))
}

// answerBatch gives each request of a batch the reply it would have had alone.
// Those left without one were certainly not run, and are queued again, ahead of the rest.
func (p *pipeline) answerBatch(b *slotBatch, reply []byte) {
	word := string(resp.ErrorWord(reply))
	if word == "" {
		for element := range resp.Elements(reply) {
			if kv.IsPutOff(element) {
				b.putOffFirst()
			} else {
				p.answerRun(b.requests.pop(), element)
			}
		}
	}
	refused, skipped, justSkipped := kv.Removes, false, false
	if word == "OOM" {
		refused = b.call.Request.Growth()
	}
	for r := b.requests.head; r != nil; r = r.behind {
		switch {
		case word == "":
		case word == "OOM" && (!r.data.Write || r.data.Growth() < refused): // full disks serve reads, and may take deletions
			skipped, justSkipped = true, true
		case skipped && r.data.Once:
			r.leadsBatch, justSkipped = justSkipped, false
		case word == "UNKNOWN" && r.precedesWrite:
			p.answer(r, replyReadOvertaken)
		case word == "UNKNOWN" && !r.data.Write:
			p.answer(r, replyReadLate)
		default:
			p.answer(r, reply)
		}
	}
	b.requeue()
}

// answerRun gives a request that has run its own reply.
func (p *pipeline) answerRun(r *request, reply []byte) {
	r.scripted = r.hasScript()
	p.answer(r, p.keepPosts(r, reply))
}

func (r *request) hasScript() bool { return r.data.HasScript() }

// refuseSlot refuses a batch, and with it the requests that wait for its slot. If those
// ran, a client that resends what was refused would have its commands land out of order.
func (p *pipeline) refuseSlot(b *slotBatch, refusal []byte) {
	b.requeue()
	for b.waiting.head != nil {
		p.answer(b.waiting.pop(), refusal)
	}
}

// requeue puts a batch's unanswered requests back at the head of their slot's
// queue. They must certainly not have been run.
func (b *slotBatch) requeue() {
	var again queue
	for b.requests.head != nil {
		if r := b.requests.pop(); r.state != answered {
			again.push(r)
		}
	}
	for b.waiting.head != nil {
		again.push(b.waiting.pop())
	}
	b.waiting = again
}
