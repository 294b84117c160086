package cluster

import (
	"cmp"
	"slices"
)

// Members lists a group's replicas. Values are shared, so never change one in
// place.
type Members struct {
	// Index is the log index of the change that produced this list, so the
	// list with the higher Index is the newer. It is FoundingIndex at birth.
	Index uint64
	// Term is that change's term. It is zero at birth.
	Term uint64
	// Voters are in order of preference as leader.
	Voters   []NodeID
	Learners []NodeID
	// Holders change without a new Index, and are kept only with a replica's data. There are none below the third level.
	Holders Holders
	// Birth is that of the history which the list comes from. It too is set without a new Index.
	Birth Birth
	// StandIns lists the members that healing has added. There are none below the fourth level.
	StandIns []StandIn
}

// FoundingIndex is the log index, and the term, at which every group is born.
// A replica that has lost its disk is at index 0.
const FoundingIndex = 1

// Quorum is the size of a majority of the voters.
func (m Members) Quorum() int { return len(m.Voters)/2 + 1 }

// IsVoter reports whether id votes.
func (m Members) IsVoter(id NodeID) bool { return slices.Contains(m.Voters, id) }

// Has reports whether id holds a replica.
func (m Members) Has(id NodeID) bool { return m.IsVoter(id) || slices.Contains(m.Learners, id) }

// All returns the voters, then the learners.
func (m Members) All() []NodeID { return slices.Concat(m.Voters, m.Learners) }

// ZoneLimit is the most voters, of the given number, that one zone may hold: a
// minority if the cluster's nodes allow it, and otherwise as few as they do.
func (c *Config) ZoneLimit(voters int) int { return zoneLimit(c.Nodes, voters) }

func zoneLimit(nodes []Node, voters int) int {
	sizes := map[string]int{}
	for _, n := range nodes {
		sizes[n.Zone]++
	}
	for limit := max(1, voters/2); ; limit++ {
		room := 0
		for _, size := range sizes {
			room += min(size, limit)
		}
		if room >= voters || limit >= voters {
			return limit
		}
	}
}

// FirstPlacement returns each group's members at the cluster's birth.
//
// It deals the nodes out like cards, from a ring that alternates zones. When
// the node count is a multiple of the replica count the same hands come round
// again, so a node shares all its groups with the same few peers: its traffic
// batches well, and few combinations of failures can cost a majority.
// A node is passed over if it shares a host or a rack with a voter, and another need not. Leaders are spread over hosts too.
func (c *Config) FirstPlacement() []Members {
	ring := interleaveZones(c.Founders())
	limit := zoneLimit(ring, c.Replicas)
	held, led := map[NodeID]int{}, map[NodeID]int{}
	ledOn := map[string]int{}
	machine := func(id NodeID) string { n, _ := c.Node(id); return n.Machine() }
	placement := make([]Members, c.Groups)
	for g := range placement {
		var voters []NodeID
		inZone := map[string]int{}
		for range c.Replicas {
			best, least := -1, 0
			for i, n := range ring {
				if inZone[n.Zone] >= limit || slices.Contains(voters, n.ID) {
					continue
				}
				if crowding := c.Crowding(n, voters); best < 0 || cmp.Or(crowding-least, held[n.ID]-held[ring[best].ID]) < 0 {
					best, least = i, crowding
				}
				if least == 0 && held[ring[best].ID] <= g*c.Replicas/len(ring) {
					break // it holds no more than its share so far
				}
			}
			n := ring[best]
			copy(ring[1:], ring[:best]) // it is near the front, and moving the rest would cost groups times nodes
			ring = append(ring[1:], n)
			voters = append(voters, n.ID)
			held[n.ID]++
			inZone[n.Zone]++
		}
		// Shifting the heirs by group spreads a lost leader's groups among them.
		slices.SortStableFunc(voters, func(a, b NodeID) int { return cmp.Or(led[a]-led[b], ledOn[machine(a)]-ledOn[machine(b)]) })
		if heirs := voters[1:]; len(heirs) > 0 {
			shift := led[voters[0]] % len(heirs)
			copy(heirs, slices.Concat(heirs[shift:], heirs[:shift]))
		}
		led[voters[0]]++
		ledOn[machine(voters[0])]++
		placement[g] = Members{Index: FoundingIndex, Voters: voters}
	}
	return placement
}

// interleaveZones orders nodes as the first of each zone, then the second of
// each, and so on.
func interleaveZones(nodes []Node) []Node {
	zoneRank, seen, round := map[string]int{}, map[string]int{}, map[NodeID]int{}
	for _, n := range nodes {
		if seen[n.Zone] == 0 {
			zoneRank[n.Zone] = len(zoneRank)
		}
		round[n.ID] = seen[n.Zone]
		seen[n.Zone]++
	}
	return slices.SortedFunc(slices.Values(nodes), func(a, b Node) int {
		return cmp.Or(cmp.Compare(round[a.ID], round[b.ID]), cmp.Compare(zoneRank[a.Zone], zoneRank[b.Zone]))
	})
}
