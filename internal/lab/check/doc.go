// Package check records what clients sent and got, and decides whether a
// linearizable store that applies each write at most once could have given
// those answers.
//
// Every written value is unique and every key has one sort of write, so each
// key is judged alone, and mostly without search: replies order a counter's
// writes, expected values order a driver's, and a register is wrong exactly
// when two of its values must each have come before the other (Gibbons and
// Korach, 1997). Porcupine then searches all but the counters too, a window at a
// time, as a second opinion that shares none of that reasoning.
//
// The history lives on disk, split by key. Memory follows the busiest key and
// not the length of the run. Running out of time, a missing final read and an
// empty history all give [Undecided], never [OK].
//
// It imports no other Holdfast package.
package check
