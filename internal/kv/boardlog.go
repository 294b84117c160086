package kv

import (
	"math"
	"slices"

	"github.com/tarrow/holdfast/internal/level"
)

// From the fifth level on, a post is a write. Its internal ID makes it safe to resend, and every replica puts it on its
// board under the same mark. So a new leader goes on where the last one stopped. A board that has not seen all that
// follows a subscriber's mark, as after a restart or a snapshot, says so.

// maxSpells bounds the changes of its slots that a board remembers.
const maxSpells = 64

// spell is a stretch of the log in which a group's slots did not change. A board has seen all of it.
type spell struct {
	after     Place
	ownership *Ownership
}

// Follow tells the board of the entry in hand, and of the group's slots and level. Call it before each entry, and after it.
func (b *Board) Follow(m *Machine) {
	inHand, o := m.additions.inHand, m.ownership
	b.sawUnlogged = b.sawUnlogged || m.level < level.Fifth
	if inHand != b.inHand {
		b.inHand, b.inEntry = inHand, 0
	}
	if last := len(b.spells) - 1; last >= 0 && sameClaims(b.spells[last].ownership, o) {
		b.spells[last].ownership = o
		return
	}
	b.attendance.since = m.state.clock // those of a slot that has come are not listed yet
	b.spells = append(slices.Delete(b.spells, 0, max(0, len(b.spells)+1-maxSpells)), spell{inHand, o})
}

func sameClaims(a, b *Ownership) bool {
	return a == b || a != nil && b != nil && slices.Equal(a.Claims, b.Claims)
}

// Add takes a post of the entry in hand, whose result says Posted.
func (b *Board) Add(o *Ownership, post *Request, unixMilli int64, changed func(uint32)) {
	held := tenureIn(o, post.Slot)
	b.post(post, unixMilli, changed, func() Mark {
		b.inEntry++
		return held.mark(b.inHand, b.inEntry)
	})
}

// ServeLogged is Serve from the fifth level on. A look gets only the messages of its mark's epoch.
// After the last of those, its mark passes to the slot's next owner.
func (b *Board) ServeLogged(o *Ownership, req *Request) (result Result, spent int) {
	after, topics := req.soughtMessages()
	held, serves := tenureIn(o, req.Slot), o.Serves(int(req.Slot))
	switch {
	case !serves && (after == "" || after.Epoch() >= held.epoch):
		result, _ = o.redirect(req)
	case req.IsPost():
		result = Result{Reply: errorReply(errMustBeLogged), Refused: true}
	case req.isAttendance():
		result.Reply, spent = b.attendance.serve(req, b.inHand.Term, b.now)
	case after == "":
		result.Reply = replyWithMark(held.mark(b.inHand, math.MaxUint32))
	default:
		end, complete := b.endOfTenure(req.Slot, after)
		if !complete || after > end { // the second if the group's log has gone back
			return Result{Reply: errorReply(errFallenBehind)}, priceOf(req)
		}
		result.Reply, spent = b.fetch(after, end, append(topics, []byte(everyTopicOf(req.Slot))))
	}
	return result, spent + priceOf(req)
}

// endOfTenure returns the mark that follows the slot's messages in the epoch of another, and whether the board has seen all between the two.
func (b *Board) endOfTenure(slot uint16, after Mark) (end Mark, complete bool) {
	for i, s := range slices.Backward(b.spells) {
		held := tenureIn(s.ownership, slot)
		switch {
		case held.epoch != after.Epoch() || !s.ownership.Serves(int(slot)):
			if end != "" {
				return end, true // it saw the tenure begin
			}
			continue
		case end != "":
		case i == len(b.spells)-1:
			end = held.mark(b.inHand, math.MaxUint32)
		default:
			end = tenureIn(b.spells[i+1].ownership, slot).start()
		}
		if after >= held.mark(s.after, 0) || b.sawUnlogged && !after.IsLogged() {
			return end, true
		}
	}
	return "", false
}
