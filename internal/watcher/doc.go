// Package watcher sends a packet when the process that asked for it has died.
//
// [Start] runs the same program a second time, as a small child, and [Main] is all that the child does.
//
// The guarantees:
//
//   - The packet is sent only on the kernel's word that the parent is dying or dead. A parent that is
//     stopped, stuck or cut off sends none, and neither does one that only closes its pipe to the child.
//   - On Linux that word comes before the parent's memory is freed, so it does not depend on the parent's size.
//   - The child has none of the parent's ports, locks, output or keys, and ends within 200 ms of the parent.
//
// If the child dies with its parent, nothing is sent. The package imports nothing of Holdfast's.
package watcher
