package core

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/replica"
)

// The register says which groups were added and removed. See journal/adding-groups.md.
//
// A founder's first replica is trusted, so it must be made only once. A disk cannot say whether that has happened, since it may be
// old or empty. So the record names each founder's process, which makes the replica at the one moment at which it first hears of
// the group. Any other process starts an empty replica, and waits for a leader, as after the loss of a disk.
//
// A removal is one last list of members, which is empty. It spreads, is kept on disk and ends a census as any newer list does.

// FoundingToken returns the number by which a record may name this process as a founder, or zero if it cannot be one yet.
// It changes if another process is found to have run under this node's name, since that one may have been a member.
func (c *Core) FoundingToken() uint64 {
	if c.config.Register.Cluster == 0 || c.config.Founding == cluster.FoundingUnknown {
		return 0
	}
	digest := sha256.Sum256(binary.BigEndian.AppendUint64(append([]byte("founding token"), c.config.Seed[:]...), c.node.Overtaken()))
	return binary.BigEndian.Uint64(digest[:]) | 1
}

// listGroups acts on the records of the groups that have changed.
func (rs *Replicas) listGroups(changes []cluster.GroupRecord) {
	if len(changes) == 0 {
		return
	}
	rs.known.Open = rs.core.Description().Config().GroupsThatAre(cluster.GroupOpen)
	rs.directory.census.beginRound() // the answers so far may have had lists of these groups, which were passed over
	self := cluster.Founder{Node: rs.config.Self, Token: rs.core.FoundingToken()}
	for _, record := range changes {
		members := record.Members()
		switch news := rs.directory.record(record.ID, members); {
		case news && self.Token != 0 && slices.Contains(record.Founders, self):
			rs.founding[record.ID] = self.Token
			rs.world.Found(record.ID, members)
		case news:
			rs.learn(record.ID, members)
		}
	}
}

// Founded records that World.Found is done, and starts the replica.
func (rs *Replicas) Founded(id cluster.GroupID, founders cluster.Members) {
	saved := foundingReplica(id, founders)
	saved.Old = rs.founding[id] != rs.core.FoundingToken()
	delete(rs.founding, id)
	rs.start(saved)
	rs.find(id).Guard.Recovery.MadeByThisProcess()
}

// foundingReplica describes a trusted founder's replica that has only its first data.
func foundingReplica(id cluster.GroupID, founders cluster.Members) replica.Saved {
	start := replica.Position{Term: cluster.FoundingIndex, Index: founders.Index}
	return replica.Saved{Group: id, VoteState: replica.VoteState{Term: start.Term}, Commit: start.Index, Applied: start, Prev: start, Members: founders}
}

// wasAdded reports whether a group of keys was founded after its cluster, and so at the fourth level or above.
func (s *shared) wasAdded(g cluster.GroupID) bool {
	return g != cluster.CatalogID && int(g) >= s.config.Cluster.Groups
}
