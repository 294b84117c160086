package core

import (
	"bytes"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
)

// Each unsubscription asks every group what its outbox holds (kv.SurveyOutbox). A node has one such read under way for a
// group, however many of its clients unsubscribe. Those that come meanwhile share the next, since this one may miss their writes.

// surveys has an entry for each group that is being asked, with the waiters for its next read.
type surveys map[cluster.GroupID][]Waiter

func (s surveys) join(o *Origin, g cluster.GroupID, w Waiter) {
	next, asking := s[g]
	if s[g] = append(next, w); !asking {
		s.ask(o, g)
	}
}

func (s surveys) ask(o *Origin, g cluster.GroupID) {
	waiters := s[g]
	if len(waiters) == 0 {
		delete(s, g)
		return
	}
	s[g] = nil
	o.hold(kv.SurveyOutbox(), g, ownWaiter(func(reply []byte) {
		if bytes.Equal(reply, ReplyStopping) { // no further read would be answered
			waiters, s[g] = append(waiters, s[g]...), nil
		}
		for _, w := range waiters {
			w.Answer(reply, Answered)
		}
		s.ask(o, g)
	}))
}
