// Package kv is one group's state machine: the commands, request IDs and expiry.
//
// The node that a client talks to turns a command into a [Request], with
// [Prepare], [PrepareScan] or a [Transaction], and may join several in a [Batch].
// Every replica then gives the log's requests to its [Machine], which keeps its
// data in a [Store], as package keyspace lays it out. README.md says how
// to add a command or a data type.
//
// It guarantees that:
//   - The same log gives the same replies and the same store, wherever the
//     machine was saved, reopened or copied.
//   - A write runs at most once for its ID. An ID too old to be remembered is
//     refused for ever, so bounded storage never means a second run.
//   - A reply that is an error means that nothing was applied. (As in Redis, an
//     error inside EXEC's or a batch's array speaks for that one command.)
//   - Keys expire by the log's clock, which never goes back, so a key seen
//     expired never returns. A TTL counts from the latest that the time may
//     be, so uncertainty about it expires no key early.
//   - Requests and replies are bounded. So are the work and memory of each log
//     entry and each read, by a [Meter] that counts alike on every replica.
//
// It has no I/O, clock or goroutine. It imports its own subpackages, script, cluster and resp.
package kv
