// Package compare is the operator's comparison of a group's replicas.
//
// The leader proposes an entry at which every replica digests its data, and holds that data still
// for a while. If the group can commit no such entry, each replica digests its data as it stands.
// Where the digests differ, only the parts that differ are fetched, from one node of each side.
//
// It changes no data, and settles nothing. It imports api and what is below.
package compare
