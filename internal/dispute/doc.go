// Package dispute holds the rules for a group whose replicas have made different data of one
// log: which copies agree, which of them may go on answering, and what an operator's verdict
// does. Package core exchanges the evidence and acts on it. docs/upgrades.md describes the whole.
//
// No rule here gives up data. Only a Verdict does, and only an operator makes one.
//
// The package has no I/O, clock or goroutine. It imports cluster and wire.
package dispute
