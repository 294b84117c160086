package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/cluster"
)

// A member without data keeps an entry only until it is committed: it has nothing to apply it to, and its
// log is trimmed as usual. So it counts for no commit, and every committed entry is held by a majority that
// will keep it. That goes for entries without writes too. One that only the leader kept would leave the
// other copies unable to catch up with these members' logs, and so unable to be elected.
//
// Such a member still takes entries and votes. A group that needs it waits for its snapshot.
//
// The same goes for a member whose copy an operator has rejected, since an entry may have another effect there.

// hasData is what a replica knows of itself, or has last heard of another.
func (s *state) hasData(id cluster.NodeID) bool {
	if id == s.node.Self {
		return !s.Guard.Recovery.DataLost
	}
	return !s.Guard.StateOf(id).DataLost
}

// markIfWithoutData has an acknowledgement say so itself, since it may overtake the member's update. It
// uses a field that only a rejection has a use for.
func (s *state) markIfWithoutData(m *raftpb.Message) {
	if isAck(m) && (!s.hasData(s.node.Self) || s.Guard.Recovery.Superseded) {
		m.RejectHint = new(uint64(1))
	}
}

func sentWithoutData(ack *raftpb.Message) bool { return ack.GetRejectHint() != 0 }

func (l *Leader) ackedWithData(id cluster.NodeID) uint64 { return l.acknowledger(id).ackedWithData }

// heldByMajorityWithData lowers an index to what a majority of the voters acknowledged while they had data.
func (l *Leader) heldByMajorityWithData(index uint64) uint64 {
	return min(index, l.heldWithDataBy(l.members.Quorum()))
}

// heldWithDataBy returns the highest index that so many voters acknowledged while they had data.
func (l *Leader) heldWithDataBy(voters int) uint64 {
	acked := make([]uint64, 0, 2*cluster.MaxReplicas)
	for _, id := range l.members.Voters {
		acked = append(acked, l.ackedWithData(id))
	}
	slices.Sort(acked)
	return acked[len(acked)-voters]
}

// Supersede names the members whose data this leader's is to replace.
func (l *Leader) Supersede(ids []cluster.NodeID) { l.superseded = ids }

// ShortOfData reports whether a majority of the voters in contact would need one that has no data.
func (l *Leader) ShortOfData() bool {
	withData, without := 0, 0
	for _, id := range l.members.Voters {
		if !l.hasData(id) || slices.Contains(l.superseded, id) {
			without++
		} else if id == l.node.Self || !l.outOfContact(id) {
			withData++
		}
	}
	return without > 0 && withData < l.members.Quorum()
}

// resignIfOvertaken ends a deadlock. A member without data can use no snapshot from before the start of its
// log, and the leader may be unable to commit so far without that member. Likewise an operator can keep the
// leader's copy only once it has every committed entry. A member's commit index shows that those entries
// are committed already, but Raft takes another's word for that only as a follower.
func (l *Leader) resignIfOvertaken() {
	var known uint64
	for _, f := range l.followers {
		if !l.hasData(f.id) || l.withholding {
			known = max(known, f.commitAcked)
		}
	}
	if known <= l.commit || l.commit != l.tickedCommit {
		l.keptUpAt = l.node.Awake()
	} else if l.node.Awake()-l.keptUpAt > l.node.Timing.Patience && l.Guard.Leads() {
		term, _ := l.log.Term(known) // a leader's log holds every committed entry
		l.Guard.Leadership.Resign("stuck", fmt.Sprintf("a member knows that entry %d is committed, and this leader cannot commit it", known))
		l.commitKnown(Position{Term: term, Index: known})
	}
}
