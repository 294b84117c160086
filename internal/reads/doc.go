// Package reads decides when a read may run, so that it sees every write that was answered before it began.
//
//	Leader     holds a read until its lead is confirmed, and the writes to its keys have committed    leader.go, writes.go
//	Follower   does the same for its own node's clients, when they read often                        follower.go, unapplied.go, load.go
//
// Both look at one replica, and give the reads that may run to their host. The package has no I/O, clock or goroutine.
package reads
