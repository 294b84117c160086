package core

import (
	"bytes"

	"github.com/tarrow/holdfast/internal/admission"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/guard"
)

// candidateQueue is where a candidate keeps the requests that its voters send along with
// their votes. If it wins they go out with its first entries, and not a round trip later.
type candidateQueue struct {
	waiting []queuedRequest
	bytes   int
	// unvouched has the places of the writes that came before their origins had been told the time, by ticket.
	unvouched map[originTicket]int
}

type originTicket struct {
	origin cluster.NodeID
	ticket uint64
}

type queuedRequest struct {
	from      cluster.NodeID
	route     entry.Route
	encoded   []byte
	arrivedBy int64
}

func (q *candidateQueue) add(from cluster.NodeID, route entry.Route, encoded []byte, arrivedBy int64) bool {
	if len(q.waiting) == admission.MaxHeld || q.bytes+len(encoded) > admission.MaxHeldBytes {
		return false
	}
	key := originTicket{route.Origin, route.Ticket}
	if first, found := q.unvouched[key]; found {
		q.waiting[first].arrivedBy = arrivedBy // this attempt will only join that one, which would wait a round trip for the time
	} else if arrivedBy == guard.Unvouched {
		if q.unvouched == nil {
			q.unvouched = map[originTicket]int{}
		}
		q.unvouched[key] = len(q.waiting)
	}
	q.waiting, q.bytes = append(q.waiting, queuedRequest{from, route, bytes.Clone(encoded), arrivedBy}), q.bytes+len(encoded)
	return true
}

func (q *candidateQueue) takeAll() []queuedRequest {
	waiting := q.waiting
	*q = candidateQueue{}
	return waiting
}
