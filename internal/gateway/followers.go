package gateway

import "bytes"

var replyBehindRefusal = errorf("TRYAGAIN an earlier command on this connection was refused, and this one must not overtake it; back off and retry")

// followers keeps the order of a pipeline whose library gives no name. It may resend each refused
// command, and no wording is known to stop it. So the commands that the node holds behind a refused one,
// and has not started, are refused too: resent in order, they land in order.
//
// A refusal takes along only what has arrived by then, or a connection that is never idle
// would be refused for good. A bulk load is left alone, since each of its commands is promised its own tries.
type followers struct {
	// refusedSlots lasts from a refusal until the next refuseFollowers.
	refusedSlots map[uint16]bool
	// refusedInput is how many more bytes of input are refused, unless it pauses between two
	// commands first. It belongs to the reading goroutine.
	refusedInput int
}

func (c *connection) takesFollowersAlong(r *request) bool {
	return invitesResend(errorWord(r.reply)) && c.habit == resendsNothing && !r.queuing && c.gateway.now() >= c.bulkUntil
}

// noteRefusal is called for every request as it is answered.
func (c *connection) noteRefusal(r *request) {
	if r.slot == anySlot || c.unanswered == 1 || !c.takesFollowersAlong(r) || bytes.Equal(r.reply, replyBehindRefusal) {
		return
	}
	c.refuseFollowersOf(r.slot)
}

func (c *connection) refuseFollowersOf(slot uint16) {
	if c.refusedSlots == nil {
		c.refusedSlots = map[uint16]bool{}
	}
	c.refusedSlots[slot] = true
}

// refuseFollowers refuses the waiting requests of every slot that has had a refusal since its last call.
func (c *connection) refuseFollowers() {
	if c.refusedSlots == nil {
		return
	}
	c.refuseFollowersIn(c.unsorted)
	for _, b := range c.batches {
		c.refuseFollowersIn(b.waiting)
	}
	c.refusedSlots = nil
	c.wakeWriter()
}

func (c *connection) refuseFollowersIn(q queue) {
	for r := q.head; r != nil; r = r.behind {
		if c.refusedSlots[r.slot] {
			c.answer(r, replyBehindRefusal)
		}
	}
}

// noteUnplacedRefusal is for a command that the reader answered. One that found no memory was
// not kept, so its slot is not known, and any later command could overtake it.
func (c *connection) noteUnplacedRefusal(r *request) {
	if c.takesFollowersAlong(r) {
		c.refusedInput = gatherBytes
	}
}

func (c *connection) passRefusedInput(size int) {
	if c.refusedInput = max(0, c.refusedInput-size); !c.parser.Partial() {
		c.refusedInput = 0
	}
}
