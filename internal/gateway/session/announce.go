package session

import (
	"time"

	"github.com/tarrow/holdfast/internal/kv"
)

// announcements are the messages of scripts and transactions that have committed. A write's reply does not
// wait for them, since the channel's group may be down. They are sent one call at a time, to keep their order.
type announcements struct {
	waiting []announcement
	sending bool
}

type announcement struct {
	post      kv.Request
	committed time.Duration
}

func (a announcement) size() int { return requestOverhead + len(a.post.Body) }

func (a *announcements) areDone() bool { return !a.sending && len(a.waiting) == 0 }

// keepPosts takes the cluster's reply to a command or transaction, and returns the client's.
func (p *pipeline) keepPosts(reply []byte) []byte {
	reply, posts := kv.DetachPosts(reply)
	for _, post := range posts {
		if a := (announcement{post, p.now}); p.replies.MayKeep(a.size()) {
			p.replies.Add(a.size())
			p.announced.waiting = append(p.announced.waiting, a)
		}
	}
	return reply
}

// sendPosts drops those that have waited too long, so that a group which is down holds neither memory nor the connection.
func (p *pipeline) sendPosts() {
	a := &p.announced
	if a.sending || len(a.waiting) == 0 {
		return
	}
	var joined kv.Request
	for len(a.waiting) > 0 && len(joined.Body) < maxPostBytes && (joined.Body == nil || joined.Slot == a.waiting[0].post.Slot) {
		next := &a.waiting[0]
		if p.replies.Add(-next.size()); p.now-next.committed <= StartWithin {
			joined.JoinPost(&next.post)
		}
		*next, a.waiting = announcement{}, a.waiting[1:]
	}
	if len(a.waiting) == 0 {
		a.waiting = nil
	}
	if a.sending = joined.Body != nil; a.sending {
		p.host.Submit(&Call{Request: joined, Arrived: p.now, done: func([]byte) { a.sending = false }})
	}
}
