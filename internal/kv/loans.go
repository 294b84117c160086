package kv

import (
	"cmp"
	"encoding/binary"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/kv/work"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/wire"
)

// From the sixth level on, a slot lends keys to the deals of deal.go. It stores a loan for each deal that has its keys,
// and an outcome for each deal that has run in it and changed other slots' keys. Both move with the slot.
// A request that needs a lent key is postponed, whatever it is.

// A group takes part in no new deal while it has so many loans and outcomes, or bytes of them.
const maxOpenLoans, maxOpenLoanBytes = 8192, 32 << 20

const (
	errManyLoans replyError = "TRYAGAIN the group has too many unfinished commands that span slots; back off and retry"
	errLent      replyError = "ERR the key is lent" // which only undoes the request
)

const lendArity, runArity = 4, 7

// loanSteps is set by init, because a table that a handler can reach may not be a variable's first value.
var loanSteps []Spec

func init() {
	loanSteps = []Spec{
		reads(probeName, 2, probeHome), reads(peekName, -3, peek),
		writes(lendName, lendArity, withDeal(lend)), writes(runName, runArity, withDeal(runDeal)),
		writes(returnName, 4, withDeal(takeBack)), writes(cancelName, 2, withDeal(cancelDeal)), writes(forgetName, 3, forgetOutcomes),
		{Name: refuseName, Arity: 3, Write: true, Since: level.Seventh, run: recordRefusal},
	}
}

// loanCommand returns nil if there is none of that name at some level.
func loanCommand(name []byte, at level.Level) *Spec {
	for i := range loanSteps {
		if string(name) == loanSteps[i].Name && at >= level.Sixth && at >= loanSteps[i].Since {
			return &loanSteps[i]
		}
	}
	return nil
}

// needsNoID reports whether a write is a step that does nothing the second time.
func needsNoID(args [][]byte, at level.Level) bool {
	return len(args) > 0 && (string(args[0]) == returnName || string(args[0]) == forgetName) && at >= level.Sixth
}

func withDeal(run func(x *execution, id LoanID, args [][]byte) error) handler {
	return func(x *execution, args [][]byte) error {
		if len(args[1]) != len(ID{}) {
			return errMalformed
		}
		return run(x, LoanID{x.slot, ID(args[1])}, args)
	}
}

// LoanID names one slot's part in a deal.
type LoanID struct {
	Slot uint16
	Deal ID
}

// Node returns the one that has made an InternalID.
func (id ID) Node() cluster.NodeID { return cluster.NodeID(uint16(binary.BigEndian.Uint64(id[:]))) }

// Loan describes a loan or, if its slot is the deal's home, an outcome.
type Loan struct {
	LoanID
	Home uint16
	Age  ID
}

// IsOutcome reports whether it is one.
func (l *Loan) IsOutcome() bool { return l.Slot == l.Home }

// storedLoan has a loan's keys, or an outcome's copies.
type storedLoan struct {
	Loan
	copies []keyspace.Copy
	size   int
	// These are known only as it is made. Loans are numbered from 1, and mortal has the keys that were live and had a deadline.
	number uint64
	mortal []string
}

// lentAt returns the reading of the slot's TTL clock at the Lend, from which the TTLs that come back FromLend count. They
// so run on however late the Return comes. The first key has it in the place of a deadline. It is zero below the seventh level.
func (l *storedLoan) lentAt() int64 {
	if len(l.copies) == 0 {
		return 0
	}
	return l.copies[0].Deadline
}

func appendLoanHeader(b []byte, age ID, home uint16) []byte {
	return wire.Append(append(b, age[:]...), uint64(home))
}

// readLoan returns a loan that aliases b.
func readLoan(id LoanID, b []byte) (l storedLoan, ok bool) {
	r := wire.NewReader(b)
	copy(l.Age[:], r.Fixed(len(ID{})))
	l.LoanID, l.Home, l.copies, l.size = id, uint16(readSlot(r)), readCopies(r), len(b)
	return l, r.Close() == nil
}

// LoanChange says that a loan or an outcome has been stored, or has Ended.
type LoanChange struct {
	Loan
	Ended bool
}

// LoanChanges is what has become of a group's loans and outcomes.
type LoanChanges struct {
	// Afresh says that the list has all of them, in the place of any that were known.
	Afresh bool
	List   []LoanChange
}

// loanIndex has what the store holds for the slots that the group serves. It changes only once a step can no longer be undone.
type loanIndex struct {
	open    map[LoanID]openLoan
	bytes   int
	lentTo  map[string]keyspace.DealID // by key; nil while there is none
	changes LoanChanges

	// Replicas differ in these, so only reads outside the log may use them: see listing.go.
	lastNumber uint64
	mortal     map[string]bool
}

// openLoan has the number zero if it was found in the store, and so counts as older than any read.
type openLoan struct {
	size      int
	number    uint64
	isOutcome bool
}

// TakeLoanChanges returns those since its last call, or since Open.
func (m *Machine) TakeLoanChanges() (changes LoanChanges) {
	changes, m.loans.changes = m.loans.changes, changes
	return changes
}

// HasLentKeys reports whether any key is lent.
func (m *Machine) HasLentKeys() bool { return m.loans.lentTo != nil }

// indexLoans must follow Open, and any change of the slots that the group serves.
func (m *Machine) indexLoans() error {
	if m.loans = (loanIndex{changes: LoanChanges{Afresh: true}, lastNumber: m.loans.lastNumber}); m.level < level.Sixth {
		return nil
	}
	return keyspace.ScanLoans(&m.hashed, func(slot uint16, deal keyspace.DealID, contents []byte) bool {
		l, ok := readLoan(LoanID{slot, deal}, contents)
		if ok && m.ownership.Serves(int(slot)) {
			m.loans.add(&l)
		}
		return ok
	})
}

func (index *loanIndex) add(l *storedLoan) {
	if index.open == nil {
		index.open, index.mortal = map[LoanID]openLoan{}, map[string]bool{}
	}
	index.open[l.LoanID], index.bytes = openLoan{l.size, l.number, l.IsOutcome()}, index.bytes+l.size
	index.lastNumber = max(index.lastNumber, l.number)
	index.changes.List = append(index.changes.List, LoanChange{Loan: l.Loan})
	if l.IsOutcome() {
		return
	}
	if index.lentTo == nil {
		index.lentTo = map[string]keyspace.DealID{}
	}
	for _, c := range l.copies {
		index.lentTo[string(c.Key)] = l.Deal
	}
	for _, key := range l.mortal {
		index.mortal[key] = true
	}
}

func (index *loanIndex) remove(id LoanID, lent []keyspace.Copy) {
	index.bytes -= index.open[id].size
	delete(index.open, id)
	index.changes.List = append(index.changes.List, LoanChange{Loan{LoanID: id}, true})
	for _, c := range lent {
		delete(index.lentTo, string(c.Key))
		delete(index.mortal, string(c.Key))
	}
	if len(index.lentTo) == 0 {
		index.lentTo = nil
	}
}

func (index *loanIndex) isFull() bool {
	return len(index.open) >= maxOpenLoans || index.bytes >= maxOpenLoanBytes
}

func (x *execution) storeLoan(l *storedLoan, contents []byte) {
	index := &x.machine.loans
	x.SetLoan(l.Slot, l.Deal, contents)
	l.size, l.number = len(contents), index.lastNumber+1
	x.onSuccess = func() { index.add(l) }
}

// loadLoan reports whether there is one.
func (x *execution) loadLoan(id LoanID) (l storedLoan, found bool) {
	stored := x.Loan(id.Slot, id.Deal)
	if l, found = readLoan(id, stored); !found && len(stored) > 0 {
		x.Fail(keyspace.ErrCorrupt)
	}
	return l, found
}

// probeHome answers with the reply that a client's request has had, if any.
func probeHome(x *execution, args [][]byte) error {
	command, err := DecodeRequest(args[1])
	if err != nil {
		return errMalformed
	}
	reply, err := x.machine.recordedReply(x.Meter, x.latest, &command)
	x.Fail(err)
	return x.bulk(reply)
}

// lend answers with a copy of each key. The values that the command needs come too, up to maxDealBytes of them.
func lend(x *execution, id LoanID, args [][]byte) error {
	l, ok := readLoan(id, args[2])
	terms := wire.NewReader(args[3])
	_, needs := terms.Uint(), need(terms.UpTo(uint64(anyValue)))
	if !ok || l.IsOutcome() || terms.Close() != nil {
		return errMalformed
	} else if x.machine.loans.isFull() {
		return errManyLoans
	}
	budget := maxDealBytes
	x.edit = x.edit[:0]
	isSeventh, contents := x.machine.level >= level.Seventh, args[2]
	for _, lent := range l.copies {
		r := x.Load(lent.Key)
		c := x.Lend(r, needs.asksFor(r.Kind) && len(r.Value) <= budget)
		x.edit, budget = appendCopies(x.edit, c), budget-len(c.Value)
		if r.Deadline != 0 || r.Kind == keyspace.KindExpiringHash {
			l.mortal = append(l.mortal, string(r.Key))
		} else if isSeventh && r.Stored() && !r.Live {
			x.Expire(r)
		}
	}
	if isSeventh && len(l.copies) > 0 {
		l.copies[0].Deadline = x.StartIn(int(x.slot))
		contents = appendCopies(appendLoanHeader(nil, l.Age, l.Home), l.copies...)
	}
	x.storeLoan(&l, contents)
	return x.answerStep(x.edit)
}

// runDeal is the commit. It answers with the client's reply and the outcome, or with a null if the deal has been cancelled.
// Whatever error it returns, the deal is void.
func runDeal(x *execution, id LoanID, args [][]byte) error {
	r := wire.NewReader(args[3])
	copies := readCopies(r)
	command, err := DecodeRequest(args[2])
	switch {
	case err != nil || r.Close() != nil:
		return errMalformed
	case x.isCancelled(id):
		return x.null()
	case x.machine.loans.isFull():
		return errManyLoans
	}
	x.Borrow(int(x.slot), copies, needOf(command.Body).failsWithout)
	x.postponed = x.addPart(args[2])
	outcome := storedLoan{Loan: Loan{LoanID: id, Home: id.Slot}, copies: x.GiveBack(copies)}
	if x.postponed != 0 {
		return errLent
	}
	if len(outcome.copies) > 0 {
		fromLend := x.machine.level >= level.Seventh && hasConstantTTLs(command.Body)
		for i, c := range outcome.copies {
			outcome.copies[i].FromLend = fromLend && keyspace.IsCounted(c.Deadline)
		}
		x.edit = appendCopies(appendLoanHeader(x.edit[:0], ID{}, id.Slot), outcome.copies...)
		x.storeLoan(&outcome, x.edit)
	}
	x.edit = appendCopies(appendItem(x.edit[:0], x.reply), outcome.copies...)
	if x.machine.level >= level.Seventh { // the command has paid for its reply, and may do as much as in one slot
		x.Meter.Extend(len(x.edit) * (work.PriceByteReplied + work.PriceByteWritten))
	}
	return x.answerStep(x.edit)
}

// recordRefusal runs a client's request under its ID, with an error in the place of its command. A Lend or a Run that
// fails leaves no record of that ID, so another copy could otherwise take effect after the client was told that none would.
func recordRefusal(x *execution, args [][]byte) error {
	x.refusal = replyError(args[2])
	if x.postponed = x.addPart(args[1]); x.postponed != 0 {
		return errLent
	}
	return nil
}

// isCancelled reports whether cancelDeal has recorded a deal's ID, or may have done so and had it forgotten.
func (x *execution) isCancelled(id LoanID) bool {
	ids := &x.machine.internalIDs
	if id.Deal.date() < ids.oldest(x.Now) {
		return true
	}
	_, found, err := x.Draft.Get(ids.key(x, &Request{ID: id.Deal, Slot: id.Slot}))
	x.Fail(err)
	return found
}

// cancelDeal answers with the outcome. If there is none, there never will be. That is so even if the deal's ID is dated far ahead.
func cancelDeal(x *execution, id LoanID, _ [][]byte) error {
	outcome, found := x.loadLoan(id)
	if !found && !x.isCancelled(id) {
		x.machine.internalIDs.record(x, &Request{ID: id.Deal, Slot: id.Slot})
	}
	return x.answerStep(appendCopies(nil, outcome.copies...))
}

// takeBack does nothing unless the slot still has the loan, since the keys may have been changed again after it ended.
func takeBack(x *execution, id LoanID, args [][]byte) error {
	r := wire.NewReader(args[2])
	changed := readCopies(r)
	if r.Close() != nil {
		return errMalformed
	}
	l, found := x.loadLoan(id)
	if !found {
		return x.answerStep(nil)
	}
	x.LentTo = nil
	isSeventh, spent := x.machine.level >= level.Seventh, x.Meter.Spent()
	extend := func() { // the deal has committed, so no limit may stop this
		if isSeventh {
			x.Meter.Extend(x.Meter.Spent() - spent)
			spent = x.Meter.Spent()
		}
	}
	for _, c := range changed {
		start := x.StartIn(int(x.slot))
		if c.FromLend {
			start = cmp.Or(l.lentAt(), start)
		}
		x.TakeBack(c, start, isSeventh)
		if extend(); x.machine.changed != nil {
			x.machine.changed(keyspace.Hash(c.Key))
		}
	}
	if isSeventh && x.machine.notify&cluster.ExpiredEvents != 0 {
		for _, c := range l.copies {
			x.ExpireIfDue(c.Key)
			extend()
		}
	}
	index := &x.machine.loans
	x.SetLoan(id.Slot, id.Deal, nil)
	x.onSuccess = func() { index.remove(id, l.copies) }
	return x.answerStep(nil)
}

func forgetOutcomes(x *execution, args [][]byte) error {
	index, forgotten := &x.machine.loans, []LoanID(nil)
	for r := wire.NewReader(args[1]); r.More(); {
		id := LoanID{Slot: uint16(readSlot(r))}
		if copy(id.Deal[:], r.Fixed(len(ID{}))); index.open[id].size > 0 {
			x.SetLoan(id.Slot, id.Deal, nil)
			forgotten = append(forgotten, id)
		}
	}
	x.onSuccess = func() {
		for _, id := range forgotten {
			index.remove(id, nil)
		}
	}
	return x.status("OK")
}

// awaitAllLoans postpones a write of the whole group while any key is lent.
func (x *execution) awaitAllLoans() {
	if x.machine.HasLentKeys() {
		x.AwaitedDeal = new(keyspace.DealID)
	}
}
