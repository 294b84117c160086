package core

import (
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// Two clusters that were made from one file or one backup, under one key, differ only in what their logs have committed.
// So the cluster's ID is the birth of its catalog (see birth.go). Every node keeps it on disk, whether or not
// it holds a replica, and a handshake refuses any other.
//
// A node that has none, because it is new or was emptied, must not take it from a stray. It takes it from its own replica
// of the catalog, or from a voter of the catalog that has a leader, and so has a majority behind it.

// seeker is the state of a node that has no cluster ID.
type seeker struct {
	askAt time.Duration
	// metOne says that some peer has an ID, so there is one to be had.
	metOne bool
}

// catalogIsLed does not go by the replica's word alone, since one that wakes from a pause still names its leader.
func (r *registrar) catalogIsLed() bool {
	g := r.Replicas.find(cluster.CatalogID)
	return g != nil && (g.Guard.Leadership.Leased() || r.Reach(g.Guard.Leader()).Recent)
}

// seekID runs at every tick.
func (r *registrar) seekID() {
	if r.config.Register.Cluster != 0 || !r.known.HasCatalog() || r.take(cluster.ID(r.Replicas.birth(cluster.CatalogID)), cluster.Changes{}) {
		return
	}
	mustAsk := r.seeker.metOne || r.Replicas.find(cluster.CatalogID) == nil
	if mustAsk && r.node.Awake() >= r.seeker.askAt {
		r.seeker.askAt = r.node.Awake() + r.node.Timing.MaxSupport
		for _, voter := range r.known.Catalog.Voters {
			r.tell(voter)
		}
	}
}

// holdsOff reports whether to ignore, for now, a peer that has a cluster ID while this node has none. That gives the catalog's
// voters the time to say whether the peer is a stray. It must end, since they may need this node before they can have a leader.
func (r *registrar) holdsOff(peer cluster.NodeID) bool {
	if r.config.Register.Cluster != 0 || r.mesh.ClusterID(peer) == 0 {
		return false
	}
	if !r.seeker.metOne {
		r.seeker = seeker{metOne: true}
	}
	return r.node.Age() < r.node.Timing.MaxSupport
}

// mayTakeIDFrom reports whether a node that has no cluster ID may take a peer's. Without the register it may be unable to
// find the catalog at all, so in the end it takes one from any peer. A founder as init left it does not, or a stray could split a new cluster.
func (r *registrar) mayTakeIDFrom(peer cluster.NodeID, catalogIsLed, hasRegister bool) bool {
	if catalogIsLed && r.known.Catalog.IsVoter(peer) {
		r.foundings.takeFromLed(peer)
		return true
	}
	return hasRegister && !r.holdsOff(peer) && !r.config.Fresh && r.foundings.believes(peer)
}
