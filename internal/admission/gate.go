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

	// These are for users' gates.
	early     earlyAnswers
	roundTrip func() time.Duration
	usualTrip time.Duration // as that gave it at the last tick
}

func newGates(node *guard.Node, roundTrip func() time.Duration) gates {
	return gates{node: node, byKey: map[gateKey]*gate{}, early: earlyAnswers{byTicket: map[uint64]keptPlace{}}, roundTrip: roundTrip}
}

type gate struct {
	underWay, limit int           // of weights
	batches         int           // how many of the requests under way weigh leastGate or more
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
	r.passedAt, r.gate.batches = s.node.Now(), r.gate.batches+min(1, r.Weight/leastGate)
	if r.gate.underWay += r.Weight; r.gate.share != nil && r.gate.underWay > r.gate.limit/2 {
		r.gate.share.filled = true
	}
	r.amongFew = r.gate.limit <= s.leastLimit()
}

// waited is for how long a request has stood at a gate whose limit has stopped growing. An election adds nothing to that.
func (g *gate) waited(r *Request) time.Duration { return g.lateAt - max(r.Arrived, g.movingSince) }

// leave takes a request that has ended or been shed.
func (s *gates) leave(r *Request, ending Ending) {
	if ending == Answered && len(s.byKey) == 0 {
		*s.usual(r) = s.node.Now() - r.Arrived
	}
	if ending == Answered && r.AwaitsLeader && r.User != 0 && r.passedAt != 0 {
		s.keepPlace(r)
	}
	p := r.passage
	if r.passage = (passage{}); p.passedAt != 0 {
		s.release(p, r.Weight, s.node.Now()-p.passedAt, ending)
	}
}

// release frees the place of a request that had passed.
func (s *gates) release(p passage, weight int, took time.Duration, ending Ending) {
	g, now := p.gate, s.node.Now()
	if now-g.movedAt > MaxWait {
		g.movingSince = now
	}
	g.underWay, g.batches, g.movedAt = g.underWay-weight, g.batches-min(1, weight/leastGate), now
	if g.share == nil {
		s.moveLimit(g, took, p.amongFew, ending)
	} else if ending == WasShed {
		g.limit, g.lateAt = max(g.limit-weight, leastGate), now
	} else if ending == Answered && p.passedAt >= g.share.roundFrom {
		s.endRound(g, max(took, time.Microsecond), weight)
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
