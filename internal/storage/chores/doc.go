// Package chores shares a node's processors between its requests and its background work.
//
// Flushes, compactions and the like need a few percent of a processor, but each takes a whole one while it runs,
// and requests then queue for the rest. So a chore works in short slices, and books each on one timeline that all
// of the node's chores share. A slice costs nothing while processors are plentiful. It costs more as they become
// scarce, and less as the chore falls behind, so a chore that must keep up settles at the pace that it needs.
// See journal/chores.md.
//
// It imports nothing else of Holdfast.
package chores
