package kv

import (
	"github.com/tarrow/holdfast/internal/kv/work"
	"github.com/tarrow/holdfast/internal/level"
)

// FinishesAdmittedWork reports whether the request ends something that is under way, and so frees keys, slots or space.
// Every limit asks this first, and only a disk that takes no entries refuses such a request. That is safe because the
// work which it finishes was limited: a group has only so many loans, one move and one outbox.
func (r *Request) FinishesAdmittedWork() bool {
	if r.IsMoveStep() {
		s, _ := r.moveStep()
		return r.EndsPause() || s.verb == stepAbort || s.verb == stepForget || s.verb == stepDrop
	}
	switch name, _ := cutItem(r.Body); string(name) {
	case returnName, cancelName, forgetName, trimOutboxName:
		return true
	}
	return false
}

// RefusalOfHeavyLend returns an error if the request is a Lend which has taken so much work that its Return might never fit, and
// otherwise nil. That can happen only at the sixth level. The loan stands and its reply is stored, as on every replica. But a
// Borrower that is given the error in place of that reply voids the deal, and a Return that changes nothing always fits.
func (m *Machine) RefusalOfHeavyLend(req *Request, spent int) []byte {
	if m.level != level.Sixth || spent < work.Max/2 {
		return nil
	}
	if _, isLend := req.AsksLoan(); !isLend || spent+mostAddedByReturn(len(req.Keys)) <= work.Max {
		return nil
	}
	return errorReply(errTooMuchWork)
}

// mostAddedByReturn bounds what the Return of a DEL or an MSET does beyond its Lend. No other command changes a key whose value is
// withheld. Each key has a record, an expiry entry, members to clean up and a note of its removal. The arguments are written once more.
func mostAddedByReturn(keys int) int {
	const changesPerKey = 4
	return keys*(changesPerKey*work.PriceChange+work.PriceCommand) + maxDealBytes*work.PriceByteWritten
}
