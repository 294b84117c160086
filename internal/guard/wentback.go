package guard

import "github.com/tarrow/holdfast/internal/cluster"

// Once an operator has accepted a loss, a group can elect a leader that lacks committed entries. Some may have been
// promises to other groups, so the caller must learn those groups' claims before the leader serves.
//
// Only the voters whose loss was accepted know of it, and only until they are proved. So the leader names no holder
// meanwhile, and nobody is proved. Every election then still needs all the voters, so every later leader hears of it too.

// wentBack reports whether the replica counts only because its loss was accepted.
func (r *Recovery) wentBack() bool { return r.WentBack && !r.trust.Trusted() }

// isExcused reports whether a voter is blank, and an operator has accepted that.
func (v *view) isExcused(id cluster.NodeID) bool {
	if id == v.node.Self {
		return v.self.trust == Blank && v.self.WentBack
	}
	return v.member(id).Trust == Blank && v.member(id).WentBack
}

// lossCoversList reports whether a loss has been accepted, and every majority of the voters has one that is trusted or went
// back. If a majority has forgotten a change of members, that is then part of the loss, however short the list.
func (v *view) lossCoversList(answer func(cluster.NodeID) Trust) bool {
	accepted, unexplained := 0, 0
	for _, id := range v.members.Voters {
		switch {
		case id == v.node.Self && v.self.wentBack(), id != v.node.Self && v.member(id).WentBack:
			accepted++
		case !min(answer(id), v.trustOf(id)).Trusted():
			unexplained++
		}
	}
	return accepted > 0 && unexplained < v.members.Quorum()
}

// RestsOnLoss reports whether the group has a voter that went back, and no trusted majority.
func (v *view) RestsOnLoss() bool {
	anyWentBack := v.self.wentBack() || v.countVoters(func(m *member) bool { return m.WentBack }) > 0
	return anyWentBack && !v.trustedMajority(func(*member) bool { return true })
}

// AwaitsClaims reports whether this replica was elected in that state, and TookClaims is still due.
func (l *Leadership) AwaitsClaims() bool { return l.self.electedOnLoss && l.active() }

// LastLoss is the wall clock's reading when this process was last elected in that state, or zero. It only tells one loss from another.
func (r *Recovery) LastLoss() int64 { return r.lastLoss }

// TookClaims ends that wait.
func (l *Leadership) TookClaims() { l.self.electedOnLoss = false }
