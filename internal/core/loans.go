package core

import (
	"bytes"
	"time"

	"github.com/tarrow/holdfast/internal/apply"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/loan"
)

// Package loan runs the commands that span slots. This file is its host.

// dealing is an origin as a loan.Node.
type dealing struct {
	origin   *Origin
	borrower loan.Borrower
	ended    []*dealStep // whose senders have yet to be told
}

// dealStep is the Waiter of one step.
type dealStep struct {
	dealing *dealing
	done    loan.Done
	read    time.Duration // its deadline counts from then
	client  Waiter        // if the step is a Run
	reply   []byte
	fate    loan.Fate
}

func (d *dealing) init(o *Origin) { *d = dealing{origin: o, borrower: loan.NewBorrower(d)} }

func (d *dealing) Send(step kv.Request, done loan.Done) {
	d.origin.hold(step, bySlot, &dealStep{dealing: d, done: done, read: d.Now()})
}

func (d *dealing) NewID(slot uint16) kv.ID {
	o, g := d.origin, d.GroupOf(slot)
	o.nextTicket++
	return kv.InternalID(o.agreedTime(g)+o.correction(g), uint16(o.config.Self), o.nextTicket)
}

func (d *dealing) GroupOf(slot uint16) cluster.GroupID {
	return d.origin.known.Slots.GroupOf(int(slot))
}
func (d *dealing) Now() time.Duration { return d.origin.node.Now() }

// advance is called in every turn. A step may end anywhere in one, and what follows from that waits until here.
func (d *dealing) advance() {
	for i := 0; i < len(d.ended); i++ {
		d.ended[i].done(d.ended[i].reply, d.ended[i].fate)
	}
	clear(d.ended)
	d.ended = d.ended[:0]
}

// isStepOfDeal marks a request that waits for no probe of a slot that moves, since the probe may be waiting for its deal.
func (r *request) isStepOfDeal() bool {
	_, is := r.waiter.(*dealStep)
	return is
}

// passesGates is true of a Run too, since a gate may be full of the requests that wait for its deal's keys.
func (r *request) passesGates() bool {
	w, isStep := r.waiter.(*dealStep)
	return isStep && w.client != nil || r.FinishesAdmittedWork()
}

func (w *dealStep) Answer(reply []byte, ending Ending) {
	if w.reply = bytes.Clone(reply); ending == Unknown {
		w.fate = loan.InDoubt
	} else if ending != Answered {
		w.fate = loan.Refused
	}
	w.dealing.ended = append(w.dealing.ended, w)
}

// Abandoned is false, since a step that was given up would leave keys lent until their Keepers asked.
func (w *dealStep) Abandoned() bool       { return false }
func (w *dealStep) Waited() time.Duration { return w.dealing.Now() - w.read }

func (w *dealStep) Offer() {
	if client, ok := w.client.(Withdrawable); ok {
		client.Offer()
	}
}

func (w *dealStep) Claim() bool {
	client, ok := w.client.(Withdrawable)
	return !ok || client.Claim()
}

// dealClient is a Waiter as a loan.Client.
type dealClient struct {
	dealing *dealing
	waiter  Waiter
	read    time.Duration
	user    uint16
}

func (d *dealing) submit(req kv.Request, w Waiter) {
	d.borrower.Submit(req, &dealClient{d, w, d.Now() - w.Waited(), req.User})
}

func (c *dealClient) Send(step kv.Request, isRun bool, done loan.Done) {
	w := &dealStep{dealing: c.dealing, done: done, read: c.read}
	if step.User = c.user; isRun {
		w.client = c.waiter
	}
	c.dealing.origin.hold(step, bySlot, w)
}

func (c *dealClient) Answer(reply []byte, fate loan.Fate) {
	c.waiter.Answer(reply, [...]Ending{loan.Answered: Answered, loan.Refused: Refused, loan.InDoubt: Unknown}[fate])
}

func (c *dealClient) Abandoned() bool { return c.waiter.Abandoned() }

// lender is a group as a loan.Group.
type lender struct {
	*dealing
	g *group
}

// Patience allows for the way back to the origin and on to the home, and for one hedge. Those may take the slowest link.
// An origin that has fallen silent has probably died, so only its own link and the usual one count.
func (l lender) Patience(borrower cluster.NodeID) time.Duration {
	node := l.g.core.node
	trip := node.WidestRoundTrip()
	if peer := node.Peer(borrower); peer != nil && !peer.Heard() {
		trip = min(trip, max(peer.RoundTrip(), l.g.core.RoundTrip()))
	}
	return 2*node.Timing.Timeout + 3*trip
}

func (l lender) Resume(r loan.Request) {
	if g := l.g; !r.Logged {
		// It was cleared to run when it arrived, and any later state is as good.
		g.apply.Run(apply.Read{Route: r.Route, Request: r.Request, Term: g.leader.term, Listing: r.Listing})
	} else if r.Write && g.leader.lacksSpaceFor(&r.Request) {
		g.leader.refuseForSpace(r.Route, &r.Request)
	} else {
		g.write(r.Route, &r.Request)
	}
}

func (l lender) Refuse(route entry.Route, reply []byte) {
	if reply == nil {
		l.g.shed(route)
	} else {
		l.g.reply(route, entry.Refused, reply)
	}
}

// awaitLoan takes a read that the state machine has given back.
func (l lender) awaitLoan(read *apply.Read) {
	if g := l.g.markDirty(); read.Term != g.leading().term {
		g.reply(read.Route, entry.NoLeader, nil)
	} else {
		g.loans.Wait(loan.Request{Route: read.Route, Request: read.Request, Listing: read.Listing}, *read.LentTo)
	}
}

func (g *group) asLender() lender { return lender{&g.core.Origin.dealing, g} }
