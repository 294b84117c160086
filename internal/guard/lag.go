package guard

import "time"

// A clock that has drifted, or has been wrong for long, is its node's steady time too. Such a node can still count
// an outage for voters that reboot, but it must count from its groups' time and not from its own. So each replica keeps
// its group's time by the monotonic clock, and the node tells its peers how far its steady time is behind that.
//
// The lag serves only in survivorsTime. To move the steady time itself would carry one group's jump to the others.

// leastLag is the least that is told. With a flight to measure it and one to tell it, a smaller one is within closeAgreement.
const leastLag = closeAgreement / 4

// groupsTime is the earliest of the times that a node's groups keep, since one of them may have believed a jump.
type groupsTime struct {
	// offset is that time less real time, as of the last heartbeat. Next gathers it for the coming one.
	offset, next time.Duration
}

func (t *groupsTime) beat() {
	if t.next != noBound {
		t.offset, t.next = t.next, noBound
	}
}

// keepTime moves the group's time only as far as a majority proves it wrong, so it stands while the right clocks are away.
// Voters that have just booted prove nothing about the time that is to judge them.
func (c *Clock) keepTime(heard timeBounds) {
	n := c.node
	if c.offset == 0 {
		c.offset = n.groupsTime.offset
	}
	if heard.earliest > n.now+c.offset && !c.majorityHasBooted() {
		c.offset = heard.earliest - n.now
	}
	c.offset = min(c.offset, heard.latest-n.now)
	n.groupsTime.next = min(n.groupsTime.next, c.offset)
}

// lag is how far the node's steady time is behind its groups' time.
func (n *Node) lag() time.Duration {
	if lag := n.groupsTime.offset - (n.wallOffset - n.steady.jump); n.steady.set && lag > leastLag {
		return lag
	}
	return 0
}
