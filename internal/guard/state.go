package guard

import (
	"cmp"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/wire"
)

// Position names a log entry. The zero Position is that of an empty replica.
type Position struct {
	Term, Index uint64
}

// Compare orders logs by their last entries, as Raft's elections do.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

// Support ties a replica to the leader of one term, for one epoch of its node's
// support for that leader's node.
type Support struct {
	Leader cluster.NodeID
	Term   uint64
	Epoch  uint64
}

// Resignation says that the leader of a term has given it up, and to whom, if to anyone.
type Resignation struct {
	Term       uint64
	Transferee cluster.NodeID
}

// MemberState is what a replica tells the other members about itself.
type MemberState struct {
	Term uint64
	Last Position
	// Committed is the last entry that it knows to be committed.
	Committed Position
	Follows   Support

	Trust Trust
	// Serial changes whenever an earlier Proof would no longer be one.
	Serial uint64
	// Process is zero below the third level. Named says that a committed entry has named its epoch (holders.go).
	Process cluster.Process
	Named   bool

	Leads         bool
	Campaigning   bool
	CanVote       bool // it would consider a request for its vote
	SupportEnding bool // it will, once its support ends for a leader that has fallen silent, or that it doubts
	CanCampaign   bool // it would campaign, if it had the votes
	Preferred     bool // a majority's disks, and its paths to them, have worked for a while
	DataLost      bool // it needs a snapshot, whatever its log holds
	WentBack      bool // it counts only because its loss was accepted; a program of level 4 ignores this
	// Relief is a leader's question whether another voter could commit in its place, and its follower's answer that it could.
	Relief bool
	// KnowsRelief is a follower's answer that it reaches a voter that could, and that has no leader. A program of level 4 ignores this.
	KnowsRelief bool
	// Resigned is the latest resignation that it has heard of.
	Resigned Resignation
}

// StateUpdate carries a MemberState to one member. It is sent until acknowledged.
type StateUpdate struct {
	MemberState
	Version uint64
	// Ack is the newest version that the sender has of the receiver's state.
	Ack uint64
	// Settled means that the sender needs no acknowledgement.
	Settled bool
	Proof   Proof
	// AsksConsent says that a leader may take the answer for a consent to all of its log. It is false below level 3.
	AsksConsent bool
	// AsksEntries says that the receiver is the sender's feeder. It is false below level 6.
	AsksEntries bool
	// AsksDigest says that the sender has entries beyond Last which it may have made twice. A program of level 5 ignores this.
	AsksDigest bool
	// Digest is only for a member that asks for it.
	Digest LogDigest
}

// LogDigest is a hash of the entries from an index to the end of a log. The zero LogDigest says nothing.
type LogDigest struct {
	From, Sum uint64
}

// Append appends the update's wire form.
func (u StateUpdate) Append(b []byte) []byte {
	hasProcess, hasDigest := u.Process != cluster.Process{}, u.Digest != LogDigest{}
	b = wire.Append(b,
		u.Term, u.Last.Term, u.Last.Index, u.Committed.Term, u.Committed.Index,
		uint64(u.Follows.Leader), u.Follows.Term, u.Follows.Epoch,
		uint64(u.Trust), u.Serial, u.Resigned.Term, uint64(u.Resigned.Transferee),
		u.Version, u.Ack, u.Proof.Serial, u.Proof.Index,
		wire.Flags(u.Leads, u.Campaigning, u.CanVote, u.CanCampaign, u.Preferred, u.Settled, u.SupportEnding, u.DataLost, u.Relief,
			u.Named, hasProcess, u.AsksConsent, u.WentBack, u.KnowsRelief, u.AsksEntries, u.AsksDigest, hasDigest))
	if hasProcess {
		b = wire.Append(b, u.Process.Epoch, u.Process.Start)
	}
	if hasDigest {
		b = wire.Append(b, u.Digest.From, u.Digest.Sum)
	}
	return b
}

// ReadStateUpdate reads what Append wrote.
func ReadStateUpdate(r *wire.Reader) (u StateUpdate) {
	u.Term, u.Last = r.Uint(), Position{Term: r.Uint(), Index: r.Uint()}
	u.Committed = Position{Term: r.Uint(), Index: r.Uint()}
	u.Follows = Support{Leader: r.Node(), Term: r.Uint(), Epoch: r.Uint()}
	u.Trust, u.Serial = Trust(r.UpTo(uint64(Proven))), r.Uint()
	u.Resigned = Resignation{Term: r.Uint(), Transferee: r.Node()}
	u.Version, u.Ack, u.Proof = r.Uint(), r.Uint(), Proof{Serial: r.Uint(), Index: r.Uint()}
	var hasProcess, hasDigest bool
	r.Flags(&u.Leads, &u.Campaigning, &u.CanVote, &u.CanCampaign, &u.Preferred, &u.Settled, &u.SupportEnding, &u.DataLost, &u.Relief,
		&u.Named, &hasProcess, &u.AsksConsent, &u.WentBack, &u.KnowsRelief, &u.AsksEntries, &u.AsksDigest, &hasDigest)
	if hasProcess {
		u.Process = cluster.Process{Epoch: r.Uint(), Start: r.Uint()}
	}
	if hasDigest {
		u.Digest = LogDigest{From: r.Uint(), Sum: r.Uint()}
	}
	return u
}
