package session

import (
	"cmp"

	"github.com/tarrow/holdfast/internal/auth"
)

// firstBatchWeight bounds a connection's batches until the cluster has said how heavy they may be.
const firstBatchWeight = 128

var replyOverRate = errorf("TRYAGAIN this user is far over its rate; back off and retry")

// userShare is a session's part in giving its user a fair share: see admission/share.go.
type userShare struct {
	account     *auth.Account
	batchWeight int32
	number      uint16 // zero unless the node has several users
}

// exceeds adds a request to the weight of a batch, and reports whether that would then keep other users waiting.
func (u *userShare) exceeds(weight *int, r *request) bool {
	*weight += r.data.Weight()
	return *weight > int(cmp.Or(u.batchWeight, firstBatchWeight))
}

func (u *userShare) noteAnswer(b *slotBatch) {
	journey := &b.call.Journey
	if u.batchWeight = cmp.Or(journey.BatchWeight, u.batchWeight); journey.WaitedForShare {
		var count uint64
		for r := b.requests.head; r != nil; r = r.behind {
			count++
		}
		u.account.HeldBack.Add(count)
	}
}

// takesTurn counts a command against its user's rate, and reports whether it may run now.
// If not, it has been refused, or the session has paused.
func (s *Session) takesTurn(name []byte, grant *auth.Grant) bool {
	s.user.account, s.user.number = grant.Account, grant.Number
	if grant.Rate == 0 || s.hasTurn {
		return true
	}
	at, inTime := grant.TakeTurn(s.now, s.arrived+StartWithin/2)
	if s.hasTurn = inTime; !inTime {
		s.refuse(name, replyOverRate)
	} else if at > s.now {
		s.pause(wait{reason: forTime, until: at})
	}
	return inTime && at <= s.now
}
