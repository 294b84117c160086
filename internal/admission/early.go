package admission

import (
	"time"

	"github.com/tarrow/holdfast/internal/fifo"
)

// A follower answers its own clients from its own state machine, which may be quicker than the leader's. A flood there would see no
// queue, and yet build one at the leader. The leader's reply always follows, and no user waits for longer than that takes. So a write
// that was answered early keeps its place at its user's gate until then, and counts as late if that is.

// earlyAnswers is the places that are kept so.
type earlyAnswers struct {
	byTicket map[uint64]keptPlace
	tickets  []uint64 // oldest first, with some that are kept no longer
}

type keptPlace struct {
	passage
	weight     int
	answeredAt time.Duration
}

func (s *gates) keepPlace(r *Request) {
	s.early.byTicket[r.Ticket] = keptPlace{r.passage, r.Weight, s.node.Now()}
	s.early.tickets, r.passage = append(s.early.tickets, r.Ticket), passage{}
}

// LeaderReplied takes a reply to a request that has ended already.
func (l *Limits) LeaderReplied(ticket uint64) { l.gates.freePlace(ticket, Answered) }

func (s *gates) freePlace(ticket uint64, ending Ending) {
	if place, kept := s.early.byTicket[ticket]; kept {
		delete(s.early.byTicket, ticket)
		// The reply has further to go than those to the leader's own clients, which must not get a larger share for that.
		s.release(place.passage, place.weight, max(place.answeredAt, s.node.Now()-s.prompt(place.gate)/2)-place.passedAt, ending)
	}
}

// expirePlaces gives up on replies that are long overdue, since the leader may have died.
func (s *gates) expirePlaces() {
	overdue := max(1, s.node.Now()-MaxWait-s.node.WidestRoundTrip())
	for e := &s.early; len(e.tickets) > 0 && e.byTicket[e.tickets[0]].answeredAt < overdue; e.tickets = fifo.Pop(e.tickets) {
		s.freePlace(e.tickets[0], Failed)
	}
}
