package core

import "time"

const (
	// ShortDeadline is the least that a request is held, and Deadline the most. On fast links it outlasts several failovers.
	ShortDeadline = 2500 * time.Millisecond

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
