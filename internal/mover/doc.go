// Package mover drives one move of slots, from the leader of the group that they leave.
//
// A [Mover] only sends the steps of a [kv.Handover], which are safe in any order and any number of
// times. So nothing here bears on safety: any number of movers may run at once, or die at any
// point, and the next finds its place from the two groups' data. What a mover decides is how fast
// to copy, when the pause of the handover will be short, and when to give up.
//
// It has no I/O, clock or goroutine. It imports kv, its keyspace, and cluster.
package mover
