package guard

import "github.com/tarrow/holdfast/internal/cluster"

// QuorumWith reports whether this replica and the other voters that pass a test make a quorum of
// either kind (quorum.go). It is for agreements that are reached outside the log.
func (v *view) QuorumWith(test func(cluster.NodeID) bool) bool {
	return v.quorum(func(m *member) bool { return test(m.ID) })
}
