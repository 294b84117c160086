// Package divergence is one replica's part in finding out that the copies of its group differ, and in what follows. It exchanges
// hashes with the other members, says whether this copy may answer, has the members agree on an operator's verdict, and
// has rejected copies rebuilt. Package dispute has the rules, and docs/runbook.md describes the whole.
//
// The package has no I/O, clock or goroutine. It imports dispute, replica, guard and cluster.
package divergence

import (
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/dispute"
	"github.com/tarrow/holdfast/internal/guard"
	"github.com/tarrow/holdfast/internal/replica"
)

// Host is what a Tracker needs of its node, beside the replica.
type Host interface {
	SendReport(to cluster.NodeID, record dispute.Record, sums [dispute.Kinds]dispute.StateHash)
	SendBallot(to cluster.NodeID, asks bool, ballot dispute.Ballot, inForce dispute.Verdict)

	// Keep holds the record in memory, for a later replica of the group on this node.
	Keep(dispute.Record)
	// Remember saves an encoded record.
	Remember(record []byte)
	// StoreBallot saves a ballot, and then calls Tracker.BallotStored.
	StoreBallot(dispute.Ballot)

	// Changed says that the replica has something to emit at the end of the turn.
	Changed()
	// Decided says that the replica's standing is not undecided, so results need no longer be withheld.
	Decided()
	// Probe proposes an entry, for the sake of its hash.
	Probe()
	// GiveUp sets the replica's data aside.
	GiveUp()

	// LatestMembers is the newest list that the node has heard of, which the replica may have yet to apply.
	LatestMembers() cluster.Members
	Name(cluster.NodeID) string
}

// Tracker is what one replica knows of the group's copies, and has done about that.
type Tracker struct {
	host    Host
	self    cluster.NodeID
	group   cluster.GroupID
	node    *guard.Node
	replica *replica.Replica
	guard   *guard.Group

	record   dispute.Record
	evidence evidence
	conduct  conduct
}

// New begins with the record that the disk has.
func New(host Host, node *guard.Node, self cluster.NodeID, group cluster.GroupID, r *replica.Replica, record dispute.Record) *Tracker {
	t := &Tracker{host: host, self: self, group: group, node: node, replica: r, guard: r.Guard, record: record}
	t.conduct.saved = record.Append(nil)
	t.applyRecord()
	return t
}

// Open reports whether copies are known to differ, and no operator has yet named one.
func (t *Tracker) Open() bool { return t.record.Open() }

// Unsettled reports whether a dispute is open, or this copy was rejected and has yet to be replaced.
func (t *Tracker) Unsettled() bool { return t.record.Unsettled() }

// Standing says whether this copy may be used to answer, and since when by the node's time awake.
func (t *Tracker) Standing() (_ dispute.Standing, since time.Duration) {
	return t.conduct.standing, t.conduct.since
}

// Upheld reports whether it may.
func (t *Tracker) Upheld() bool { return t.conduct.standing == dispute.Upheld }

// Source is the member whose data this copy was made from, or zero once a comparison has confirmed it.
func (t *Tracker) Source() cluster.NodeID { return t.record.Source }

// Latest returns this replica's last sum of a kind.
func (t *Tracker) Latest(kind dispute.Kind) dispute.StateHash { return t.evidence.latest[kind] }

func (t *Tracker) names(ids []cluster.NodeID) []string {
	names := make([]string, len(ids))
	for i, id := range ids {
		names[i] = t.host.Name(id)
	}
	return names
}
