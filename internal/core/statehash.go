package core

import (
	"maps"
	"slices"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/link"
	"github.com/tarrow/holdfast/internal/wire"
)

// Raft gives every replica the same log. It cannot see whether they make the same data
// of it, which a faulty program or faulty memory can prevent. So replicas tell each other a
// hash of their state. One that differs from a majority of the voters gives up its data, and
// is rebuilt like one whose disk was damaged. If no majority agrees, nothing is given up.
//
// The hash is a running one, so replicas that have once differed always will. Any comparison
// may therefore be missed, and the replicas that give up their data are never a majority.
const (
	// A hash is taken after the first entry of each such period of the log's clock. That is
	// the same entry on every replica, and an idle group sends nothing.
	hashEveryMilli = 1000
	// hashesKept is how many periods a replica may lag, and still be compared.
	hashesKept = 16
)

// StateHash is the hash of a replica's state after an entry.
type StateHash struct {
	Index uint64 `json:"index"`
	Sum   uint64 `json:"sum"`
}

// Digested takes the digest of a replica's stored data as of an entry.
func (rs *Replicas) Digested(g cluster.GroupID, digest StateHash) {
	if replica := rs.find(g); replica != nil {
		replica.digest = digest
	}
}

// hashComparison is what one replica knows of its own hashes and its peers'.
type hashComparison struct {
	sums      map[uint64]map[cluster.NodeID]uint64 // by index, and then by member
	differs   map[cluster.NodeID]bool              // at the last comparison with each
	discarded bool
	after     uint64 // a snapshot has replaced the data that earlier hashes describe
}

// shareHashes takes this replica's hashes. Only the last is worth sending.
func (g *group) shareHashes(own []StateHash) {
	if len(own) == 0 {
		return
	}
	c, last := g.core, own[len(own)-1]
	for _, member := range g.Guard.Others() {
		if peer := c.node.Peer(member); peer != nil && peer.TwoWay() {
			c.send(member, link.Data, wire.Append(nil, kindHash, uint64(c.config.Founding), uint64(g.id), last.Index, last.Sum))
		}
	}
	for _, hash := range own {
		g.compareHash(c.config.Self, hash)
	}
}

func (g *group) compareHash(from cluster.NodeID, hash StateHash) {
	h, members := &g.hashes, g.Members()
	if hash.Index <= h.after {
		return
	}
	sums := h.record(from, hash)
	own, known := sums[g.core.config.Self]
	if !known || h.discarded {
		return
	}
	voters := map[uint64]int{} // by hash
	for member, sum := range sums {
		if h.differs[member] = sum != own; sum != own && members.IsVoter(member) {
			voters[sum]++
			h.discarded = h.discarded || voters[sum] >= members.Quorum()
		}
	}
	if h.discarded {
		g.core.counters.Diverged++
		g.core.world.Discard(g.id, hash.Index)
	}
}

// record returns all the hashes that are known for the same entry.
func (h *hashComparison) record(from cluster.NodeID, hash StateHash) map[cluster.NodeID]uint64 {
	if h.sums == nil {
		h.sums, h.differs = map[uint64]map[cluster.NodeID]uint64{}, map[cluster.NodeID]bool{}
	}
	sums := h.sums[hash.Index]
	if sums == nil {
		sums = map[cluster.NodeID]uint64{}
		if h.sums[hash.Index] = sums; len(h.sums) > hashesKept {
			delete(h.sums, slices.Min(slices.Collect(maps.Keys(h.sums))))
		}
	}
	sums[from] = hash.Sum
	return sums
}

// disagreeing lists the members whose hash differed when it was last compared.
func (h *hashComparison) disagreeing(members cluster.Members) []cluster.NodeID {
	return slices.DeleteFunc(slices.Clone(members.All()), func(id cluster.NodeID) bool { return !h.differs[id] })
}
