package node

import (
	"slices"

	"github.com/tarrow/holdfast/internal/cluster"
)

// ForClients returns the nodes that the clients of this node's zone should use. The sick are left out unless
// they are most of the zone, whose load the rest could not carry.
func (t *Topology) ForClients() (usable []cluster.Node) {
	self, _ := t.Node(t.Self)
	sick, well, inGroups := 0, 0, t.Watched()
	for _, n := range t.Nodes {
		if n.Zone != self.Zone || t.Down[n.ID] || n.Retired {
			continue
		}
		watched := inGroups[n.ID]
		if watched || n.ID == self.ID {
			usable = append(usable, n)
		}
		if watched && t.Sick[n.ID] {
			sick++
		} else if watched {
			well++
		}
	}
	return slices.DeleteFunc(usable, func(n cluster.Node) bool { return t.Sick[n.ID] && sick <= well })
}

// Watched returns the nodes of whose deaths this one would hear. Nobody watches a node that is in no group.
func (t *Topology) Watched() map[cluster.NodeID]bool {
	watched := map[cluster.NodeID]bool{}
	for _, members := range t.Members {
		for _, id := range members.All() {
			watched[id] = true
		}
	}
	return watched
}

// logSickness logs a change since the topology was last published.
func (n *Node) logSickness() {
	last, s := n.Topology(), n.core.Sickness()
	switch was := last != nil && last.Sick[n.self.ID]; {
	case !was && s.Kind != "":
		n.options.Logger.Warn("this node works far worse than the others, so its zone's clients are steered away", "kind", s.Kind, "evidence", s.Evidence)
	case was && s.Kind == "":
		n.options.Logger.Info("this node works as well as the others again")
	}
}
