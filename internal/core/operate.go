package core

import (
	"cmp"
	"fmt"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/dispute"
	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/guard"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/replica"
)

// Leads returns the term in which this node leads a group, or zero.
func (rs *Replicas) Leads(id cluster.GroupID) (term uint64) {
	if g := rs.find(id); g != nil && g.Guard.Leads() {
		return g.Term()
	}
	return 0
}

// ChangeWithinZones is Change for operators and for healing, which must not give a zone a majority. Each
// change is checked against the very list that it follows, so no mix of them can do so together.
func (rs *Replicas) ChangeWithinZones(id cluster.GroupID, c replica.Change) (done bool, err error) {
	if g := rs.find(id); rs.Leads(id) != 0 && !c.Done(g.Members()) {
		members := g.Members()
		c.After = cmp.Or(c.After, members.Index)
		if err := rs.known.CheckZones(members.Voters, c.VotersAfter(members), g.Guard.FullSize); err != nil {
			return false, fmt.Errorf("group %d refuses that change of %s: %w", id, rs.name(c.Node), err)
		}
	}
	return rs.Change(id, c)
}

// Change takes one step in changing the members of a group that this node
// leads. Call it again until it reports that the step is done.
func (rs *Replicas) Change(id cluster.GroupID, c replica.Change) (done bool, err error) {
	if rs.Leads(id) == 0 {
		return false, replica.ErrNotLeader
	}
	subject, known := rs.known.Node(c.Node)
	if subject.Retired && c.Kind != replica.Remove {
		return false, fmt.Errorf("the cluster file says that %s is retired; add a new node in its place", subject.Name)
	}
	if !known {
		return false, fmt.Errorf("the cluster file of %s has no node number %d; update it first", rs.name(rs.config.Self), c.Node)
	}
	g := rs.find(id).markDirty()
	// Only a voter's copy can be kept, and a removed one is erased once the group is whole.
	if c.Kind == replica.Remove && g.copies.Unsettled() && g.Members().IsVoter(c.Node) {
		return false, fmt.Errorf("the data of group %d is in dispute, and the copy on %s may be the right one; settle that with holdfast keep first", id, subject.Name)
	}
	if g.copies.BallotBarsChange(c) {
		return false, replica.ErrBusy
	}
	if err := rs.core.Catalog.awaitRecord(g, c); err != nil {
		return false, err
	}
	done = c.Done(g.Members())
	err = g.Leader.ProposeChange(c)
	return done && err == nil, err
}

// RaiseLevel raises the level of a group that this node leads. Call it again until it reports
// that this is done. Every member must run a program that knows the level; force excuses
// those that are out of contact.
func (rs *Replicas) RaiseLevel(id cluster.GroupID, to level.Level, force bool) (done bool, err error) {
	if rs.Leads(id) == 0 {
		return false, replica.ErrNotLeader
	}
	if err := to.Check(); err != nil {
		return false, err
	}
	g := rs.find(id).markDirty()
	if g.level >= to || g.AppliedIndex() < g.leading().raiseIndex {
		return g.level >= to, nil
	}
	for _, member := range g.Guard.Others() {
		switch peer := rs.node.Peer(member); {
		case (peer == nil || !peer.TwoWay()) && !force:
			return false, fmt.Errorf("%s is out of contact, so its program is not known", rs.name(member))
		case peer != nil && peer.TwoWay() && rs.mesh.Level(member) < to:
			return false, fmt.Errorf("%s runs a program that does not know level %d; upgrade it first", rs.name(member), to)
		}
	}
	if g.proposeDraft(); g.Writable() {
		g.leader.raiseIndex = g.Propose(entry.Header{Type: entry.Raise, Version: to}.Append(entry.AppendWatchers(nil, nil)))
	}
	return false, nil
}

// MoveLeader starts to hand a group over to a voter, or to the best one if to is
// zero. It is called off if that voter cannot catch up in time.
func (rs *Replicas) MoveLeader(id cluster.GroupID, to cluster.NodeID) error {
	switch {
	case rs.Leads(id) == 0:
		return replica.ErrNotLeader
	case to != 0 && rs.find(id).copies.Open() && rs.find(id).copies.StandingOf(to) != dispute.Upheld:
		return fmt.Errorf("the data of group %d on %s is in dispute, so it may not lead; run holdfast doctor", id, rs.name(to))
	case !rs.find(id).markDirty().Guard.Leadership.HandOver(to, guard.ReasonOperator, "an operator asked for it"):
		return fmt.Errorf("group %d cannot pass to that node: it must be a voter that is in contact and has caught up", id)
	}
	return nil
}

// Retire hands over every group that this node leads, and stops it campaigning.
// It returns how many handovers are under way.
func (rs *Replicas) Retire() (pending int) {
	rs.node.Retiring = true
	for _, g := range rs.held {
		if g.markDirty().Guard.Leadership.HandOver(0, "shutdown", rs.name(rs.config.Self)+" is shutting down") {
			pending++
		}
	}
	return pending
}

// Leaderless counts the groups that this node could help to elect a leader.
func (rs *Replicas) Leaderless() (count int) {
	for _, g := range rs.held {
		if g.Guard.Leader() == 0 && !g.Guard.Isolated() && g.id != cluster.CatalogID {
			count++
		}
	}
	return count
}
