package wal

import (
	"maps"
	"slices"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/replica"
)

// removals holds, for each group that has removed this node or made it a voter, the latest
// list of members that did so. They outlast the replicas, so that a restart does not take the
// node for a founding member that has lost its disk.
type removals map[cluster.GroupID]cluster.Members

// take reports whether a record is of a removal, and if so remembers it.
func (all removals) take(r *record) bool {
	if r.kind == recordRemoval {
		all[r.Group] = r.Removal
	}
	return r.kind == recordRemoval
}

// checkpoint is the pieces of the records that restate every removal.
func (all removals) checkpoint(visit func([]byte)) {
	for _, group := range slices.Sorted(maps.Keys(all)) {
		r := record{kind: recordRemoval, Write: replica.Write{Group: group, Removal: all[group]}}
		visit(r.append(nil))
	}
}
