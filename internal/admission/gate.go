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
	user  uint16 // see share.go
}

type gates struct {
	node  *guard.Node
	byKey map[gateKey]*gate
	// usual is how long the last request of each kind took that came before any crowd.
	usualRead, usualWrite time.Duration
	passed                []uint64 // the tickets of those that have waited, and are yet to be dispatched
}

type gate struct {
	underWay, limit int           // of weights
	waiting         []*Request    // oldest first, with some that wait no longer
	quickest        time.Duration // of its answers, which is what slow links and disks take with no queue
	// The present run of endings. A pause of MaxWait begins another.
	movingSince, movedAt time.Duration
	lateAt               time.Duration // when a request was last late, or shed
	share                *share        // nil unless it is a user's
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
		if r.gate = s.gateOf(r, g); r.gate.underWay < s.room(r.gate) {
			s.pass(r)
		} else {
			r.gate.waiting, r.queued = append(r.gate.waiting, r), true
		}
	}
	return r.gate == nil || r.passedAt != 0
}

func (s *gates) gateOf(r *Request, group cluster.GroupID) *gate {
	key := gateKey{group, r.Write, r.Rank, r.User}
	g := s.byKey[key]
	if g == nil {
		g = &gate{limit: firstLimit(s.node.WidestRoundTrip()), quickest: cmp.Or(*s.usual(r), Deadline)}
		if r.User != 0 {
			g.share, g.quickest = new(share), 0
		}
		s.byKey[key] = g
	}
	return g
}

// firstLimit allows for slow links, on which there is no time to learn that more would pass.
func firstLimit(roundTrip time.Duration) int { return Crowd * (1 + int(roundTrip/(MaxWait/4))) }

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
	if r.gate.underWay += r.Weight; r.gate.share != nil && r.gate.underWay > r.gate.limit/2 {
		r.gate.share.filled = true
	}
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
	g.underWay, g.movedAt = g.underWay-r.Weight, now
	if g.share == nil {
		s.moveLimit(g, now-passedAt, amongFew, ending)
	} else if ending == WasShed {
		g.limit, g.lateAt = max(g.limit-r.Weight, leastGate), now
	} else if ending == Answered && passedAt >= g.share.roundFrom {
		s.endRound(g, max(now-passedAt, time.Microsecond), r.Weight)
	}
	s.refill(g)
}

func (s *gates) moveLimit(g *gate, took time.Duration, amongFew bool, ending Ending) {
	if ending == Answered {
		g.quickest = min(g.quickest, took)
	}
	// The quickest waited for no sync to end before its own began. Others must.
	late := took > max(g.quickest*3/2, 2*s.node.WidestRoundTrip())+MaxWait/2
	if late && amongFew && ending == Answered {
		g.quickest = took // a link or a disk has become slower
	}
	if late || ending == WasShed {
		g.limit, g.lateAt = max(g.limit-1, s.leastLimit()), s.node.Now()
	} else if len(g.waiting) > 0 {
		g.limit++
	}
}

func (s *gates) refill(g *gate) {
	for ; len(g.waiting) > 0; g.waiting[0], g.waiting = nil, g.waiting[1:] {
		switch r := g.waiting[0]; {
		case r.gate != g || r.passedAt != 0:
		case g.underWay >= s.room(g):
			return
		default:
			s.pass(r)
			s.passed = append(s.passed, r.Ticket)
		}
	}
}

// tick forgets the gates that are not in use, and so what they have learned.
func (s *gates) tick() {
	maps.DeleteFunc(s.byKey, func(_ gateKey, g *gate) bool {
		idle := s.node.Now() - g.movedAt
		return g.underWay == 0 && idle > MaxWait && (g.share == nil || idle > shareKeptFor)
	})
}
