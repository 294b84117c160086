package host

import (
	"cmp"
	"slices"
	"time"
)

// Reads with large replies take turns, so that they delay each other and hardly
// anything else. The state machine gives back, unread, any read of a key whose
// last reply was large, and the leader hands those over again one at a time.
const (
	largeReply    = 256 << 10
	maxLargeKeys  = 1024 // that a state machine remembers
	maxLargeReads = 1024 // that wait in a group
	maxLargeWait  = 500 * time.Millisecond
	// maxReplyBacklog holds back replies to a node that is slow to take them. Its
	// heartbeats would have to queue behind them, in its socket.
	maxReplyBacklog = 3 << 20
)

// largeReads are a group's reads that wait their turn. Each was cleared to run
// when it arrived, and any later state is as good.
type largeReads struct {
	waiting []largeRead
	running bool
}

type largeRead struct {
	Read
	since time.Duration
}

func (g *group) postpone(read Read) {
	l := &g.touch().large
	same := slices.IndexFunc(l.waiting, func(w largeRead) bool {
		return w.route.origin == read.route.origin && w.route.ticket == read.route.ticket
	})
	switch {
	case same >= 0:
		l.waiting[same].Read = read // its origin lost patience; one reply will do
	case len(l.waiting) == maxLargeReads:
		g.shed(read.route)
	default:
		l.waiting = append(l.waiting, largeRead{read, g.host.node.Awake()})
	}
}

func (g *group) flushLargeReads() {
	l, h := &g.large, g.host
	l.waiting = slices.DeleteFunc(l.waiting, func(w largeRead) (gone bool) {
		switch {
		case !g.Guard.Leads():
			h.reply(w.route, noLeader, nil)
		case h.node.Awake()-w.since > maxLargeWait:
			g.shed(w.route)
		case !l.running && h.mesh.Backlog(cmp.Or(w.route.via[0], w.route.origin)) < maxReplyBacklog:
			w.inTurn, l.running = true, true
			g.work.Reads = append(g.work.Reads, w.Read)
		default:
			return false
		}
		return true
	})
}
