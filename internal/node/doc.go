// Package node runs a core against real sockets, disks and clocks.
//
// The loop owns the core and makes every decision, one turn at a time. It never waits for a disk,
// a name server or a client: one of its two threads stays with it while the other writes the log, each
// group's state machine and each lookup has a goroutine, and all report to the loop's inbox. So heartbeats
// flow however slow the rest may be, and whatever arrives while the loop is busy
// is handled as one batch.
//
// It imports core, storage, link and the packages below them.
package node
