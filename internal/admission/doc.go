// Package admission decides which requests go ahead under load, which wait, and which are shed.
// It keeps no request and sends nothing. See journal/one-overload-design.md.
//
// A request meets it twice:
//
//	Limits    at its origin: the window for large requests, the gates for a crowd, the pace of refusals    limits.go, window.go, gate.go
//	Backlog   at the leader: how long the state machine, the log and the links would keep it waiting       backlog.go
//
// Where several users share the cluster, each has its own gates, which keep a flood at its origin (share.go, early.go).
// Allowance and WideWork (bulk.go) make a leader's bulk writes wait for room.
//
// No answer depends on it: a request that is shed has done nothing. The package has no I/O, clock or goroutine.
package admission

import "time"

// Clients are promised an answer within three seconds of the moment when the gateway reads their
// command. A request keeps that date wherever it waits, and the origin ends it early enough for a
// stall of the machine to fit in the rest. journal/deadline.md has the measurements.
const (
	// Deadline is the longest that a request is held. A failover on the slowest links needs it all.
	Deadline = 2850 * time.Millisecond
	// StartWithin is the age at which a request that has yet to start is refused, wherever it waits.
	// A certain TRYAGAIN is worth more to the client than a likely UNKNOWN.
	StartWithin = 2 * time.Second
)

const (
	// MaxWait is the wait beyond which a leader sheds a request.
	MaxWait = 250 * time.Millisecond
	// MaxSlowWait is how long slow work may wait before that shows an overload.
	MaxSlowWait = 2 * MaxWait
	// RefuseAfter is how long a shed request is kept before it is refused. A refusal frees a
	// connection to ask again, so thousands of connections that were refused at once would
	// leave no time for anything but refusals.
	RefuseAfter = 200 * time.Millisecond

	// A wait shows an overload only behind a backlog. Whatever cannot take even fewBytes
	// is broken or misjudged, and commits that are late with less than backlogBytes are merely slow.
	fewBytes     = 16 << 10
	backlogBytes = 512 << 10
	// Crowd is how many requests make a backlog.
	Crowd = 1024

	// MaxHeld and MaxHeldBytes bound each place where a node keeps requests or replies, however short the wait.
	MaxHeld      = 1 << 15
	MaxHeldBytes = 32 << 20
)
