package loan

import "github.com/tarrow/holdfast/internal/kv"

// peek tries a read without loans. If a key changes meanwhile, the read becomes a deal, and so cannot starve.
func (c *command) peek(p *kv.Peek) {
	c.round(p.Reads(), p.Take, func() {
		c.round(p.Checks(), func(_ int, reply []byte) bool { return p.Holds(reply) }, func() { c.client.Answer(p.Reply(), Answered) })
	})
}

// round sends some reads at once, and goes on to next if all their replies are taken.
func (c *command) round(reads []kv.Request, take func(place int, reply []byte) bool, next func()) {
	awaited, taken, refusal := len(reads), true, []byte(nil)
	for place, read := range reads {
		c.client.Send(read, false, func(reply []byte, fate Fate) {
			if fate != Answered {
				refusal = reply
			}
			switch awaited, taken = awaited-1, taken && take(place, reply); {
			case awaited > 0:
			case refusal != nil:
				c.client.Answer(refusal, Refused)
			case taken:
				next()
			default:
				c.borrow()
			}
		})
	}
}
