package kv

import "github.com/tarrow/holdfast/internal/cluster"

// Follows visits the log entries, of any group, whose effects a request takes for granted. Each was committed before the
// request was sent. A backup that is rewound to hold the request must hold those too: see package history.
func (r *Request) Follows(firstGroups int, visit func(group cluster.GroupID, index uint64)) {}
