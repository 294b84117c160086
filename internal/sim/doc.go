// Package sim runs whole clusters of the code that ships (the gateway's session, core,
// replica, guard, link, transfer and kv) in one goroutine, on a network, disks and clocks
// that all draw from one seed. The same seed and the same calls give the same run,
// and so the same [RunHash].
//
// A [Cluster] is driven by hand: set a [Link], crash a [Node], [Node.Submit] a
// command, [Cluster.Run] for a while. Whatever is done to it, it checks that:
//
//   - Replicas apply the same entries in the same order, and none before a
//     majority has synced it.
//   - A term has at most one leader, and no lease outlives a later election.
//   - Every request is answered exactly once, within three seconds.
//   - Nothing panics.
//
// [Clients] add a load of every command, whose answers are checked, and at the end
// compare every replica's data with a replay of the log. The tests run them on every
// link graph of five nodes, and under random schedules of faults.
//
// The network is package netmodel's, so zones can share a [Line] of limited rate.
// It does not model CPU time or the bytes on a disk. Packages link and storage
// test those themselves.
package sim
