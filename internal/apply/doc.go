// Package apply runs one group's committed entries, and then its reads, against its data. An [Executor] takes
// [Work] and returns a [Result] for each bounded step. It shares nothing with the core, so it may have a goroutine of its own.
//
// What an entry does depends only on the log and the group's level, so every replica makes the same data of it.
//
// The package has no I/O, clock or goroutine. It imports kv, entry and dispute, and replica for its types.
package apply
