package core

import (
	"math"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/wire"
)

// Each message between replicas begins with an envelope, which names their group and its birth.
//
// On a link of the third level the two share one number, birth × groups + ID, where groups is the
// cluster file's count. A group beyond that count would be read as another, so from the fourth level
// each has its own number. No such group can exist until every node is at that level.

// appendEnvelope begins a message to a peer's replica, which is an update or else any other.
func (g *group) appendEnvelope(b []byte, to cluster.NodeID, isUpdate bool) []byte {
	id, birth, groups := uint64(g.id), uint64(g.Members().Birth), uint64(g.core.config.Cluster.Groups)
	kind, packedKind := uint64(kindReplica), uint64(kindPackedReplica)
	if isUpdate {
		kind, packedKind = kindUpdate, kindPackedUpdate
	}
	if g.core.mesh.Level(to) < level.Fourth && id < groups {
		return wire.Append(b, packedKind, uint64(g.core.config.Founding), birth*groups+id)
	}
	return wire.Append(b, kind, id, birth)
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
