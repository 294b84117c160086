package session

import (
	"cmp"
	"math"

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

// hasTurn reports whether the user's rate lets the oldest unsorted request start. A connection waits for one turn at a time,
// so that those of one user share its rate. The wait is here, and not before the command is run, because only a request has
// the slots and marks that word a refusal, and because a session that goes on reading sees its client close.
func (p *pipeline) hasTurn(r *request) bool {
	if r.payer == nil || p.now < p.turnAt {
		return p.now >= p.turnAt
	}
	latest := r.arrived + StartWithin/2
	if r.patient {
		latest = math.MaxInt64
	}
	at, inTime := r.payer.TakeTurn(max(1, r.queuedCommands), p.now, latest)
	if r.payer = nil; inTime {
		p.turnAt = at
	} else {
		p.answer(r, replyOverRate)
	}
	return inTime && p.now >= at
}
