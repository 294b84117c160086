package datadir

import (
	"fmt"
	"slices"

	"github.com/tarrow/holdfast/internal/cluster"
)

// Until the catalog has recorded a node, its ID follows from its position in the cluster file, and logs and lists
// of members name nodes by ID. So the directory remembers the roster, which is the names in their order,
// and a file that would give any of those IDs to another name is refused. Only the catalog may do that.

// checkRoster says why a roster cannot follow the one that was recorded, if it cannot.
// Either may be the longer, since a file can be out of date.
func checkRoster(recorded, next []string) error {
	for i := range min(len(recorded), len(next)) {
		if recorded[i] != next[i] {
			return fmt.Errorf("node number %d was %s, and the cluster file now makes it %s; nodes may only be appended, "+
				"so put back those that were deleted, moved or renamed, even if they are retired", i+1, recorded[i], next[i])
		}
	}
	return nil
}

// Roster returns the recorded names of the nodes, in order. The caller must not change them.
func (d *Directory) Roster() []string {
	d.identityMu.Lock()
	defer d.identityMu.Unlock()
	return d.identity.Roster
}

// ExtendRoster durably records the names of the cluster's nodes, in order. It refuses a roster that
// contradicts the recorded one, except in its first names, as many as the catalog has decided.
func (d *Directory) ExtendRoster(roster []string, decided int) error {
	d.identityMu.Lock()
	defer d.identityMu.Unlock()
	id := d.identity
	if err := checkRoster(cluster.AppendNames(roster[:decided], id.Roster), roster); err != nil {
		return err
	}
	id.Roster = cluster.AppendNames(roster, id.Roster)
	if was, is := slices.Index(d.identity.Roster, id.Node), slices.Index(id.Roster, id.Node); was >= 0 && was != is {
		return fmt.Errorf("its data is that of node number %d, which the cluster has given to %s; empty the directory, and start the node again", was+1, id.Roster[was])
	}
	if slices.Equal(id.Roster, d.identity.Roster) {
		return nil
	}
	return d.recordIdentity(id)
}

// ForgetRoster lets the next ExtendRoster contradict the recorded names. Only a start may call it.
func (d *Directory) ForgetRoster() { d.identity.Roster = nil }
