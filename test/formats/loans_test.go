package formats

import (
	"bytes"

	"github.com/tarrow/holdfast/internal/kv"
)

// loanStep returns a step of one deal, as its origin or a leader makes it.
func (r recording) loanStep(step string) kv.Request {
	args := bytes.Fields([]byte("ONCE 01a3185c-c530-7000-8000-00000000abcd MSET {x}trip 7 {y}driver 42"))
	_, refusal := kv.Prepare(args)
	command, _ := kv.Lookup(args[0]).PrepareAcross(args, refusal)
	deal := kv.NewDeal(command)
	deal.ID, deal.Age = kv.InternalID(birth, 3, 2), kv.InternalID(birth, 3, 1)

	scratch, err := kv.Open(kv.NewStoreAt(r.level), idRetention)
	must(r.T, err)
	must(r.T, scratch.Advance(birth, 0))
	tickets := uint64(0)
	reply := func(request kv.Request) []byte {
		tickets++
		request.ID = kv.InternalID(birth, 1, tickets)
		result, err := scratch.Apply(&request)
		must(r.T, err)
		return result.Reply
	}
	var borrowed kv.Borrowed
	borrowed.Add(reply(deal.Lend(0)))
	_, outcome := kv.ReadRun(reply(deal.Run(borrowed)))
	back := kv.ReturnLoan(deal.Lenders()[0], deal.ID, outcome)
	cause, _ := kv.ReadReturn(reply(back))
	return map[string]kv.Request{
		"LEND": deal.Lend(0), "RUN": deal.Run(borrowed), "CANCEL": kv.CancelDeal(command.Slot, deal.ID), "RETURN": back,
		"REFUSE": deal.RecordRefusal([]byte("-ERR too much\r\n")),
		"FORGET": kv.ForgetOutcomes([]kv.LoanID{{Slot: command.Slot, Deal: deal.ID}}, cause),
	}[step]
}
