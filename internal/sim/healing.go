package sim

import (
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
)

// AllMembers returns Members for every group, the catalog's last.
func (c *Cluster) AllMembers() (lists []cluster.Members) {
	for g := range c.groups {
		lists = append(lists, c.Members(g))
	}
	return lists
}

// Repairs gathers what the running leaders say of their silent voters.
func (c *Cluster) Repairs() (all []core.RepairStatus) {
	for _, n := range c.nodes {
		if n.process != nil {
			own, _ := n.process.core.Healing.Status()
			all = append(all, own...)
		}
	}
	return all
}
