package core

import (
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/apply"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
)

// A leader sends its group's outbox on: see kv/outbox.go. For each backlog it reads an excerpt, delivers that to the slot's
// inbox, and reads on from where the inbox says that it has come to. So messages gather while the last ones travel.
// The inbox drops what it has had, so all that is kept here may be lost, and a new leader begins with what is left untrimmed.

const (
	// outboxPause is the time before a request that failed is made again, and before an inbox in which items wait is asked again.
	// It is also the least time between two trims, which so take few entries.
	outboxPause = 50 * time.Millisecond
	// maxDeliveries bounds the backlogs that are being sent to one group, so one that is down holds few of the node's requests.
	maxDeliveries = 256
)

// outboxSender is the work of one term as leader.
type outboxSender struct {
	group *group
	term  uint64

	active bool // it is among the origin's senders
	// It has yet to list the backlogs that it has inherited, unless listAt is zero.
	listAt, trimAt    time.Duration
	listing, trimming bool

	backlogs  map[uint16]*backlog
	targets   map[cluster.GroupID]*outboxTarget
	ready     []*backlog
	paused    []*backlog // in order of resumeAt
	untrimmed []*backlog
}

// outboxTarget is a group that backlogs are sent to.
type outboxTarget struct {
	sending int
	waiting []*backlog
}

// backlog is the sender's account of one slot's.
type backlog struct {
	marks    kv.InboxMarks // as its inbox last said
	position int64         // of the first item that the inbox lacks, or zero

	busy      bool          // it is ready or is being sent, or is paused after a failure
	grown     bool          // since it was last read
	failed    bool          // the last try did, or gained nothing
	resumeAt  time.Duration // zero unless it is paused
	untrimmed bool
}

// noteOutbox takes a result of the state machine. A new leader gets one for the first entry of its term.
func (g *group) noteOutbox(result *apply.Result) {
	if !result.HasOutbox || !g.Guard.Leads() {
		return
	}
	if g.outbox == nil || g.outbox.term != g.Term() {
		g.outbox = &outboxSender{
			group: g, term: g.Term(), listAt: max(g.core.node.Now(), 1),
			backlogs: map[uint16]*backlog{}, targets: map[cluster.GroupID]*outboxTarget{},
		}
	}
	s := g.outbox
	for _, slot := range result.GrownBacklogs {
		s.noteGrowth(slot)
	}
	if senders := &g.core.Origin.posting.senders; !s.active && s.hasWork() {
		s.active, *senders = true, append(*senders, s)
	}
}

// sendOutboxes is called in every turn.
func (o *Origin) sendOutboxes() {
	o.posting.senders = slices.DeleteFunc(o.posting.senders, func(s *outboxSender) bool {
		s.active = s.leads() && s.hasWork()
		return !s.active
	})
	for _, s := range o.posting.senders {
		s.advance(o.node.Now())
	}
}

func (s *outboxSender) leads() bool {
	g := s.group
	return g.core.Replicas.find(g.id) == g && g.Guard.Leads() && g.Term() == s.term
}

func (s *outboxSender) hasWork() bool { return s.listAt != 0 || len(s.backlogs) > 0 }

// ask drops the reply if the term has ended.
func (s *outboxSender) ask(g cluster.GroupID, req kv.Request, then func(reply []byte)) {
	s.group.core.Origin.hold(req, g, ownWaiter(func(reply []byte) {
		if s.leads() {
			then(reply)
		}
	}))
}

func (s *outboxSender) afterPause() time.Duration { return s.group.core.node.Now() + outboxPause }

func (s *outboxSender) advance(now time.Duration) {
	if s.listAt != 0 && now >= s.listAt && !s.listing {
		s.list()
	}
	for len(s.paused) > 0 && now >= s.paused[0].resumeAt {
		b := s.paused[0]
		if s.paused, b.resumeAt = s.paused[1:], 0; b.failed || !b.busy {
			b.failed = false
			s.makeReady(b)
		}
	}
	for len(s.ready) > 0 {
		b := s.ready[0]
		s.ready = s.ready[1:]
		s.send(b)
	}
	if len(s.untrimmed) > 0 && now >= s.trimAt && !s.trimming {
		s.trim()
	}
}

func (s *outboxSender) list() {
	s.listing = true
	s.ask(s.group.id, kv.ListOutbox(), func(reply []byte) {
		slots, ok := kv.ListedBacklogs(reply)
		if s.listing, s.listAt = false, 0; !ok {
			s.listAt = s.afterPause()
		}
		for _, slot := range slots {
			s.noteGrowth(slot)
		}
	})
}

func (s *outboxSender) noteGrowth(slot uint16) {
	b := s.backlogs[slot]
	if b == nil {
		b = &backlog{marks: kv.InboxMarks{Slot: slot}}
		s.backlogs[slot] = b
	}
	if b.grown = true; !b.busy {
		s.makeReady(b)
	}
}

func (s *outboxSender) makeReady(b *backlog) { b.busy, s.ready = true, append(s.ready, b) }

// send reads and delivers one excerpt, once the slot's group has room for that.
func (s *outboxSender) send(b *backlog) {
	to := s.group.core.known.Slots.GroupOf(int(b.marks.Slot))
	if s.targets[to] == nil {
		s.targets[to] = new(outboxTarget)
	}
	target := s.targets[to]
	if target.sending == maxDeliveries {
		target.waiting = append(target.waiting, b)
		return
	}
	target.sending++
	done := func(ok bool) {
		if target.sending--; len(target.waiting) > 0 {
			count := 1
			if target.sending == 0 { // the slots of those that went before may have moved away
				count = len(target.waiting)
			}
			s.ready, target.waiting = append(s.ready, target.waiting[:count]...), target.waiting[count:]
		}
		s.sent(b, ok)
	}
	b.grown = false
	s.ask(s.group.id, kv.ReadBacklog(b.marks.Slot, b.position), func(reply []byte) {
		excerpt, ok := kv.ReadExcerpt(reply)
		if !ok || excerpt.IsEmpty() && !b.waitsInInbox() {
			done(ok)
			return
		}
		s.ask(bySlot, excerpt.Delivery(s.group.id), func(reply []byte) { done(s.delivered(b, &excerpt, reply)) })
	})
}

func (b *backlog) waitsInInbox() bool { return b.marks.Posted < b.marks.Accepted }

// delivered is not ok if the delivery has failed, or the inbox is full.
func (s *outboxSender) delivered(b *backlog, excerpt *kv.Excerpt, reply []byte) (ok bool) {
	marks, more, ok := kv.Delivered(reply)
	if !ok {
		return false
	}
	position, all := excerpt.Resume(marks)
	if marks.Accepted < b.marks.Accepted { // the slot's group has lost the end of its log, or was restored
		position, all = 0, false
	}
	if marks.Posted > b.marks.Posted && !b.untrimmed {
		b.untrimmed, s.untrimmed = true, append(s.untrimmed, b)
	}
	b.marks, b.position, b.grown = marks, position, b.grown || excerpt.Cut || more
	return all || more
}

// sent decides what follows a try.
func (s *outboxSender) sent(b *backlog, ok bool) {
	b.busy, b.failed = !ok, !ok
	switch {
	case ok && b.grown:
		s.makeReady(b)
	case (!ok || b.waitsInInbox()) && b.resumeAt == 0:
		b.resumeAt, s.paused = s.afterPause(), append(s.paused, b)
	default:
		s.forgetIfDone(b)
	}
}

func (s *outboxSender) forgetIfDone(b *backlog) {
	if !b.busy && !b.untrimmed && b.resumeAt == 0 {
		delete(s.backlogs, b.marks.Slot)
	}
}

// trim goes on without a pause if one write has not been enough.
func (s *outboxSender) trim() {
	var marks []kv.InboxMarks
	for _, b := range s.untrimmed[:min(len(s.untrimmed), maxDeliveries)] {
		marks = append(marks, b.marks)
	}
	s.trimming = true
	s.ask(s.group.id, kv.TrimOutbox(marks), func(reply []byte) {
		count, ok := kv.Trimmed(reply)
		if s.trimming = false; !ok || count == len(s.untrimmed) {
			s.trimAt = s.afterPause()
		}
		trimmed := s.untrimmed[:count]
		s.untrimmed = s.untrimmed[count:]
		for i, b := range trimmed {
			if b.untrimmed = b.marks.Posted > marks[i].Posted; b.untrimmed {
				s.untrimmed = append(s.untrimmed, b)
			}
			s.forgetIfDone(b)
		}
	})
}
