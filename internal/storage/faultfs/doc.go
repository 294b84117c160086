// Package faultfs puts a misbehaving disk under a real process. It wraps the
// operating system's filesystem, and can stall it, fill it, make it small or slow, fail
// a sync, or cut its power.
//
// What is written to an open file stays in the process's memory until it is
// synced, so killing the process loses it, as a power cut would. PowerCut tears
// it instead. Two things are kinder than a real power cut: changes to
// directories always survive, and so does a file closed without a sync.
//
// A real power cut also takes the seal. To model that, give the node a seal
// directory of its own and empty it while the node is down.
//
// It imports no other Holdfast package.
package faultfs
