package session

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/tarrow/holdfast/internal/kv"
)

// announcements are the messages of scripts and transactions that have committed. A write's reply does not
// wait for them, since the channel's group may be down. They keep the order of their requests: each waits, as
// PUBLISH does, until all earlier requests are answered, and they are sent one call at a time.
type announcements struct {
	waiting  []announcement
	sending  bool
	postedAt time.Duration // when a call last succeeded
}

// maxWaitingPosts is how many messages may wait beyond StartWithin. A session's writes share their calls, and messages
// for slots in turn do not, so a backlog could otherwise hold the node's memory for minutes.
const maxWaitingPosts = 4096

type announcement struct {
	post     kv.Request
	request  uint64        // the number of the one that made it
	released time.Duration // zero while it waits for an earlier request
}

func (a announcement) size() int { return requestOverhead + len(a.post.Body) }

func (a *announcements) areDone() bool { return !a.sending && len(a.waiting) == 0 }

// keepPosts takes the cluster's reply to a command or transaction, and returns the client's.
func (p *pipeline) keepPosts(r *request, reply []byte) []byte {
	reply, posts := kv.DetachPosts(reply)
	for _, post := range posts {
		if a := (announcement{post: post, request: r.number}); p.replies.MayKeep(a.size()) {
			p.replies.Add(a.size())
			p.announced.insert(a)
		}
	}
	return reply
}

func (a *announcements) insert(next announcement) {
	place := sort.Search(len(a.waiting), func(i int) bool { return a.waiting[i].request > next.request })
	a.waiting = slices.Insert(a.waiting, place, next)
}

// releasePosts dates the messages that no unanswered request precedes.
func (p *pipeline) releasePosts() {
	oldest, waiting := p.first, p.announced.waiting
	for oldest != nil && oldest.state == answered {
		oldest = oldest.next
	}
	for i := 0; i < len(waiting) && (oldest == nil || waiting[i].request < oldest.number); i++ {
		waiting[i].released = cmp.Or(waiting[i].released, max(p.now, 1))
	}
}

// sendPosts drops those that have waited too long with none getting through, so that a group which is down holds neither memory nor the connection.
func (p *pipeline) sendPosts() {
	a := &p.announced
	if len(a.waiting) == 0 {
		return
	}
	if p.releasePosts(); a.sending {
		return
	}
	var joined kv.Request
	for len(a.waiting) > 0 && a.waiting[0].released != 0 && len(joined.Body) < maxPostBytes && (joined.Body == nil || joined.Slot == a.waiting[0].post.Slot) {
		next := &a.waiting[0]
		since := next.released
		if len(a.waiting) <= maxWaitingPosts {
			since = max(since, a.postedAt)
		}
		if p.replies.Add(-next.size()); p.now-since <= StartWithin {
			joined.JoinPost(&next.post)
		}
		*next, a.waiting = announcement{}, a.waiting[1:]
	}
	if len(a.waiting) == 0 {
		a.waiting = nil
	}
	if a.sending = joined.Body != nil; a.sending {
		p.host.Submit(&Call{Request: joined, Arrived: p.now, done: func(reply []byte) {
			if a.sending = false; errorWord(reply) == nil {
				a.postedAt = p.now
			}
		}})
	}
}

// DropPosts gives up the messages of committed writes that have yet to be sent. It is for a node that must stop.
func (s *Session) DropPosts() {
	for _, a := range s.announced.waiting {
		s.replies.Add(-a.size())
	}
	s.announced.waiting = nil
}
