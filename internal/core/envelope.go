package core

import (
	"math"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/wire"
)

// Each message between replicas begins with an envelope, which names their group and its birth.

// appendEnvelope begins a message to a peer's replica, which is an update or else any other.
func (g *group) appendEnvelope(b []byte, isUpdate bool) []byte {
	kind := uint64(kindReplica)
	if isUpdate {
		kind = kindUpdate
	}
	return wire.Append(b, kind, uint64(g.id), uint64(g.Members().Birth))
}

// readEnvelope reads what follows the kind.
func (s *shared) readEnvelope(r *wire.Reader) (cluster.GroupID, cluster.Birth) {
	return s.readGroup(r), cluster.Birth(r.UpTo(math.MaxUint32))
}
