package admission

import (
	"cmp"
	"maps"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/guard"
)

// When processors are short, requests wait a little in many places: in links, in sockets, for turns and
// for followers. No leader sees the sum, but the origin does. So an origin that holds a crowd of requests
// limits how many are under way to each group. The limit grows with each prompt answer and shrinks
// with each late one, as the window does for bytes. The rest wait at the gate, where they cost nothing
// and can be refused with certainty. See journal/one-overload-design.md.

// leastGate is what a gate lets through, however many there are.
const leastGate = 32

// gateKey keeps reads apart from writes, since one may be quick while the other is late. It keeps the ranks
// of writes apart too. The heavier are late on purpose while a store catches up, and the others must not queue behind them.
type gateKey struct {
	group cluster.GroupID
	write bool
	rank  Rank
}

type gates struct {
	node  *guard.Node
	byKey map[gateKey]*gate
	// usual is how long the last request of each kind took that came before any crowd.
	usualRead, usualWrite time.Duration
	passed                []uint64 // the tickets of those that have waited, and are yet to be dispatched
}

type gate struct {
	underWay, limit int
	waiting         []*Request    // oldest first, with some that wait no longer
	quickest        time.Duration // of its answers, which is what slow links and disks take with no queue
	// The present run of endings. A pause of MaxWait begins another.
	movingSince, movedAt time.Duration
	lateAt               time.Duration // when a request was last late, or shed
}

// passage is a request's part of this.
type passage struct {
	gate     *gate
	passedAt time.Duration // zero while it waits
	amongFew bool          // the limit could shrink no further then
}

// admit reports whether a request may be sent.
func (s *gates) admit(r *Request, g cluster.GroupID, crowded bool) bool {
	if r.gate == nil && crowded {
		if r.gate = s.gateOf(r, g); r.gate.underWay < r.gate.limit {
			s.pass(r)
		} else {
			r.gate.waiting, r.queued = append(r.gate.waiting, r), true
		}
	}
	return r.gate == nil || r.passedAt != 0
}

func (s *gates) gateOf(r *Request, group cluster.GroupID) *gate {
	key := gateKey{group, r.Write, r.Rank}
	g := s.byKey[key]
	if g == nil {
		// On slow links there is no time to learn that more would pass.
		slowness := int(s.node.WidestRoundTrip() / (MaxWait / 4))
		g = &gate{limit: Crowd * (1 + slowness), quickest: cmp.Or(*s.usual(r), Deadline)}
		s.byKey[key] = g
	}
	return g
}

func (s *gates) usual(r *Request) *time.Duration {
	if r.Write {
		return &s.usualWrite
	}
	return &s.usualRead
}

// leastLimit shares a quarter of a backlog among the gates. That is too little to make a long queue.
func (s *gates) leastLimit() int { return max(leastGate, Crowd/4/len(s.byKey)) }

func (s *gates) pass(r *Request) {
	r.passedAt = s.node.Now()
	r.gate.underWay++
	r.amongFew = r.gate.limit <= s.leastLimit()
}

// waited is for how long a request has stood at a gate whose limit has stopped growing. An election adds nothing to that.
func (g *gate) waited(r *Request) time.Duration { return g.lateAt - max(r.Arrived, g.movingSince) }

// leave takes a request that has ended or been shed.
func (s *gates) leave(r *Request, ending Ending) {
	g, now, passedAt, amongFew := r.gate, s.node.Now(), r.passedAt, r.amongFew
	if ending == Answered && len(s.byKey) == 0 {
		*s.usual(r) = now - r.Arrived
	}
	if r.passage = (passage{}); passedAt == 0 {
		return
	}
	if now-g.movedAt > MaxWait {
		g.movingSince = now
	}
	g.underWay, g.movedAt = g.underWay-1, now
	if ending == Answered {
		g.quickest = min(g.quickest, now-passedAt)
	}
	// The quickest waited for no sync to end before its own began. Others must.
	late := now-passedAt > max(g.quickest*3/2, 2*s.node.WidestRoundTrip())+MaxWait/2
	if late && amongFew && ending == Answered {
		g.quickest = now - passedAt // a link or a disk has become slower
	}
	if late || ending == WasShed {
		g.limit, g.lateAt = max(g.limit-1, s.leastLimit()), now
	} else if len(g.waiting) > 0 {
		g.limit++
	}
	s.refill(g)
}

func (s *gates) refill(g *gate) {
	for ; len(g.waiting) > 0; g.waiting[0], g.waiting = nil, g.waiting[1:] {
		switch r := g.waiting[0]; {
		case r.gate != g || r.passedAt != 0:
		case g.underWay >= g.limit:
			return
		default:
			s.pass(r)
			s.passed = append(s.passed, r.Ticket)
		}
	}
}

// tick forgets the gates that are not in use, and so what they have learned.
func (s *gates) tick() {
	maps.DeleteFunc(s.byKey, func(_ gateKey, g *gate) bool { return g.underWay == 0 && s.node.Now()-g.movedAt > MaxWait })
}
