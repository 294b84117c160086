// Package replica runs one group's Raft on one node. It wraps an unmodified
// etcd/raft RawNode whose clock never ticks: package guard decides when to
// campaign and to step down, and this package filters every message on its
// word.
//
// It adds six things to Raft:
//
//   - Nothing that depends on the disk leaves before the disk has it
//     (ready.go). Committed entries do not wait for the local disk.
//   - Appends that overtake each other are put back in order (follower.go).
//   - A follower that a client is waiting on learns of a commit straight from
//     the other replicas, which saves two of a write's four hops (early.go).
//   - A leader gives each entry to a link once (cursor.go). Followers that are behind
//     take turns at the pace of their line and disk (catchup.go), and are served from
//     memory (pool.go), from the archive (archive.go), or else by a snapshot.
//   - A voter that the leader cannot reach is kept up to date by a follower (feed.go).
//   - A follower that lost entries it had acknowledged is repaired with no
//     election (leader.go).
//
// The package has no I/O, clock or goroutine. It imports guard, link, cluster and wire.
package replica
