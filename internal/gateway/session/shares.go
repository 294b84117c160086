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

// mostBatches keeps a pipeline that is scattered over many slots to the same share. The rest of it waits in the session, and costs the node's loop nothing.
func (u *userShare) mostBatches() int {
	if u.number == 0 {
		return MaxBatches
	}
	return min(int(cmp.Or(u.batchWeight, firstBatchWeight/4)), MaxBatches) // a call costs several times as much as a command in a batch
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
