// Package tree keeps a sequence of byte strings, its entries, under one key. Sorted sets, sets,
// lists and streams are each such a sequence.
//
// It is a B+ tree that counts the entries under each child, so an entry can be found by its rank
// and, if the entries are in order, by its bytes. The root is in the key's record, so a small
// tree has nothing else. Every other page is a member of the key's [keyspace.Collection], and is
// overwritten in place. ../README.md gives the format.
//
// It guarantees that:
//   - An operation reads and writes only the pages on the way to the entries that it touches.
//   - It never scans the store, so deleted keys cannot slow it.
//   - It pays the meter for all that it does, and does the same on every replica.
//   - It gives no answer from a tree that lacks a page: see [Guard].
//
// It has no I/O, clock or goroutine. It imports keyspace and work.
package tree
