package session

import (
	"slices"

	"github.com/tarrow/holdfast/internal/kv"
)

// A command that spans slots begins once none of them has a call under way. It then has a batch in each, behind which
// that slot's later requests wait. Only the first is submitted. Requests for other slots go on meanwhile.

func (r *request) spans() bool { return r.data.Scope == kv.SeveralSlots }

// orderMessages makes a task of such a command if it may publish, so that its messages follow those of all earlier requests.
func (p *pipeline) orderMessages(r *request) {
	if r.spans() && r.task == nil {
		r.reusable, r.task = false, func(r *request) {
			r.data.After = p.messagesBefore(r.data.Slot)
			p.finishWith(r, nil, r.data)
		}
	}
}

// startSpanning reports whether the oldest unsorted request could be started.
func (p *pipeline) startSpanning(r *request) bool {
	slots := r.data.Slots()
	if len(p.batches)+len(slots) > MaxBatches || slices.ContainsFunc(slots, func(slot uint16) bool { return p.batchOf(slot) != nil }) {
		return false
	}
	first := p.addBatch(slots[0])
	for _, slot := range slots[1:] {
		first.partners = append(first.partners, p.addBatch(slot))
	}
	p.unsubmitted = p.unsubmitted[:len(p.unsubmitted)-len(slots)]
	r.state = started
	first.requests.push(p.unsorted.pop())
	p.submitBatch(first, 1)
	return true
}

// releasePartners follows the reply to such a command.
func (p *pipeline) releasePartners(b *slotBatch) {
	for _, partner := range b.partners {
		p.removeBatch(partner)
		p.recycleBatch(partner)
	}
}
