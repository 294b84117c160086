package core

import "time"

// Clients are promised an answer within three seconds of the moment when the gateway reads their
// command. A request keeps that date wherever it waits, and the origin ends it early enough for a
// stall of the machine to fit in the rest. journal/deadline.md has the measurements.
const (
	// Deadline is the longest that a request is held. A failover on the slowest links needs it all.
	Deadline = 2850 * time.Millisecond
	// ShortDeadline is the least. On fast links it outlasts several failovers.
	ShortDeadline = 2500 * time.Millisecond
	// StartWithin is the age at which a request that has yet to start is refused, wherever it waits.
	// A certain TRYAGAIN is worth more to the client than a likely UNKNOWN.
	StartWithin = 2 * time.Second

	// usualTimeout is the election timeout that ShortDeadline allows for.
	usualTimeout = 300 * time.Millisecond
)

// age is the time since the gateway read a request.
func (o *Origin) age(r *request) time.Duration { return o.node.Now() - r.read }

// deadline is the age at which a request is given up. It grows with what makes a failover slow.
func (o *Origin) deadline() time.Duration {
	slowness := o.node.WidestRoundTrip() + max(0, o.node.Timing.Timeout-usualTimeout)
	return min(ShortDeadline+slowness, Deadline)
}
