// Package rows keeps keys and values in memory, in front of a store on disk.
//
// Each group has a [Table]. A row in it is the latest value of a key, or the fact that the key is
// absent. A changed row is dirty until a [Batch] has taken it to the store, so a key that changes
// many times between two batches is written once. All of a node's tables share one [Pool], which
// bounds their memory by evicting clean rows.
//
// It guarantees that:
//   - A table's answer reflects every change that it was given. If it has no answer, the store's is right.
//   - A dirty row is never evicted, and what was read from the store never replaces anything newer.
//   - A batch holds the changes up to the moment that it was sealed, whatever follows.
//   - No row that fails its checksum is returned or written, and no flipped bit in the index hides a row.
//   - A table's lock is held for work in memory only.
//
// Rows lie in large byte slices and are indexed by numbers, so the garbage collector has a pointer
// to follow only for each dirty row. The package has no I/O, clock or goroutine.
package rows
