package core

import (
	"cmp"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/wire"
)

// Two clusters that init made, or that were restored from one backup, have the same founding, so no handshake
// keeps them apart. Their groups differ in their births (see replica.commitHolders). Each
// list of members, and each message between replicas, names the birth of the history that it comes from.
//
// A node judges only by the birth in its own replica's data. That is a function of the committed log, so
// no replica of the same history can contradict it, however long it was away. A node without such
// data cannot judge, and must not: it may be a rebuilt machine that has all of the true history to learn.

// strayListedFor is as long as a link lists a handshake that it has refused.
const strayListedFor = 10 * time.Second

// birth returns the birth in this node's own data of a group, or zero.
func (rs *Replicas) birth(id cluster.GroupID) cluster.Birth {
	if g := rs.find(id); g != nil {
		return g.Members().Birth
	}
	for _, saved := range rs.removed.kept {
		if saved.Group == id {
			return saved.Members.Birth
		}
	}
	return 0
}

// appendList appends a list of a group's members. One from before the birth belongs to it too.
func (d *Directory) appendList(b []byte, id cluster.GroupID, members cluster.Members) []byte {
	members.Birth = cmp.Or(members.Birth, d.replicas.birth(id))
	return wire.AppendMembers(b, members)
}

// admits reports whether a list may be of the history that this node holds. One that
// is not says nothing against its sender, who may hold no replica and only pass it on.
func (d *Directory) admits(id cluster.GroupID, members cluster.Members) bool {
	return d.replicas.birth(id).Admits(members.Birth)
}

// hearBirth notes the birth of a peer's own replica, and reports whether to heed that. If it
// is another, the peer is a stray, and nothing more from its present process counts.
func (f *foundings) hearBirth(from cluster.NodeID, id cluster.GroupID, theirs cluster.Birth) bool {
	admitted := f.Replicas.birth(id).Admits(theirs)
	if !admitted {
		f.strays[from] = f.node.Now()
	}
	return admitted
}

// hearStray reports whether a peer is a stray, and if so notes that it still runs.
func (f *foundings) hearStray(from cluster.NodeID) bool {
	_, stray := f.strays[from]
	if stray {
		f.strays[from] = f.node.Now()
	}
	return stray
}
