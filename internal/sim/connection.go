package sim

import (
	"bytes"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/gateway/session"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/resp"
)

// connection is a client's connection to one process of a node. It runs the gateway's own session,
// and carries one operation at a time. Bytes take no time to travel, and no reply is held back.
type connection struct {
	node    *Node
	process *process // nil if the node was down
	// group stands for the whole cluster in SCAN, DBSIZE and FLUSHALL, so that the groups can be checked apart.
	group cluster.GroupID
	user  string // or empty for the default

	session     *session.Session // nil until the process has read something
	timerAt     time.Duration    // on the node's clock
	unsubmitted []*flight
	closed      bool // by the session
	hungUp      bool // by its client, after an OOM
	// pushed, if set, takes all that is sent, but for the reply to HELLO. The operation then ends with its first output.
	pushed func(output []byte)

	// These are about the present operation.
	op      operation
	call    *Call
	replies [][]byte
	owed    int
	unread  bool // the session has paused in it
}

// everyGroup is the group of a connection on which those commands do cover the whole cluster.
const everyGroup = cluster.CatalogID + 1

func (n *Node) connect(g cluster.GroupID) *connection {
	return &connection{node: n, process: n.process, group: g}
}

// send gives the node an operation, all in one read.
func (k *connection) send(op operation) *Call {
	n, c, p := k.node, k.node.cluster, k.process
	call := &Call{Node: n, Args: op.words(), BeganAt: c.now}
	if p == nil || !p.alive() {
		c.After(0, func() { call.end(nil) })
		return call
	}
	n.tracef("is asked %v", call)
	for len(p.calls) > 0 && p.calls[0].Ended {
		p.calls = p.calls[1:]
	}
	p.calls = append(p.calls, call)
	p.post(func() { k.read(op, call) })
	if op.blocks {
		return call
	}
	c.After(AnswerWithin, func() {
		// The session would answer in the core's place, so the core's calls are checked too.
		if (!call.Ended || call.flights > 0 && !call.cutOff && p.alive()) && !p.paused && p.pausedUntil < call.BeganAt {
			c.Failf("%s has not answered %v within %v", n.Name, call, AnswerWithin)
		}
	})
	return call
}

func (k *connection) now() time.Duration { return k.process.clock.monotonic(k.process.cluster.now) }

func (k *connection) read(op operation, call *Call) {
	var input []byte
	commands := op.onTheWire()
	if k.session == nil {
		k.session = session.New(host{k}, &session.Unlimited{}, session.Options{ID: uint64(k.now()), AllowFlushAll: true}, k.now())
		commands = append([][]string{{"HELLO", "3"}}, commands...)
	}
	for _, args := range commands {
		input = resp.AppendCommand(input, args...)
	}
	k.op, k.call, k.replies, k.owed = op, call, nil, len(commands)
	k.session.Receive(input, k.now())
	k.parse()
	k.step()
	k.submitCalls()
}

// parse lets the session pause only in an operation that is exempt from AnswerWithin.
func (k *connection) parse() {
	progress := session.HasMore
	for progress == session.HasMore {
		progress = k.session.Parse(k.now())
	}
	if k.unread = progress == session.Paused && k.op.blocks; progress != session.NeedsInput && !k.unread {
		k.node.cluster.Failf("%s stopped reading %v", k.node.Name, k.call)
	}
}

func (k *connection) advance() {
	for k.session.Advance(k.now()); k.unread && !k.session.Paused(); k.session.Advance(k.now()) {
		k.parse()
	}
}

// step advances the session, and takes its replies.
func (k *connection) step() {
	for k.advance(); k.session.HasReplies(); k.advance() {
		out := k.session.TakeReplies()
		encoded, _ := out.Encode(nil)
		header := resp.AppendArray(nil, len(slices.Collect(out.ErrorWords())))
		k.session.Sent(out, true, k.now())
		if k.pushed != nil && len(k.replies) > 0 {
			k.pushed(encoded)
			k.call.end(encoded)
			continue
		}
		for reply := range resp.Elements(append(header, encoded...)) {
			k.takeReply(reply)
		}
	}
	if at := k.session.WakeAt(); at != 0 && at != k.timerAt {
		k.timerAt = at
		// A slow or stopped clock will not have got there, and the timer is then set again.
		k.node.cluster.After(max(time.Millisecond, at-k.now()), k.wake)
	}
}

func (k *connection) wake() {
	switch p := k.process; {
	case k.session.Idle() && k.pushed == nil:
		k.timerAt = 0
	case p.paused || !p.alive():
		p.post(k.wake)
	default:
		k.timerAt = 0
		k.resume()
	}
}

// resume is step for when the core cannot take calls at once.
func (k *connection) resume() {
	if k.step(); len(k.unsubmitted) > 0 {
		k.process.post(k.submitCalls)
	}
}

func (k *connection) takeReply(reply []byte) {
	k.replies = append(k.replies, reply)
	switch k.owed--; {
	case k.owed < 0:
		k.node.cluster.Failf("%s sent one reply too many to %v: %q", k.node.Name, k.call, reply)
	case k.owed == 0:
		k.call.end(k.op.outcome(k.call, k.replies))
	}
}

func (k *connection) submitCalls() {
	flights, origin := k.unsubmitted, &k.process.core.Origin
	k.unsubmitted = nil
	for _, f := range flights {
		switch {
		case k.group != everyGroup && f.request.Request.Scope == kv.WholeGroup && !f.request.Request.SurveysOutbox():
			request := f.request.Request
			if request.GoesBySlot() && k.group != 0 { // the session takes its group for the only one, and so scans from another's slot
				request.Slot = uint16(cluster.Slot([]byte(k.node.cluster.Tag(k.group))))
			}
			origin.SubmitTo(k.group, request, f)
		case f.request.Group != nil:
			origin.SubmitTo(*f.request.Group, f.request.Request, f)
		default:
			origin.Submit(f.request.Request, f)
		}
	}
}

// flight is one of a session's calls. It is a session.Flight, and to the core a Waiter that is Withdrawable.
type flight struct {
	connection *connection
	call       *Call // the client's, of which this is a part
	request    *session.Call

	answered, abandoned, offered, withdrawn bool
}

func (f *flight) Answer(reply []byte, ending core.Ending) {
	k := f.connection
	if f.answered {
		k.node.cluster.Failf("%s answered %v twice", k.node.Name, f.call)
		return
	}
	f.answered, f.call.flights, f.call.lastResult = true, f.call.flights-1, reply
	k.session.Complete(f.request, reply, ending, k.now())
	// The session would go on with the pipeline's reads and deletions. The clients' models know
	// only whole operations, so they hang up first.
	if bytes.HasPrefix(reply, []byte("-OOM")) && k.op.isPipeline() {
		k.session.Abort(k.now())
		k.hungUp = true
		if k.unread { // those commands will get no reply
			k.unread = false
			k.call.end(nil)
		}
	}
	k.resume()
}

func (f *flight) Waited() time.Duration { return f.connection.now() - f.request.Arrived }

func (f *flight) Journeyed(j core.Journey) { f.request.Journey = j }

func (f *flight) Abandon() { f.abandoned = true }

func (f *flight) Abandoned() bool { return f.abandoned || f.call.HungUp }

func (f *flight) Offer() { f.offered = true }

func (f *flight) Claim() bool {
	f.offered = false
	return !f.withdrawn
}

func (f *flight) Withdraw() bool {
	f.withdrawn = f.withdrawn || f.offered
	return f.withdrawn
}
