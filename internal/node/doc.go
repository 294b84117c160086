// Package node runs a core against real sockets, disks and clocks.
//
// One goroutine, the loop, owns the core and makes every decision. It never
// waits for a disk, a name server or a client: the log has a goroutine, each group's state
// machine and each lookup has one, and all of them report to the loop's inbox. So heartbeats
// flow however slow the rest may be, and whatever arrives while the loop is busy
// is handled as one batch.
//
// It imports core, storage, link and the packages below them.
package node
