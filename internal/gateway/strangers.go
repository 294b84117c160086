package gateway

import "time"

// Under TLS, a connection that has not authenticated can hold 30 KiB, however little it sends, and a port full of
// them would hold 2 GiB. So beyond maxStrangers, those that have kept the node waiting are closed. Accepting never
// waits for that. Without TLS a stranger holds a few KiB, and is left alone: it may belong to a pool that logs in later.
const (
	maxStrangers     = 10_000
	strangerPatience = time.Second
	// thinEvery is how many connections are accepted between two looks at all the strangers.
	thinEvery = 1024
	// sparedStrangers are those of the quietest addresses. A crowd whose own connections are all young must not get them closed.
	sparedStrangers = 1024
)

// thinStrangers is called with the lock held.
func (g *Gateway) thinStrangers() {
	if g.unauthenticated.Len() <= maxStrangers {
		return
	}
	now, ranked := g.now(), g.unauthenticated.Ranked()
	for _, c := range ranked[:len(ranked)-sparedStrangers] {
		if g.unauthenticated.Len() > maxStrangers && c.keptUsWaiting(now) >= patienceWith(g.unauthenticated.Len()) {
			g.evict(c)
		}
	}
}

// patienceWith is shorter in a flood, since a fast node could accept a gigabyte's worth of strangers in a second.
func patienceWith(strangers int) time.Duration {
	if strangers > 2*maxStrangers {
		return strangerPatience / 4
	}
	return strangerPatience
}

// keptUsWaiting returns how long a stranger has had to authenticate, apart from its wait at a limiter. It is zero without TLS.
func (c *connection) keptUsWaiting(now time.Duration) time.Duration {
	if c.secured == nil {
		return 0
	}
	return c.awaitingInput.age(now) - c.secured.records.Waited()
}
