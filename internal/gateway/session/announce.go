package session

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/gateway/compat"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/resp"
)

// announcements are the messages of scripts and transactions that have committed below the sixth level. A write's reply does not
// wait for them, since the channel's group may be down. They keep the order of their requests: each waits, as
// PUBLISH does, until all earlier requests are answered, and they are sent one call at a time.
type announcements struct {
	waiting []announcement
	sending []announcement
	flight  Flight // of those
	// dueAt is when that is to be given up or, during the pause after a refusal, when the next may be sent. It may be zero.
	dueAt time.Duration
	// failingSince has each group whose last call failed, and when the first of those failures in a row was sent.
	failingSince map[cluster.GroupID]time.Duration

	settlements
}

// maxWaitingPosts is how many messages may wait beyond StartWithin. A session's writes share their calls, and messages
// for slots in turn do not, so a backlog could otherwise hold the node's memory for minutes.
const maxWaitingPosts = 4096

type announcement struct {
	post     kv.Request
	topic    kv.Topic
	notice   kv.Notice
	isLast   bool          // of its notice's
	request  uint64        // the number of the one that made it
	released time.Duration // zero while it waits for an earlier request
}

func (a announcement) size() int { return requestOverhead + len(a.post.Body) + len(a.topic) }

func (a *announcements) areDone() bool { return a == nil || len(a.sending)+len(a.waiting) == 0 }

// keepPosts takes the cluster's reply to a command or transaction, and returns the client's.
func (p *pipeline) keepPosts(r *request, reply []byte) []byte {
	if kv.HasMessageIDs(reply) {
		return p.keepMessageIDs(r, reply)
	}
	reply, posts, notice := kv.DetachPosts(reply)
	if len(posts) > 0 && p.announced == nil {
		p.announced = new(announcements)
	}
	var kept []announcement
	for i, post := range posts {
		a := announcement{post: post, topic: post.FirstTopic(), notice: notice, request: r.number}
		if p.replies.MayKeep(a.size()) {
			p.replies.Add(a.size())
			kept = append(kept, a)
		} else {
			a.isLast = i == len(posts)-1 && len(kept) == 0
			p.settle(&a, lost)
		}
	}
	if len(kept) > 0 {
		kept[len(kept)-1].isLast = true
		waiting := p.announced.waiting
		place := sort.Search(len(waiting), func(i int) bool { return waiting[i].request > r.number })
		p.announced.waiting = slices.Insert(waiting, place, kept...)
	}
	return reply
}

// releasePosts dates the messages that no unanswered request precedes.
func (p *pipeline) releasePosts() {
	oldest, waiting := p.first.nextUnanswered(), p.announced.waiting
	for i := 0; i < len(waiting) && (oldest == nil || waiting[i].request < oldest.number); i++ {
		waiting[i].released = cmp.Or(waiting[i].released, max(p.now, 1))
	}
}

// isGivenUp keeps a group which is down from holding memory, the connection, or the messages for other groups.
func (p *pipeline) isGivenUp(next *announcement, g cluster.GroupID) bool {
	since, failing := p.announced.failingSince[g]
	return p.now-next.released > StartWithin && (len(p.announced.waiting) > maxWaitingPosts || failing && p.now-since > StartWithin)
}

func (p *pipeline) sendPosts() {
	a := p.announced
	if a.areDone() {
		a.failingSince, a.dueAt = nil, 0
		return
	}
	if p.releasePosts(); p.now < a.dueAt {
		return
	}
	if a.dueAt = 0; len(a.sending) > 0 {
		a.flight.Abandon()
		return
	}
	var joined kv.Request
	slots := p.host.Cluster().Slots
	for len(a.waiting) > 0 && a.waiting[0].released != 0 && len(joined.Body) < maxPostBytes && (joined.Body == nil || joined.Slot == a.waiting[0].post.Slot) {
		next := a.waiting[0]
		if p.isGivenUp(&next, slots.GroupOf(int(next.post.Slot))) {
			p.dropPost(&next, lost)
		} else if !p.mayPost(next.post.Slot) { // some groups have been raised, and others have not
			break
		} else {
			joined.JoinPost(&next.post)
			a.sending = append(a.sending, next)
		}
		a.waiting[0], a.waiting = announcement{}, a.waiting[1:]
	}
	if len(a.waiting) == 0 {
		a.waiting = nil
	}
	if joined.Body == nil {
		if a.areDone() {
			a.failingSince = nil
		}
		return
	}
	g, sent := slots.GroupOf(int(joined.Slot)), p.now
	joined.Persists, a.dueAt = true, sent+AnswerWithin // or a short outage would leave it in doubt at once
	a.flight = p.host.Submit(&Call{Request: joined, Arrived: sent, done: func(reply []byte) { p.finishPosts(g, sent, reply) }})
}

// finishPosts takes a post that is in doubt for lost, since to send it again could repeat it.
func (p *pipeline) finishPosts(g cluster.GroupID, sent time.Duration, reply []byte) {
	a, outcome := p.announced, posted
	if a.flight, a.dueAt = nil, 0; resp.ErrorWord(reply) == nil {
		delete(a.failingSince, g)
	} else {
		if a.failingSince == nil {
			a.failingSince = map[cluster.GroupID]time.Duration{}
		}
		a.failingSince[g], outcome = cmp.Or(a.failingSince[g], sent), lost
	}
	if compat.InvitesResend(resp.ErrorWord(reply)) {
		a.waiting, a.dueAt = slices.Insert(a.waiting, 0, a.sending...), p.now+patientPause
	} else {
		for i := range a.sending {
			p.dropPost(&a.sending[i], outcome)
		}
	}
	a.sending = nil
}

func (p *pipeline) dropPost(a *announcement, f fate) {
	p.replies.Add(-a.size())
	p.settle(a, f)
}

// PostsWakeAt is WakeAt for a session whose connection has closed, and which may yet have messages to send.
func (s *Session) PostsWakeAt() time.Duration {
	switch {
	case s.order != nil && s.order.awaitAt != 0:
		return s.order.awaitAt
	case s.announced != nil:
		return s.announced.dueAt
	}
	return 0
}

// DropPosts gives up the messages of committed writes that have yet to be sent. It is for a node that must stop.
func (s *Session) DropPosts() {
	if s.announced == nil {
		return
	}
	for i := range s.announced.waiting {
		s.dropPost(&s.announced.waiting[i], lost)
	}
	s.announced.waiting = nil
}
