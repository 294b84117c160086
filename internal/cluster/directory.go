package cluster

import (
	"fmt"
	"slices"
)

// Nodes lists a cluster's nodes, in the order of their IDs. It is never changed in place.
type Nodes []Node

// Node returns the node with the given ID, if it is listed.
func (nodes Nodes) Node(id NodeID) (Node, bool) {
	if id == 0 || int(id) > len(nodes) {
		return Node{}, false
	}
	return nodes[id-1], true
}

// Name returns a node's name: "" for no node, and "#7" for one that is not listed.
func (nodes Nodes) Name(id NodeID) string {
	if n, ok := nodes.Node(id); ok || id == 0 {
		return n.Name
	}
	return fmt.Sprintf("#%d", id)
}

// Names returns the nodes' names, in the order of their IDs.
func (nodes Nodes) Names() []string {
	names := make([]string, len(nodes))
	for i, n := range nodes {
		names[i] = n.Name
	}
	return names
}

// Named returns the node with the given name.
func (nodes Nodes) Named(name string) (Node, error) {
	for _, n := range nodes {
		if n.Name == name {
			return n, nil
		}
	}
	return Node{}, fmt.Errorf("the cluster file has no node named %q", name)
}

// Directory says which nodes and groups exist, who each group's members are, and which group owns
// each slot. The cluster file gives the first one. A running node asks its own, and never the
// file, so that nothing else need change when nodes, groups or slots come from elsewhere.
type Directory struct {
	Nodes
	// Members has an element for each group of keys, at its ID. A group need not own any slot. The index of
	// its list is RemovedIndex if it was removed, and zero if the node has yet to learn who founded it.
	Members []Members
	// Catalog has no members until the cluster has one.
	Catalog Members
	Slots   *SlotTable
	// Open lists, in order, the groups that the register is known to let take slots. It is never changed in place.
	Open []int
}

// FirstDirectory returns the file's nodes, with the groups and slots of the cluster's birth.
func (c *Config) FirstDirectory() Directory {
	return Directory{Nodes: c.Nodes, Members: c.FirstPlacement(), Slots: c.FirstSlots(), Open: c.GroupsThatAre(GroupOpen)}
}

// HasGroup reports whether a number, which may have come from outside, is the ID of a group.
func (d Directory) HasGroup(id int) bool {
	return id >= 0 && id <= int(CatalogID) && len(d.MembersOf(GroupID(id)).Voters) > 0
}

// WasRemoved reports whether a group is known to be gone for good.
func (d Directory) WasRemoved(g GroupID) bool { return d.MembersOf(g).Index == RemovedIndex }

// TakesSlots reports whether a move to a group may begin. Its own log has the last word.
func (d Directory) TakesSlots(g GroupID) bool {
	_, open := slices.BinarySearch(d.Open, int(g))
	return open && !d.WasRemoved(g)
}

// MakeRoomFor gives a group of keys, and all those before it, an element of Members.
func (d *Directory) MakeRoomFor(g GroupID) {
	d.Members = append(d.Members, make([]Members, max(0, int(g)+1-len(d.Members)))...)
}

// Clone returns a directory that later changes of members do not reach.
func (d Directory) Clone() Directory {
	d.Members = slices.Clone(d.Members)
	return d
}
