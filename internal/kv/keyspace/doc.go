// Package keyspace lays one group's keys out in an ordered [Store]: their records,
// the members of collections, and the index of deadlines. It knows no command.
//
// A request works through a [View], which meters every call and holds changes back
// until the request has succeeded. It guarantees that:
//   - A request sees its own changes, in range reads too.
//   - A slot's records are one range of the store, and its members another.
//   - Every change to a key gives its record a new version, whichever member it touches.
//   - Removing or replacing a key takes the same time however many members it has.
//     Sweeps free their space later, a bounded amount at a time.
//   - Nothing that it writes depends on the replica that it runs on.
//
// It has no I/O, clock or goroutine. It imports work, wire and cluster.
package keyspace
