package gateway

import (
	"slices"
	"strings"
	"sync"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/node"
	"github.com/tarrow/holdfast/internal/resp"
)

// A hot group's clients are spread over several nodes, none of which is its leader. One slot may have all
// the load, and a slot map can give that to only one node. So the map has variants, and a client's host
// decides which it gets, from whichever node it asks. See journal/hot-groups.md.

const (
	maxSharers = 4
	// variants can be divided by any number of sharers.
	variants = 12
	// sharersField is where CLUSTER SLOTS lists them, for a client that can use them all.
	sharersField = "shared-by"
)

// newSlotMap returns the first variant. The others are made when they are first needed.
func newSlotMap(t *node.Topology) *slotMap {
	first := newVariant(t, 0)
	for i := range first.variants {
		first.variants[i] = sync.OnceValue(func() *slotMap { return newVariant(t, i) })
	}
	return first
}

// seenBy returns the variant for a connection's client.
func (m *slotMap) seenBy(h host) *slotMap {
	if len(m.sharers) == 0 {
		return m
	}
	return m.variants[h.Origin().Host%variants]()
}

// spreadHotGroups gives each hot group to one of its sharers. The other groups stay where they were.
func (m *slotMap) spreadHotGroups(variant int) {
	m.sharers = map[cluster.GroupID][]*entry{}
	for g := range cluster.GroupID(len(m.owners)) {
		hot, isHot := m.topology.Hot[g]
		if !isHot {
			continue
		}
		if sharers := m.chooseSharers(g, hot.Leader); len(sharers) > 0 {
			m.sharers[g], m.owners[g] = sharers, sharers[(variant+int(g))%len(sharers)]
		}
	}
}

// chooseSharers returns the zone's followers, since those also take the reads off the leader. If the
// leader is the zone's only voter, other nodes can at least take its clients' sockets.
func (m *slotMap) chooseSharers(g cluster.GroupID, leader cluster.NodeID) []*entry {
	first, count := maxSharers*int(g)%len(m.entries), len(m.entries)
	var sharers []*entry
	for _, id := range m.topology.MembersOf(g).Voters {
		if e := m.byID[id]; e != nil && id != leader {
			sharers = append(sharers, e)
		}
	}
	if len(sharers) > 0 || m.byID[leader] == nil {
		slices.SortFunc(sharers, func(a, b *entry) int { return (a.place+count-first)%count - (b.place+count-first)%count })
		return sharers[:min(len(sharers), maxSharers)]
	}
	for i := 0; i < count && len(sharers) < maxSharers; i++ {
		if e := m.entries[(first+i)%count]; e.watched && e.ID != leader {
			sharers = append(sharers, e)
		}
	}
	return sharers
}

// describeSharers returns what Redis calls the networking metadata of a group's owner.
func (m *slotMap) describeSharers(g cluster.GroupID) resp.Fields {
	var addresses []string
	for _, e := range m.sharers[g] {
		addresses = append(addresses, e.Client)
	}
	if slices.Sort(addresses); len(addresses) < 2 {
		return resp.Fields{}
	}
	return resp.Fields{sharersField, strings.Join(addresses, " ")}
}
