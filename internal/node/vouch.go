package node

import (
	"cmp"

	"github.com/tarrow/holdfast/internal/cluster"
)

// Vouch gives an operator's word for some of this node's replicas, as the function Vouch does for a stopped node's.
func (n *Node) Vouch(groups []cluster.GroupID) error {
	return n.ask(func() error {
		var first error
		for _, g := range groups {
			first = cmp.Or(first, n.core.Replicas.Vouch(g))
		}
		return first
	})
}

// ServeWithoutClaims is that of core.Replicas.
func (n *Node) ServeWithoutClaims(g cluster.GroupID) error {
	return n.ask(func() error { return n.core.Replicas.ServeWithoutClaims(g) })
}
