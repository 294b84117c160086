package core

import (
	"math"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/wire"
)

// Each message between replicas begins with an envelope, which names their group and its birth.
//
// Until it has met a peer, the last release packs the two into one number: birth × groups + ID, where groups is
// the cluster file's count. That form is only read.

// appendEnvelope begins a message to a peer's replica, which is an update or else any other.
func (g *group) appendEnvelope(b []byte, isUpdate bool) []byte {
	kind := uint64(kindReplica)
	if isUpdate {
		kind = kindUpdate
	}
	return wire.Append(b, kind, uint64(g.id), uint64(g.Members().Birth))
}

// readEnvelope reads the rest of the envelope of a message of the given kind.
func (s *shared) readEnvelope(kind uint64, r *wire.Reader) (cluster.GroupID, cluster.Birth) {
	if kind == kindReplica || kind == kindUpdate {
		return s.readGroup(r), cluster.Birth(r.UpTo(math.MaxUint32))
	}
	skipFounding(r)
	groups := uint64(s.config.Cluster.Groups)
	number := r.UpTo((math.MaxUint32+1)*groups - 1)
	return cluster.GroupID(number % groups), cluster.Birth(number / groups)
}
