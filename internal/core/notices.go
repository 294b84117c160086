package core

import (
	"maps"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/resp"
)

// A leader empties its group's outbox in rounds (kv/outbox.go). It reads the notices that are due, asks each slot's group
// for their receipts, posts the losses, and then settles the batch. Every step may be repeated, by this leader or the next.

// noticesEvery is the pause between rounds, unless more notices are waiting.
const noticesEvery = time.Second

// noticeRounds is one group's part of this.
type noticeRounds struct {
	mayHaveNotices bool // as the state machine last said
	underWay       bool
	nextAt         time.Duration
}

// noticeRound is one round. Its steps begin at ticks, since the origin may take no request while it is answering one.
type noticeRound struct {
	group   *group
	batch   kv.NoticeBatch
	seenTo  map[uint16]bool // by slot
	pending int             // slots
}

// tickNotices begins the steps and the rounds that are due.
func (o *Origin) tickNotices() {
	steps := o.posting.noticeSteps
	o.posting.noticeSteps = nil
	for _, step := range steps {
		step()
	}
	for _, g := range o.replicas.held {
		if n := &g.notices; n.mayHaveNotices && !n.underWay && g.Guard.Leads() && o.node.Now() >= n.nextAt {
			n.underWay = true
			r := &noticeRound{group: g, seenTo: map[uint16]bool{}}
			o.SubmitTo(g.id, kv.DueNotices(), r.then(r.askForReceipts))
		}
	}
}

func (r *noticeRound) then(step func(reply []byte)) Waiter {
	p := &r.group.core.Origin.posting
	return ownWaiter(func(reply []byte) {
		reply = slices.Clone(reply)
		p.noticeSteps = append(p.noticeSteps, func() { step(reply) })
	})
}

func (r *noticeRound) askForReceipts(due []byte) {
	if r.batch = kv.NoticesIn(due); len(r.batch.Notices) == 0 {
		r.end(noticesEvery)
		return
	}
	bySlot := map[uint16][]kv.Notice{}
	for _, n := range r.batch.Notices {
		bySlot[n.Slot] = append(bySlot[n.Slot], n)
	}
	r.pending = len(bySlot)
	for _, slot := range slices.Sorted(maps.Keys(bySlot)) {
		r.group.core.Origin.Submit(kv.FindReceipts(bySlot[slot]), r.then(func(found []byte) { r.postLosses(bySlot[slot], found) }))
	}
}

func (r *noticeRound) postLosses(notices []kv.Notice, found []byte) {
	slot := notices[0].Slot
	post, answered := kv.PostOfLosses(notices, found)
	if post.Body == nil {
		r.finishSlot(slot, answered)
		return
	}
	r.group.core.Origin.Submit(post, r.then(func(reply []byte) { r.finishSlot(slot, resp.Kind(reply[0]) == resp.Simple) }))
}

func (r *noticeRound) finishSlot(slot uint16, seenTo bool) {
	if seenTo {
		r.seenTo[slot] = true
	}
	if r.pending--; r.pending > 0 {
		return
	}
	r.group.core.Origin.SubmitTo(r.group.id, r.batch.Settle(r.seenTo), r.then(func(reply []byte) {
		if r.batch.IsFull && len(r.seenTo) > 0 && resp.Kind(reply[0]) == resp.Integer {
			r.end(0)
		} else {
			r.end(noticesEvery)
		}
	}))
}

func (r *noticeRound) end(pause time.Duration) {
	r.group.notices.underWay, r.group.notices.nextAt = false, r.group.core.node.Now()+pause
}
