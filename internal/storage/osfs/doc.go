// Package osfs is the system's file system, except that a read of a table gives up its Go processor if it must wait for the disk.
//
// Go lets a system call keep its processor until the runtime's monitor has seen that same call twice. The monitor
// may look only every 10 ms, and so never notices a read of 1 ms. A node would have no more reads in flight than it has
// processors, however many goroutines make them, and its other goroutines would queue behind those. See journal/blocking-reads.md.
//
// That needs Linux, and a file system that can refuse a read which would wait, as ext4 and XFS can. Other reads are ordinary ones.
package osfs
