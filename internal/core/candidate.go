package core

import (
	"bytes"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/entry"
)

// candidateQueue is where a candidate keeps the requests that its voters send along with
// their votes. If it wins they go out with its first entries, and not a round trip later.
type candidateQueue struct {
	waiting []queuedRequest
	bytes   int
}

type queuedRequest struct {
	from      cluster.NodeID
	route     entry.Route
	encoded   []byte
	arrivedBy int64
}

func (q *candidateQueue) add(from cluster.NodeID, route entry.Route, encoded []byte, arrivedBy int64) bool {
	if len(q.waiting) == maxHeld || q.bytes+len(encoded) > maxHeldBytes {
		return false
	}
	q.waiting, q.bytes = append(q.waiting, queuedRequest{from, route, bytes.Clone(encoded), arrivedBy}), q.bytes+len(encoded)
	return true
}

func (q *candidateQueue) takeAll() []queuedRequest {
	waiting := q.waiting
	*q = candidateQueue{}
	return waiting
}
