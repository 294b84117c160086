package pubsub

import (
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/resp"
)

// A script or transaction is answered while its messages are still in its group's outbox, and any group may have some for
// any channel. So an unsubscription asks every group for its newest ones, and waits until the channels' slots have posted those.
// Only then may it take their marks, since a message can be posted and trimmed while its outbox is being asked.

// outboxWait is that wait. It passes over a group that fails, and ends after half of StartWithin
// in any case, so that a group which is down holds up no subscriber of another's channels for long.
type outboxWait struct {
	owner *Subscriber
	slots []uint16 // sorted
	began time.Duration

	asked    map[cluster.GroupID]bool
	calls    int            // under way
	unposted []kv.MessageID // to ask about at checkAt
	checkAt  time.Duration
}

func beginOutboxWait(s *Subscriber, slots []uint16) *outboxWait {
	w := &outboxWait{owner: s, slots: slots, began: s.host.Now(), asked: map[cluster.GroupID]bool{}}
	table, _ := s.host.Slots()
	w.survey(table.Ranges())
	return w
}

func (w *outboxWait) endsAt() time.Duration { return w.began + core.StartWithin/2 }

// survey also asks the groups that the replies point to, since the node's table of slots may be old.
func (w *outboxWait) survey(owners []cluster.SlotRange) {
	for _, owner := range owners {
		if w.asked[owner.Group] {
			continue
		}
		w.asked[owner.Group] = true
		w.submit(&owner.Group, kv.SurveyOutbox(), func(reply []byte) {
			newest, claims := kv.SurveyedOutbox(reply, owner.Group)
			for _, id := range newest {
				if _, wanted := slices.BinarySearch(w.slots, id.Slot); wanted {
					w.check(id)
				}
			}
			w.survey(claims)
		})
	}
}

// check makes longer pauses as the wait goes on.
func (w *outboxWait) check(id kv.MessageID) {
	w.submit(nil, kv.CheckPosted(id), func(reply []byte) {
		if now := w.owner.host.Now(); resp.ErrorWord(reply) == nil && !kv.WasPosted(reply) {
			w.unposted, w.checkAt = append(w.unposted, id), now+time.Millisecond+(now-w.began)/8
		}
	})
}

func (w *outboxWait) submit(g *cluster.GroupID, req kv.Request, then func(reply []byte)) {
	s := w.owner
	w.calls++
	s.host.Ask(g, req, func(reply []byte) {
		if w.calls--; s.leaving != nil && s.leaving.outboxes == w {
			then(reply)
		}
	})
}

// advance reports whether the wait is over.
func (w *outboxWait) advance() (over bool) {
	now := w.owner.host.Now()
	if now >= w.endsAt() {
		return true
	}
	for ; len(w.unposted) > 0 && now >= w.checkAt; w.unposted = w.unposted[1:] {
		w.check(w.unposted[0])
	}
	return w.calls == 0 && len(w.unposted) == 0
}

func (w *outboxWait) wakeAt() time.Duration {
	if len(w.unposted) > 0 {
		return min(w.checkAt, w.endsAt())
	}
	return w.endsAt()
}
