// Package replicatest is the stage for the scripts of packages guard and replica:
// real replicas and guards of one group, with no links and no core between them.
// Unlike the simulator it sees each message, so a script can lose or delay one
// kind of message on one link. Every message and every sync takes a millisecond.
//
// "start" takes voters=5, spares=0, tail=BYTES, one-zone and feeding, and package script explains
// the language. The verbs are in verbs.go and the facts in facts.go. Whatever a
// script does, the stage checks that:
//
//   - A term has at most one leader.
//   - Replicas apply the same entries, and none before a majority has synced it.
//   - While a leader holds a lease no later one exists, and a majority of its
//     voters would refuse every candidate.
//
// It imports replica, guard, script, cluster and wire.
package replicatest
