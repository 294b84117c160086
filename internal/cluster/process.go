package cluster

import "slices"

// Process tells one run of a node's program from the others, on whichever machine. Zero means unknown.
type Process struct {
	// Epoch is that of the node's log. It is drawn anew at every start that no seal vouches for.
	Epoch uint64
	// Start is how far the log had been synced when the process began.
	Start uint64
}

// Holder says which process holds a node's place in a group, by the group's log.
type Holder struct {
	Node NodeID
	Process
	// Outlived, unless it is zero, is the lowest Start above this one's among the node's earlier holders.
	Outlived uint64
}

// Holders has at most one Holder for each node. It is replaced, and never changed.
type Holders []Holder

// Of returns a node's Holder, which is zero if it has none.
func (hs Holders) Of(id NodeID) Holder {
	if i := slices.IndexFunc(hs, func(h Holder) bool { return h.Node == id }); i >= 0 {
		return hs[i]
	}
	return Holder{}
}

// With returns the holders after an entry has named some more.
func (hs Holders) With(named Holders) Holders {
	next := slices.DeleteFunc(slices.Clone(hs), func(h Holder) bool { return named.Of(h.Node).Node != 0 })
	for _, h := range named {
		switch former := hs.Of(h.Node); {
		case former.Start > h.Start && former.Epoch != h.Epoch:
			h.Outlived = former.Start
		case former.Outlived > h.Start:
			h.Outlived = former.Outlived
		}
		next = append(next, h)
	}
	return next
}

// Among returns the holders of a group's members.
func (hs Holders) Among(m Members) Holders {
	return slices.DeleteFunc(slices.Clone(hs), func(h Holder) bool { return !m.Has(h.Node) })
}
