package divergence

import (
	"slices"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/guard"
)

// Once a verdict is in force, each rejected copy is given up and rebuilt from a kept one.

// isSuperseded reports whether this copy is rejected, and a kept one leads and still has its data. That one
// then has every committed entry, and can replace this.
func (t *Tracker) isSuperseded() bool {
	leader := t.guard.Leader()
	if leader == 0 || t.guard.StateOf(leader).DataLost {
		return false
	}
	return t.record.Rejected && t.mayCopyFrom(leader) && t.replica.HasData()
}

// supersededFollowers lists the members whose copies this replica is to replace.
func (t *Tracker) supersededFollowers() (ids []cluster.NodeID) {
	if t.record.Verdict.Number == 0 || !t.guard.Leads() || t.record.Unsettled() {
		return nil
	}
	if named := t.namedCopy(); named != 0 && named != t.self {
		return nil
	}
	for _, id := range t.guard.Others() {
		if t.awaitsRebuilding(id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// obeyVerdict gives up a copy that is superseded.
func (t *Tracker) obeyVerdict() {
	if t.isSuperseded() && !t.conduct.givingUp && !t.isLastResort(t.guard.Leader()) {
		t.conduct.givingUp = true
		t.host.GiveUp()
	}
}

// isLastResort reports whether this rejected copy must wait until another voter has been rebuilt. The leader has the only
// kept copy, and should that be lost meanwhile, an operator can keep this one instead. The lot falls on a full disk, which
// could not be rebuilt and so is never waited for, or else on the lowest ID.
func (t *Tracker) isLastResort(leader cluster.NodeID) (waits bool) {
	self, selfIsFull := t.self, t.node.Fullness() >= guard.Full
	for _, id := range t.replica.Members().Voters {
		peer := t.node.Peer(id)
		if id == self || id == leader || peer == nil || !peer.TwoWay() {
			continue
		}
		state, isFull := t.guard.StateOf(id), peer.Fullness() >= guard.Full
		waitsInstead := isFull && !selfIsFull || isFull == selfIsFull && id < self
		if hasData := !state.DataLost && state.Last.Index != 0; hasData && (!t.rejects(id) || waitsInstead) {
			return false
		}
		waits = waits || !isFull || selfIsFull
	}
	return waits && t.replica.Members().IsVoter(self)
}

func (t *Tracker) mayCopyFrom(leader cluster.NodeID) bool {
	named := t.namedCopy()
	unfit := t.rejects(leader) || named != 0 && named != leader
	return !t.record.Open() && !(t.record.Rejected && unfit)
}

// namedCopy returns the voter from which rejected copies must be rebuilt. It is zero if any kept copy will
// do, because the verdict names none or that copy is gone. One that is merely out of contact is waited for.
func (t *Tracker) namedCopy() cluster.NodeID {
	named := t.record.Verdict.Named
	lost := t.guard.StateOf(named).DataLost || named == t.self && t.guard.Recovery.DataLost
	members := t.replica.Members()
	// A replica that is behind the log applies a newer list only with the snapshot that it would be waiting for.
	if heard := t.host.LatestMembers(); heard.Index > max(members.Index, t.record.Verdict.Index) {
		members = heard
	}
	if lost || !members.IsVoter(named) {
		return 0
	}
	return named
}

// yieldToNamed hands the lead to the named copy while a member waits to be rebuilt, since only a leader sends snapshots.
func (t *Tracker) yieldToNamed() {
	if t.record.Verdict.Named == 0 || !t.guard.Leads() || t.record.Open() {
		return
	}
	named := t.namedCopy()
	awaited := t.record.Rejected || slices.ContainsFunc(t.guard.Others(), t.awaitsRebuilding)
	if acked, _ := t.replica.Leader.Progress(named); awaited && acked >= t.replica.Commit() && named != 0 {
		t.guard.Leadership.HandOverIfFit(named, reasonDispute, "the copy of "+t.host.Name(named)+" was named, and others are to be rebuilt from it")
	}
}

// watchFitness notes since when this replica is the named copy, is awaited by another, and lacks a census to lead.
func (t *Tracker) watchFitness() {
	awaited := t.record.Verdict.Named == t.self && slices.ContainsFunc(t.guard.Others(), t.awaitsRebuilding)
	if c := &t.conduct; !awaited || !t.guard.NeedsCensusToLead() {
		c.unfitSince = 0
	} else if c.unfitSince == 0 {
		c.unfitSince = t.node.Awake()
	}
}

// LongUnfitToLead reports whether the named copy must take a census although it has a leader. A proof would
// spare it that, but a proof takes a commit, which may be waiting for the snapshots that only this copy can send.
func (t *Tracker) LongUnfitToLead() bool {
	since := t.conduct.unfitSince
	return since != 0 && t.node.Awake() >= since+t.node.Timing.Patience
}

// awaitsRebuilding reports whether a member in contact has itself said that its copy is rejected.
func (t *Tracker) awaitsRebuilding(id cluster.NodeID) bool {
	theirs := &t.evidence.peer(id).record
	return theirs.Rejected && theirs.Verdict.Compare(t.record.Verdict) == 0 && t.node.Peer(id).TwoWay()
}

// AcceptsSnapshot guards against a leader that has not heard of the dispute or of its verdict.
// A rejected copy must have been set aside before anything replaces it.
func (t *Tracker) AcceptsSnapshot(from cluster.NodeID) bool {
	return t.mayCopyFrom(from) && !(t.record.Rejected && t.replica.HasData())
}

// NoteCopy records whose data a snapshot holds. It must be durable before the snapshot is.
func (t *Tracker) NoteCopy(from cluster.NodeID) {
	t.record.Source, t.record.CopiedAt = t.copyOn(from).Origin, t.replica.Released()
	t.evidence.forgetSums()
	t.conduct.givingUp, t.conduct.copiedUnder = false, t.record.Verdict
	t.judge()
}

// NoteInstalled ends a rejection, unless the verdict has changed since the snapshot was accepted.
func (t *Tracker) NoteInstalled() {
	if t.conduct.copiedUnder.Compare(t.record.Verdict) == 0 {
		t.record.Rejected = false
		t.judge()
	}
}
