package core

import (
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/resp"
)

// Each unsubscription must know what every group's outbox holds (kv.SurveyOutbox). A node has one survey of all groups under
// way, however many of its clients unsubscribe. Those that come meanwhile share the next, since this one may miss their writes.

// surveys is the survey that is under way, if it has waiters.
type surveys struct {
	waiters, next []Waiter

	asked      map[cluster.GroupID]bool
	unanswered int
	newest     []byte // a list of kv.MessageID
	// incomplete says that a group may answer if it is asked again. One that has no majority is passed over.
	incomplete bool
}

func (s *surveys) join(o *Origin, w Waiter) {
	if s.next = append(s.next, w); len(s.waiters) == 0 {
		s.begin(o)
	}
}

func (s *surveys) begin(o *Origin) {
	*s = surveys{waiters: s.next, asked: map[cluster.GroupID]bool{}, unanswered: 1}
	s.askOwners(o, o.known.Slots.Ranges())
}

// askOwners takes the place of one unanswered read, so that the survey cannot end before it has asked them all.
// It also follows each reply, since the node's table of slots may be old.
func (s *surveys) askOwners(o *Origin, owners []cluster.SlotRange) {
	for _, owner := range owners {
		if s.asked[owner.Group] {
			continue
		}
		s.asked[owner.Group] = true
		s.unanswered++
		o.hold(kv.SurveyOutbox(), owner.Group, ownWaiter(func(reply []byte) {
			var claims []cluster.SlotRange
			s.newest, claims = kv.AppendSurveyed(s.newest, reply, owner.Group)
			s.incomplete = s.incomplete || resp.IsTryAgain(reply)
			s.askOwners(o, claims)
		}))
	}
	if s.unanswered--; s.unanswered == 0 {
		s.end(o)
	}
}

func (s *surveys) end(o *Origin) {
	reply, ending := resp.AppendBulk(nil, s.newest), Answered
	if s.incomplete {
		reply, ending = ReplyBusy, Refused
	}
	for _, w := range s.waiters {
		w.Answer(reply, ending)
	}
	if s.waiters = nil; len(s.next) > 0 {
		s.begin(o)
	}
}
