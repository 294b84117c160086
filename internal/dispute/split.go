package dispute

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tarrow/holdfast/internal/cluster"
)

// Copy is one member's copy of a group's data.
type Copy struct {
	Node cluster.NodeID
	// Origin is Node if the copy is independent. Otherwise it is the node whose data it was made
	// from, and whose mistakes it shares.
	Origin cluster.NodeID
}

// Side is copies that agree with each other, in order of node.
type Side []Copy

// Nodes lists the members on the side.
func (s Side) Nodes() (nodes []cluster.NodeID) {
	for _, c := range s {
		nodes = append(nodes, c.Node)
	}
	return nodes
}

// Has reports whether a member is on the side.
func (s Side) Has(node cluster.NodeID) bool { return slices.Contains(s.Nodes(), node) }

// IsMajority reports whether the side holds as many independent copies as make a majority
// of the voters. Copies of one origin count as one.
func (s Side) IsMajority(members cluster.Members) bool {
	origins := map[cluster.NodeID]bool{}
	for _, c := range s {
		if members.IsVoter(c.Node) {
			origins[c.Origin] = true
		}
	}
	return len(origins) >= members.Quorum()
}

// Sum is a member's hash or digest, with the origin of the copy that it describes.
type Sum struct {
	Value  uint64
	Origin cluster.NodeID
}

// Round is the sums that have arrived so far for one entry, by member.
type Round map[cluster.NodeID]Sum

// Sides sorts the members by their sums.
func (r Round) Sides() []Side {
	byValue := map[uint64]Side{}
	for _, node := range slices.Sorted(maps.Keys(r)) {
		byValue[r[node].Value] = append(byValue[r[node].Value], Copy{node, r[node].Origin})
	}
	return inOrder(slices.Collect(maps.Values(byValue)))
}

func inOrder(sides []Side) []Side {
	slices.SortFunc(sides, func(a, b Side) int { return cmp.Compare(a[0].Node, b[0].Node) })
	return sides
}

// Split is how one kind of sum divides the members. It is zero until two sums have differed.
// A member that is on no side has not been compared since.
type Split struct {
	// Index is that of the latest entry at which copies were newly found to differ.
	Index uint64
	Sides []Side
}

// Open reports whether two sums have differed.
func (s *Split) Open() bool { return s.Index != 0 }

// SideOf returns nil for a member that is on no side.
func (s *Split) SideOf(node cluster.NodeID) Side { return sideOf(s.Sides, node) }

func sideOf(sides []Side, node cluster.NodeID) Side {
	if i := slices.IndexFunc(sides, func(side Side) bool { return side.Has(node) }); i >= 0 {
		return sides[i]
	}
	return nil
}

// Compare takes what is known so far of the round at an index. Members that the round lacks stay
// with their side. If that side has come apart, nothing says which part is theirs.
func (s *Split) Compare(index uint64, round Round) {
	if index < s.Index || len(round) < 2 || !s.Open() && len(round.Sides()) == 1 {
		return
	}
	if !s.Open() {
		s.Index = index
	}
	whole, unheard := maps.Clone(round), []Side(nil)
	for _, side := range s.Sides {
		switch values := round.valuesOf(side); len(values) {
		case 0:
			unheard = append(unheard, side)
		case 1:
			for _, c := range side {
				whole[c.Node] = cmp.Or(round[c.Node], Sum{values[0], c.Origin})
			}
		default:
			s.Index = index
		}
	}
	s.Sides = inOrder(append(whole.Sides(), unheard...))
}

// valuesOf returns the distinct sums of a side's members.
func (r Round) valuesOf(side Side) (values []uint64) {
	for _, c := range side {
		if sum, heard := r[c.Node]; heard && !slices.Contains(values, sum.Value) {
			values = append(values, sum.Value)
		}
	}
	return values
}

// Learn takes another member's split, if that is the later one. What it says of the excepted
// node is left out.
func (s *Split) Learn(other Split, except cluster.NodeID) {
	if other.Index <= s.Index {
		return
	}
	round := Round{}
	for number, side := range other.Sides {
		for _, c := range side {
			round[c.Node] = Sum{uint64(number), c.Origin}
		}
	}
	delete(round, except)
	s.Index = other.Index
	s.Compare(other.Index, round)
}

// HashEveryMilli is the period of a replica's hashes. One is taken after each entry whose date is in another period than
// that of the entry before, which depends on the log alone. A group that has been idle for a period takes one more if
// its last entry had none, and then sends nothing.
const HashEveryMilli = 1000

// StateHash is a hash of a replica's state after an entry.
type StateHash struct {
	Index uint64 `json:"index"`
	Sum   uint64 `json:"sum"`
}
