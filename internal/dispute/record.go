package dispute

import (
	"cmp"
	"slices"

	"github.com/tarrow/holdfast/internal/cluster"
)

// Kind is a way of comparing copies.
type Kind int

const (
	// Hash is the running hash of all that a replica has written.
	Hash Kind = iota
	// Digest covers the data that it holds. Copies that differ by it may still have equal hashes.
	Digest
	// Kinds is how many there are.
	Kinds
)

// Record is what a replica keeps on disk about the group's copies.
type Record struct {
	// Source is the origin of the data, if that came in a snapshot and has not been confirmed since.
	Source cluster.NodeID
	// CopiedAt is an index. This replica's sums up to there describe data that it no longer has.
	CopiedAt uint64

	Splits  [Kinds]Split
	Verdict Verdict
	// Rejected means that the verdict did not keep this replica's copy, which has yet to be replaced.
	Rejected bool

	// Ballot is stored and sent apart from the rest, which a program of level 3 must be able to read.
	Ballot Ballot
}

// Verdict is an operator's choice of the copies to keep.
type Verdict struct {
	// Term is at least that of the leader which took the order. It is zero if a program of level 3 took it.
	Term uint64
	// Number counts the group's disputes, up to and including the one that this settled.
	Number uint64
	// Index is how far the member that took the order had come in the log.
	Index uint64
	Kept  []cluster.NodeID
	// Named is the kept copy that the operator chose, and from which the others are rebuilt. The rest agree
	// with it only as far as they have been compared. It is zero below level 3, where any kept copy will do.
	Named cluster.NodeID
}

// Compare orders verdicts as they were given. Term and number decide that (ballot.go). The rest only makes
// all members end with the same one, if programs of level 3 have settled one dispute at two nodes.
func (v Verdict) Compare(other Verdict) int {
	return cmp.Or(cmp.Compare(v.rank(), other.rank()), cmp.Compare(v.Index, other.Index), slices.Compare(v.Kept, other.Kept), cmp.Compare(v.Named, other.Named))
}

// ranksPerTerm exceeds any count of disputes.
const ranksPerTerm = 1_000_000

// rank joins term and number. It is stored and sent where a program of level 3 expects the number, so
// that such a program orders verdicts in the same way, and passes them on whole.
func (v Verdict) rank() uint64 { return v.Term*ranksPerTerm + v.Number }

func verdictOfRank(rank uint64) Verdict {
	return Verdict{Term: rank / ranksPerTerm, Number: rank % ranksPerTerm}
}

// NextTerm is the Term of the verdict that a leader gives after this one. A program of level 3 takes an order alone,
// under the next rank, and may have left one in a member's directory. The leader's must outrank that.
func (v Verdict) NextTerm(leaderTerm uint64) uint64 { return max(leaderTerm, v.Term+1) }

// Keeps reports whether a member's copy is among those chosen.
func (v Verdict) Keeps(node cluster.NodeID) bool { return slices.Contains(v.Kept, node) }

// Open reports whether copies have been found to differ since the last verdict.
func (r *Record) Open() bool { return r.Splits[Hash].Open() || r.Splits[Digest].Open() }

// Unsettled reports whether the dispute is open, or this replica has yet to obey its verdict.
func (r *Record) Unsettled() bool { return r.Open() || r.Rejected }

// Accept puts a chosen verdict in force, if it is later than the last. A copy that the verdict does not name is
// rejected even if it was never compared, since it may be as wrong as any.
func (r *Record) Accept(v Verdict, self cluster.NodeID, hasData bool) (accepted bool) {
	if v.Compare(r.Verdict) <= 0 {
		return false
	}
	r.Rejected = !v.Keeps(self) && (hasData || r.Unsettled())
	if v.rank() > r.Verdict.rank() { // a second verdict on an earlier dispute does not settle this one
		r.Splits = [Kinds]Split{}
	}
	r.Verdict = v
	return true
}

// Sides returns the members that agree with each other by every kind of sum that has differed.
func (r *Record) Sides() []Side {
	hashes, digests := r.Splits[Hash], r.Splits[Digest]
	if !hashes.Open() {
		return digests.Sides
	}
	var sides []Side
	for _, side := range hashes.Sides {
		// A member whose digest has not come goes with those that have the same hash, if they all agree.
		parts := map[cluster.NodeID]Side{}
		for _, c := range side {
			if part := digests.SideOf(c.Node); part != nil {
				parts[part[0].Node] = append(parts[part[0].Node], c)
			}
		}
		if len(parts) < 2 {
			sides = append(sides, side)
			continue
		}
		for _, part := range parts {
			sides = append(sides, part)
		}
	}
	return inOrder(sides)
}

// Agreeing lists a member and those that are known to agree with it.
func (r *Record) Agreeing(node cluster.NodeID) []cluster.NodeID {
	agreeing := sideOf(r.Sides(), node).Nodes()
	if digests := r.Splits[Digest]; digests.Open() {
		agreeing = slices.DeleteFunc(agreeing, func(other cluster.NodeID) bool { return !digests.SideOf(node).Has(other) })
	}
	if len(agreeing) == 0 {
		return []cluster.NodeID{node}
	}
	return agreeing
}

// Standing says whether a copy may be used to answer clients.
type Standing int

const (
	// Upheld copies may: there is no dispute, or a majority agrees with them.
	Upheld Standing = iota
	// Undecided copies may not, since no majority is known to agree with them, or with any other.
	Undecided
	// Outvoted copies may not, since a majority agrees on other data.
	Outvoted
)

// Standing judges a member's copy by the open dispute, if there is one.
func (r *Record) Standing(c Copy, members cluster.Members) Standing {
	byDigest := r.Splits[Digest].standing(c.Node, members)
	if r.Splits[Digest].awaits(c, members) {
		byDigest = Upheld
	}
	return max(r.Splits[Hash].standing(c.Node, members), byDigest)
}

func (s *Split) standing(node cluster.NodeID, members cluster.Members) Standing {
	own := s.SideOf(node)
	switch {
	case !s.Open() || own.IsMajority(members):
		return Upheld
	case own != nil && slices.ContainsFunc(s.Sides, func(side Side) bool { return side.IsMajority(members) }):
		return Outvoted
	}
	return Undecided
}

// awaits reports whether an independent copy's digest is still to come, as are those of most
// voters. Digests take minutes, and until then nothing is known against that copy.
func (s *Split) awaits(c Copy, members cluster.Members) bool {
	compared := 0
	for _, voter := range members.Voters {
		if s.SideOf(voter) != nil {
			compared++
		}
	}
	return s.SideOf(c.Node) == nil && c.Origin == c.Node && compared < members.Quorum()
}

// Confirms reports whether a round of digests makes the copies in it independent. They must all agree,
// and either be a majority without counting any origin twice, or be all the copies that vote.
func (r Round) Confirms(members cluster.Members) bool {
	sides := r.Sides()
	if len(sides) != 1 {
		return false
	}
	absent := slices.ContainsFunc(members.Voters, func(voter cluster.NodeID) bool { return !sides[0].Has(voter) })
	return sides[0].IsMajority(members) || !absent
}
