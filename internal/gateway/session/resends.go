package session

import (
	"bytes"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// resendHabit is what a client library does by itself when part of a pipeline is refused.
type resendHabit uint8

const (
	resendsNothing resendHabit = iota // as far as we know
	// resendsPipelines sends a whole pipeline again if its first reply begins with
	// "TRYAGAIN " or "CLUSTERDOWN ", whatever became of the other commands. Its
	// full-duplex pipeliner resends any one command.
	resendsPipelines
	// resendsCommands sends a refused command again, although later ones have run. After
	// "CLUSTERDOWN " it sends the whole pipeline again, also the parts that ran at other nodes.
	resendsCommands
	// scattersCommands sends each refused command to a random node, so even commands that
	// were refused together lose their order. ioredis does so after CLUSTERDOWN too, with
	// commands that were sent one by one and not awaited. To us those look like a pipeline.
	scattersCommands
)

func (h resendHabit) resendsSingly() bool { return h == resendsCommands || h == scattersCommands }

// habitOf looks up the name that a library gives with CLIENT SETINFO. A suffix in
// brackets is the application's.
func habitOf(library []byte) resendHabit {
	switch name, _, _ := bytes.Cut(library, []byte("(")); string(name) {
	case "go-redis":
		return resendsPipelines
	case "redis-py":
		return resendsCommands
	case "ioredis":
		return scattersCommands
	}
	return resendsNothing
}

func invitesResend(word []byte) bool {
	return string(word) == "TRYAGAIN" || string(word) == "CLUSTERDOWN"
}

var replyOutOfOrder = errorf("UNKNOWN later commands for this slot were sent already, and a resend would follow them; retry only under the same ONCE id")

// anySlot stands for the slot of a command that was not read whole, or is run by a task other than a watched EXEC.
const anySlot = cluster.Slots

// resends keeps a library's own resends from running a write twice, or out of order.
// Where a resend could do that, the refusal is worded so that the library passes it to
// the application. A command that was sent alone keeps its usual reply.
//
// The protocol does not mark the end of a pipeline. But whatever arrives before a reply
// has left was sent without waiting for it, and so may belong to the same pipeline.
type resends struct {
	habit resendHabit
	// bySlot counts the outbox's commands that could overtake an earlier one. It is
	// kept only for a habit that resends.
	bySlot map[uint16]commandCount
	// midInput is set while the session holds input that is not in the outbox yet.
	midInput      bool
	gapKnownUntil time.Duration // see hidesFromLibrary
}

type commandCount struct{ reads, writes int }

// place is where a request stands among the others of its connection.
type place struct {
	slot    uint16
	counted bool // in bySlot
	opens   bool // no earlier reply was outstanding, so it may be a pipeline's first command
	queuing bool // it came inside MULTI, so it is resent only with its whole transaction
	// fromDollar marks a named library's XREAD from "$", whose resend would begin after the entries that came meanwhile.
	fromDollar bool
}

// notePlace is called as a request joins the outbox.
func (o *outbox) notePlace(r *request) {
	r.slot, r.opens = anySlot, o.first == nil
	if r.task == nil && r.data.Body != nil || r.notRun != nil {
		r.slot = r.data.Slot
	}
	if r.counted = o.habit != resendsNothing && (r.task != nil || r.data.Body != nil); r.counted {
		o.countInSlot(r, 1)
	}
}

func (o *outbox) countInSlot(r *request, change int) {
	count := o.bySlot[r.slot]
	if r.data.Write {
		count.writes += change
	} else {
		count.reads += change
	}
	switch {
	case count == commandCount{} && len(o.bySlot) == 1:
		o.bySlot = nil // an emptied map would keep its memory, which no budget covers
	case count == commandCount{}:
		delete(o.bySlot, r.slot)
	case o.bySlot == nil:
		o.bySlot = map[uint16]commandCount{r.slot: count}
	default:
		o.bySlot[r.slot] = count
	}
}

func (o *outbox) uncount(r *request) {
	if r.counted {
		r.counted = false
		o.countInSlot(r, -1)
	}
}

// finalReply is called as a request leaves the outbox, and returns what its client is told.
func (o *outbox) finalReply(r *request) []byte {
	o.uncount(r)
	word, followed := r.refusal(), r.next != nil || o.midInput
	switch {
	case o.hidesFromLibrary(r, word):
		return withTab(r.reply)
	case !invitesResend(word):
	case r.queuing:
	case o.habit == resendsCommands && string(word) == "CLUSTERDOWN" && !r.isTransaction && (followed || !r.opens):
		return withTab(r.reply)
	case !followed:
	case o.habit == resendsPipelines && (r.opens || o.mayBeOvertaken(r)):
		return errorf("%s", word) // with no text, and so no space
	case o.habit.resendsSingly() && o.mayBeOvertaken(r):
		return replyOutOfOrder // it says less than we know, but no library resends after it
	}
	return r.reply
}

// withTab hides a refusal from libraries, which look for a space.
func withTab(refusal []byte) []byte { return bytes.Replace(refusal, []byte(" "), []byte("\t"), 1) }

// hidesFromLibrary reports whether r is a refused read from "$" that the application must hear of. Once that
// has heard of a CLUSTERDOWN, the next keeps its wording, or a cluster client would never leave the node.
func (o *outbox) hidesFromLibrary(r *request, word []byte) bool {
	const sameOutage = 15 * time.Second
	switch {
	case r.fromDollar && string(word) == "CLUSTERDOWN":
		if o.now < o.gapKnownUntil {
			o.gapKnownUntil = 0
			return false
		}
		o.gapKnownUntil = o.now + sameOutage
	case word == nil && (r.fromDollar || r.slot != anySlot):
		o.gapKnownUntil = 0
	}
	return r.fromDollar && invitesResend(word)
}

// mayBeOvertaken reports whether the order of r and some later command may matter.
func (o *outbox) mayBeOvertaken(r *request) bool {
	if r.slot == anySlot || o.midInput {
		return true
	}
	same, unplaced := o.bySlot[r.slot], o.bySlot[anySlot]
	return same.writes+unplaced.writes > 0 || r.data.Write && same.reads+unplaced.reads > 0
}
