// Package replica runs one group's Raft on one node. It wraps an unmodified
// etcd/raft RawNode whose clock never ticks: package guard decides when to
// campaign and to step down, and this package filters every message on its
// word.
//
// It adds four things to Raft:
//
//   - Nothing that depends on the disk leaves before the disk has it
//     (ready.go). Committed entries do not wait for the local disk.
//   - Appends that overtake each other are put back in order (follower.go).
//   - A follower that a client is waiting on learns of a commit straight from
//     the other replicas, which saves two of a write's four hops (early.go).
//   - A follower that lost entries it had acknowledged is rebuilt from a
//     snapshot, with no election (leader.go).
//
// The package has no I/O, clock or goroutine. It imports guard, cluster and wire.
package replica
