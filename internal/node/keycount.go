package node

import "github.com/tarrow/holdfast/internal/cluster"

// LedKeys returns how many keys were in the groups that this node led, at most about a second ago.
// Each group has one leader, so the counts of all nodes add up to the cluster's. It never waits for the loop.
func (n *Node) LedKeys() int64 { return n.ledKeys.Load() }

// countLedKeys runs on the loop.
func (n *Node) countLedKeys() {
	var keys int64
	for g, m := range n.machines {
		if g != cluster.CatalogID && n.core.Replicas.Leads(g) != 0 {
			keys += m.keyCount.Load()
		}
	}
	n.ledKeys.Store(keys)
}
