package loan

import (
	"maps"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/resp"
)

// One Forget takes a group's outcomes of about forgetEvery, or maxForgotten of them if that is sooner.
const forgetEvery, maxForgotten = 500 * time.Millisecond, 48

var replyUnfinished = resp.AppendError(nil, "TRYAGAIN no answer from the group of one of the keys; back off and retry")

// Client is one command's client.
type Client interface {
	// Send is that of Node, within the client's deadline. IsRun marks the one step that can make the command take effect.
	Send(step kv.Request, isRun bool, done Done)
	// Answer is called exactly once.
	Answer(reply []byte, fate Fate)
	Abandoned() bool
}

// Borrower runs the commands of one node's clients.
type Borrower struct {
	node Node
	// able has the groups that are known to be at the sixth level. A lower one could not answer a Cancel.
	able     map[cluster.GroupID]bool
	finished map[cluster.GroupID]finished
	forgetAt time.Duration
}

// finished is some outcomes to forget.
type finished struct {
	outcomes []kv.LoanID
	returns  kv.Causes
}

// NewBorrower returns one that has no commands.
func NewBorrower(node Node) Borrower {
	return Borrower{node: node, able: map[cluster.GroupID]bool{}, finished: map[cluster.GroupID]finished{}}
}

// command is a request that spans slots, until it is answered.
type command struct {
	*Borrower
	client      Client
	deal        kv.Deal // the latest
	home        uint16
	lenders     []uint16
	write, once bool
}

// Submit takes a request for kv.SeveralSlots.
func (b *Borrower) Submit(req kv.Request, client Client) {
	c := &command{Borrower: b, client: client, deal: kv.NewDeal(req), home: req.Slot, write: req.Write, once: req.Once}
	if refusal := c.deal.Refusal(); refusal != nil {
		if refuse := func() { client.Answer(refusal, Answered) }; c.once {
			c.probe(refuse) // a node of 0.5.0 may have run a copy
		} else {
			refuse()
		}
		return
	}
	c.lenders, c.deal.Age = c.deal.Lenders(), b.node.NewID(c.home)
	begin := c.borrow
	if p := kv.NewPeek(&req); p != nil {
		begin = func() { c.peek(p) }
	}
	g := b.node.GroupOf(c.home)
	if b.able[g] {
		begin()
		return
	}
	c.probe(func() {
		b.able[g] = true
		begin()
	})
}

// probe goes on only if the home can run deals, and has no reply under the client's ID.
func (c *command) probe(next func()) {
	c.client.Send(c.deal.Probe(), false, func(reply []byte, fate Fate) {
		if final := kv.ReadProbe(reply); final != nil {
			c.client.Answer(final, fate)
		} else {
			next()
		}
	})
}

// borrow begins a deal. Each lender gets one request, whose ID keeps a late copy of it from lending again.
func (c *command) borrow() {
	c.deal.ID = c.node.NewID(c.home)
	awaited, borrowed, failure := len(c.lenders), kv.Borrowed{}, []byte(nil)
	for i := range c.lenders {
		c.client.Send(c.deal.Lend(i), false, func(reply []byte, fate Fate) {
			if fate == InDoubt || c.client.Abandoned() {
				failure = replyUnfinished
			} else if !borrowed.Add(reply) {
				failure = kv.StepFailure(reply)
			}
			if awaited--; awaited == 0 && failure == nil {
				c.client.Send(c.deal.Run(borrowed), true, c.ran)
			} else if awaited == 0 {
				c.finish(kv.Outcome{})
				c.refuse(failure, Refused)
			}
		})
	}
}

// refuse ends a command that has not run. As in a single group, a client's ID is looked up before the client is told
// that the disks are full. An error that invites no retry becomes the first reply of that ID.
func (c *command) refuse(reply []byte, fate Fate) {
	switch word := string(resp.ErrorWord(reply)); {
	case c.once && word == "OOM":
		c.probe(func() { c.client.Answer(reply, fate) })
	case c.once && word == "ERR":
		c.client.Send(c.deal.RecordRefusal(reply), false, func(recorded []byte, ending Fate) {
			if ending != Answered {
				c.client.Answer(replyUnfinished, Refused)
			} else if kv.IsUnknownStep(recorded) {
				c.client.Answer(reply, fate)
			} else {
				c.client.Answer(recorded, Answered)
			}
		})
	default:
		c.client.Answer(reply, fate)
	}
}

// ran takes the end of a Run. If that is in doubt, the loans must stay until the lenders have asked the home.
func (c *command) ran(answer []byte, fate Fate) {
	switch {
	case fate == InDoubt && c.write:
		c.client.Answer(answer, InDoubt)
		return
	case fate == InDoubt:
		c.client.Answer(replyUnfinished, Refused)
		return
	case fate == Refused:
		c.finish(kv.Outcome{})
		c.refuse(answer, Refused)
		return
	}
	reply, outcome := kv.ReadRun(answer)
	switch c.finish(outcome); {
	case reply == nil:
		c.borrow()
	case resp.Kind(answer[0]) == resp.Error: // the Run's own, and not the command's
		c.refuse(reply, Answered)
	default:
		c.client.Answer(reply, Answered)
	}
}

// finish ends the latest deal's loans. It leaves whatever fails to the Keepers.
func (c *command) finish(outcome kv.Outcome) {
	b, id := c.Borrower, kv.LoanID{Slot: c.home, Deal: c.deal.ID}
	giveBack(b.node, id.Deal, c.lenders, outcome, func(mayForget bool, returns kv.Causes) {
		if !mayForget {
			return
		}
		g := b.node.GroupOf(id.Slot)
		list := b.finished[g]
		list.outcomes, list.returns = append(list.outcomes, id), append(list.returns, returns...)
		if b.finished[g] = list; len(list.outcomes) == maxForgotten {
			b.forget(g)
		}
	})
}

func (b *Borrower) forget(g cluster.GroupID) {
	b.node.Send(kv.ForgetOutcomes(b.finished[g].outcomes, b.finished[g].returns), ignore)
	delete(b.finished, g)
}

// Tick must be called every few tens of milliseconds.
func (b *Borrower) Tick() {
	if len(b.finished) == 0 || b.node.Now() < b.forgetAt {
		return
	}
	b.forgetAt = b.node.Now() + forgetEvery
	for _, g := range slices.Sorted(maps.Keys(b.finished)) {
		b.forget(g)
	}
}
