// Package dispute holds the rules for a group whose replicas have made different data of one
// log: which copies agree, which of them may go on answering, how the members agree on an
// operator's verdict, and what that does.
// Package divergence exchanges the evidence and acts on it. docs/runbook.md describes the whole.
//
// No rule here gives up data. Only a Verdict does, and only an operator makes one.
//
// The package has no I/O, clock or goroutine. It imports cluster and wire.
package dispute
