package guard

import (
	"slices"

	"github.com/tarrow/holdfast/internal/cluster"
)

// An earlier process of a node may still run somewhere, and believe itself trusted, while a later
// one acknowledges writes. Witnesses stop it only if they reach it. So from the third level on, the
// entry that proves a process names it as the holder of its node's place, and two rules follow:
//
//   - A replica counts a member as a suspect if its own log names a later process of that node.
//   - A replica that takes an entry which names a later process of its own node becomes a suspect.
//
// The later process is trusted only once that entry is committed without its help, so every majority
// that the earlier one could join has another voter with the entry. That voter elects only a log
// that has the entry too, and such a candidate does not count the earlier process. Nor does it follow a
// leader that lacks the entry, and the earlier process can acknowledge nothing beyond it without taking it.
//
// The entry changes no majority, so any number of processes may be named at once.

// supersedes reports whether a holder has taken the place of a process.
//
// A process that a seal joins to the holder has the same epoch, and a later start. So the log need
// not name it before it counts. Any other epoch is superseded, unless no committed entry has named it. It
// is then trusted on an operator's word, or from before the third level, and only the starts can be compared.
func supersedes(holder, p cluster.Process, named bool) bool {
	return holder.Start > p.Start || named && holder.Epoch != 0 && holder.Epoch != p.Epoch
}

// UseHolders records that the group is at a level whose proofs name their processes.
func (v *view) UseHolders() { v.usesHolders = true }

// SetHolders sets the holders as of the last committed entry, and as of the end of the log.
func (g *Group) SetHolders(committed, latest cluster.Holders) {
	g.usesHolders = g.usesHolders || len(latest) > 0
	for _, m := range g.others {
		if latest.Of(m.ID).Process != g.holders.Of(m.ID).Process {
			m.namedAt = g.node.Mark()
		}
	}
	g.holders = latest
	for _, m := range g.others {
		m.Trust = g.Believe(m.ID, m.claimed)
	}
	r, own := &g.Recovery, committed.Of(g.node.Self)
	if own.Epoch != 0 && own.Epoch == g.node.Epoch {
		r.named = true
		g.node.noteOutlived(own.Outlived)
	}
	r.holdsPlace = own.Process == g.node.process() && latest.Of(g.node.Self).Process == own.Process
	if r.trust.Trusted() {
		r.TookHolder(latest.Of(g.node.Self).Process)
	}
}

// TookHolder records that the log has taken an entry, or a snapshot, that names a holder of this
// node's place. If that is another, it voids any proof in the making too, which may be of an earlier entry.
func (r *Recovery) TookHolder(holder cluster.Process) {
	if supersedes(holder, r.node.process(), r.named || !r.trust.Trusted()) {
		if r.trust.Trusted() {
			r.superseded, r.node.rolledBack = true, true // that is evidence of loss, which vouch must not overrule
		}
		r.trust, r.provenAt = min(r.trust, Suspect), 0
		r.VoteChanged()
	}
}

// Believe returns how much of the trust that another member claims it has by this replica's log.
func (v *view) Believe(id cluster.NodeID, claimed Trust) Trust {
	if m := v.member(id); m != nil && supersedes(v.holders.Of(id).Process, m.Process, m.Named) {
		return min(claimed, Suspect)
	}
	return claimed
}

// superseded reports whether the member takes itself for trusted, and this replica's log says otherwise.
func (m *member) superseded() bool { return m.Trust < m.claimed }

// unnamed reports whether the log has yet to name a member's present process.
func (v *view) unnamed(m *member) bool {
	return v.usesHolders && (m.Process.Epoch == 0 || v.holders.Of(m.ID).Process != m.Process)
}

// mayName reports whether a leader may name a member's process. One that is superseded must first say that
// it knows, or it would help to commit its own entry. And it must have run since the log named the present
// holder. Otherwise a leader that had lost touch with the node could put a dead process in a live one's place.
func (v *view) mayName(m *member) bool {
	return m.Process.Epoch != 0 && v.members.Has(m.ID) && !m.superseded() && v.node.RanSince(m.ID, m.namedAt)
}

// holdersToName lists the processes that a leader's next entry should name, its own included.
func (l *Leadership) holdersToName() (names cluster.Holders) {
	if l.AwaitsClaims() {
		return nil
	}
	if own := l.node.process(); l.usesHolders && l.holders.Of(l.node.Self).Process != own {
		names = append(names, cluster.Holder{Node: l.node.Self, Process: own})
	}
	for _, m := range l.others {
		if l.unnamed(m) && l.mayName(m) {
			names = append(names, cluster.Holder{Node: m.ID, Process: m.Process})
		}
	}
	return names
}

// countsItself reports whether a leader is part of the majority that confirms a read. Until
// it is proven, an earlier process of its node could be part of a majority that elects another.
func (v *view) countsItself() bool { return !v.usesHolders || v.self.trust.Trusted() }

// supersededVoters names the voters in contact whose place a later process has taken.
func (v *view) supersededVoters() (names []string) {
	for _, m := range v.others {
		if m.superseded() && m.Process.Epoch != 0 && m.TwoWay() && slices.Contains(v.members.Voters, m.ID) {
			names = append(names, v.node.Name(m.ID))
		}
	}
	return names
}

func (n *Node) process() cluster.Process {
	return cluster.Process{Epoch: n.Epoch, Start: n.syncedAtBirth}
}

// noteOutlived takes the start of an earlier holder, which lay above this log's because a wall clock was wrong.
func (n *Node) noteOutlived(start uint64) {
	if start > n.syncedAtBirth && (n.outlived == 0 || start < n.outlived) {
		n.outlived = start
	}
}

// ofOutlivedProcess reports whether a witness's count is no evidence, because that earlier holder told it.
// This log was proved after it. If the count is from a later holder instead, the groups' logs say so themselves.
func (n *Node) ofOutlivedProcess(count uint64) bool {
	return n.synced < n.outlived && count >= n.outlived
}
