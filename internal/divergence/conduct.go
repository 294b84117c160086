package divergence

import (
	"bytes"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/dispute"
	"github.com/tarrow/holdfast/internal/guard"
)

// A dispute is open from when two copies of a group's data are found to differ until an operator
// names the one to keep. Meanwhile no copy is given up or overwritten, and only those that a
// majority agrees with are used to answer. Every replica keeps its log and its vote throughout.

const reasonDispute = "disputed"

// conduct is what a replica has done about its dispute.Record.
type conduct struct {
	saved    []byte // the record, as last given to the world
	standing dispute.Standing
	since    time.Duration // when the standing last changed
	// copiedUnder is the verdict that was in force when the last snapshot was accepted.
	copiedUnder dispute.Verdict
	givingUp    bool          // World.GiveUp has been called for the present data
	probeAt     time.Duration // when a leader next proposes an entry for the sake of its hash
	unfitSince  time.Duration // see watchFitness
	agreement   agreement
}

// judge acts on any change in the record, and has it saved.
func (t *Tracker) judge() {
	encoded := t.record.Append(nil)
	if bytes.Equal(encoded, t.conduct.saved) {
		return
	}
	t.conduct.saved = encoded
	t.host.Keep(t.record)
	t.host.Remember(encoded)
	t.host.Changed()
	t.applyRecord()
	t.Report()
}

func (t *Tracker) applyRecord() {
	c := &t.conduct
	if standing := t.StandingOf(t.self); standing != c.standing {
		c.standing, c.since = standing, t.node.Awake()
	}
	t.guard.Recovery.Doubted = c.standing != dispute.Upheld
	t.replica.Leader.WithholdSnapshots(t.record.Unsettled())
	var sides [][]cluster.NodeID
	for _, side := range t.record.Sides() {
		sides = append(sides, side.Nodes())
	}
	if t.record.Rejected { // the kept side must not fall behind before it leads
		sides = append(sides, t.record.Verdict.Kept)
	}
	t.replica.Leader.AwaitSides(sides)
	if c.standing != dispute.Undecided {
		t.host.Decided()
	}
}

// StandingOf says whether a member's copy may be used to answer.
func (t *Tracker) StandingOf(id cluster.NodeID) dispute.Standing {
	if t.rejects(id) {
		return dispute.Outvoted
	}
	return t.record.Standing(t.copyOn(id), t.replica.Members())
}

// rejects reports whether a member may still hold a copy that the verdict did not keep.
func (t *Tracker) rejects(id cluster.NodeID) bool {
	if id == t.self {
		return t.record.Rejected
	}
	theirs := &t.evidence.peer(id).record
	if theirs.Verdict.Compare(t.record.Verdict) == 0 {
		return theirs.Rejected
	}
	return !t.record.Verdict.Keeps(id)
}

// LongInDoubt reports whether the standing has lasted for longer than missing hashes would explain.
func (t *Tracker) LongInDoubt() bool {
	return t.node.Awake() >= t.conduct.since+t.node.Timing.Patience
}

// Tick does whatever has become due.
func (t *Tracker) Tick() {
	t.repeatReport()
	t.leadAgreement()
	t.yieldToNamed()
	t.watchFitness()
	t.guard.Recovery.Superseded = t.isSuperseded()
	t.replica.Leader.Supersede(t.supersededFollowers())
	t.guard.Recovery.Supersedes = t.record.Verdict.Number != 0 && !t.record.Unsettled() && slices.ContainsFunc(t.guard.Others(), t.awaitsRebuilding)
	if !t.record.Unsettled() {
		return
	}
	t.applyRecord() // the members may have changed
	if t.guard.Leads() {
		t.leadInDispute()
	} else {
		t.obeyVerdict()
	}
}

// leadInDispute hands over to a replica that may answer, if this one may not. Without one it goes
// on leading, since the log is how members catch up and come to be compared.
func (t *Tracker) leadInDispute() {
	c, now := &t.conduct, t.node.Awake()
	if c.standing == dispute.Outvoted || c.standing == dispute.Undecided && t.LongInDoubt() {
		if next := t.UpheldVoter(); next != 0 {
			t.guard.Leadership.HandOver(next, reasonDispute, "the data of "+t.host.Name(t.self)+" is in dispute")
		}
	}
	if t.record.Open() && now >= c.probeAt && !t.guard.OutOfSpace(guard.Full) {
		c.probeAt = now + reportInDisputeEvery
		t.host.Probe()
	}
}

// UpheldVoter returns a follower that may answer and could take the lead at once, or zero.
func (t *Tracker) UpheldVoter() (best cluster.NodeID) {
	var most uint64
	for _, id := range t.replica.Members().Voters {
		if id == t.self || t.StandingOf(id) != dispute.Upheld || !t.guard.Leadership.MayTakeOver(id) {
			continue
		}
		if acked, _ := t.replica.Leader.Progress(id); acked >= t.replica.Commit() && acked > most {
			best, most = id, acked
		}
	}
	return best
}

func (t *Tracker) accept(verdict dispute.Verdict) {
	if t.record.Accept(verdict, t.self, t.replica.HasData() || t.replica.Installing()) {
		t.evidence.forgetSums()
	}
}
