package compat

import (
	"bytes"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/resp"
)

// A library's own resends must not run a write twice, or out of order. Where a resend could do that, the refusal is
// worded so that the library passes it to the application. A command that was sent alone keeps its usual reply.
//
// The protocol does not mark the end of a pipeline. But whatever arrives before a reply
// has left was sent without waiting for it, and so may belong to the same pipeline.

// InvitesResend takes the first word of an error.
func InvitesResend(word []byte) bool {
	return string(word) == "TRYAGAIN" || string(word) == "CLUSTERDOWN"
}

var replyOutOfOrder = resp.AppendError(nil, "UNKNOWN later commands for this slot were sent already, and a resend would follow them; retry only under the same ONCE id")

// AnySlot stands for the slot of a command that was not read whole, spans slots, or is run by a task other than a watched EXEC.
const AnySlot = cluster.Slots

// resends counts the unsent replies' commands that could overtake an earlier one. It does so only for a habit that resends.
type resends struct {
	// One slot's count needs no map, so a client with one command at a time allocates nothing.
	slot   uint16
	inSlot commandCount
	others map[uint16]commandCount
	all    commandCount

	gapKnownUntil time.Duration // see hidesFromLibrary
}

type commandCount struct{ reads, writes int32 }

// Place is where a command stands among the others of its connection.
type Place struct {
	Slot    uint16
	Opens   bool // no earlier reply was outstanding, so it may be a pipeline's first command
	Queuing bool // it came inside MULTI, so it is resent only with its whole transaction
	Spans   bool // it has keys of several slots
	// IsTransaction marks an EXEC that had no WATCH.
	IsTransaction bool
	// FromDollar marks a named library's XREAD from "$", whose resend would begin after the entries that came meanwhile.
	FromDollar bool

	counted, writes bool
}

// Count takes a command that needs the cluster. It counts until Reword is given its reply.
func (c *Client) Count(p *Place, writes bool) {
	if p.counted, p.writes = c.HasKnownResends(), writes; p.counted {
		c.add(p, 1)
	}
}

func (r *resends) countOf(slot uint16) commandCount {
	if slot == r.slot {
		return r.inSlot
	}
	return r.others[slot]
}

func (r *resends) add(p *Place, change int32) {
	if r.inSlot == (commandCount{}) && r.others == nil {
		r.slot = p.Slot
	}
	count := r.countOf(p.Slot)
	if p.writes {
		count.writes, r.all.writes = count.writes+change, r.all.writes+change
	} else {
		count.reads, r.all.reads = count.reads+change, r.all.reads+change
	}
	switch {
	case p.Slot == r.slot:
		r.inSlot = count
	case count == commandCount{} && len(r.others) == 1:
		r.others = nil // an emptied map would keep its memory, which no budget covers
	case count == commandCount{}:
		delete(r.others, p.Slot)
	case r.others == nil:
		r.others = map[uint16]commandCount{p.Slot: count}
	default:
		r.others[p.Slot] = count
	}
}

// Reply is one that is about to be sent.
type Reply struct {
	Text    []byte
	Refusal []byte // its first word if it is one, and otherwise nil
	// Followed says that a later command has been read. MidInput says that the session holds input which is no command yet.
	Followed, MidInput bool
}

// Reword returns what the client is told. It must be given every reply, in order.
func (c *Client) Reword(p *Place, r Reply, now time.Duration) []byte {
	if p.counted {
		p.counted = false
		c.add(p, -1)
	}
	word, followed := r.Refusal, r.Followed || r.MidInput
	switch {
	case c.hidesFromLibrary(p, word, now):
		return withTab(r.Text)
	case !InvitesResend(word):
	case p.Queuing:
	case c.habit == resendsCommands && string(word) == "CLUSTERDOWN" && !p.IsTransaction && (followed || !p.Opens):
		return withTab(r.Text)
	case !followed:
	case c.habit == resendsPipelines && (p.Opens || c.mayBeOvertaken(p, r)):
		return resp.AppendError(nil, string(word)) // with no text, and so no space
	case c.habit.resendsSingly() && c.mayBeOvertaken(p, r):
		return replyOutOfOrder // it says less than we know, but no library resends after it
	}
	return r.Text
}

// withTab hides a refusal from libraries, which look for a space.
func withTab(refusal []byte) []byte { return bytes.Replace(refusal, []byte(" "), []byte("\t"), 1) }

// hidesFromLibrary reports whether a reply refuses a read from "$", and the application must hear of that. Once it
// has heard of a CLUSTERDOWN, the next keeps its wording, or a cluster client would never leave the node.
func (r *resends) hidesFromLibrary(p *Place, word []byte, now time.Duration) bool {
	const sameOutage = 15 * time.Second
	switch {
	case p.FromDollar && string(word) == "CLUSTERDOWN":
		if now < r.gapKnownUntil {
			r.gapKnownUntil = 0
			return false
		}
		r.gapKnownUntil = now + sameOutage
	case word == nil && (p.FromDollar || p.Slot != AnySlot):
		r.gapKnownUntil = 0
	}
	return p.FromDollar && InvitesResend(word)
}

// mayBeOvertaken reports whether the order of a command and some later one may matter.
func (r *resends) mayBeOvertaken(p *Place, reply Reply) bool {
	switch {
	case p.Slot == AnySlot && !p.Spans || reply.MidInput:
		return true
	case p.Spans:
		return r.all.writes > 0 || p.writes && r.all.reads > 0
	}
	same, unplaced := r.countOf(p.Slot), r.countOf(AnySlot)
	return same.writes+unplaced.writes > 0 || p.writes && same.reads+unplaced.reads > 0
}
