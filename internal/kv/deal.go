package kv

import (
	"bytes"
	"iter"
	"slices"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/resp"
	"github.com/tarrow/holdfast/internal/wire"
)

// This file makes the steps of a command that spans slots, and reads their replies. Package loan sends them, and
// has the argument for their safety. loans.go applies them.

// These limits keep each step small, so that no step which ends a loan need ever be refused.
const (
	maxDealSlots    = 16
	maxBorrowedKeys = 64
	maxDealBytes    = keyspace.MaxCopy // of the arguments, and of the values that one slot lends
)

const (
	errDealSize  replyError = "CROSSSLOT a command that spans slots may have 16 slots, 64 keys outside the first one, and 64 KiB; split it, or use a hash tag"
	errUnfitCopy replyError = "CROSSSLOT outside the slot of the first key, a command may use 64 KiB of values in each slot, and no stream, large collection or field with a TTL"
)

// Clients cannot send these commands.
const (
	probeName  = "loanprobe"  // then a client's request
	peekName   = "loanpeek"   // then a read of keys
	lendName   = "loanlend"   // then the deal, the loan, and its terms
	runName    = "loanrun"    // then the deal, the client's request, the copies, the growth, the age, and Causes
	returnName = "loanreturn" // then the deal, the copies that have changed, and Causes
	cancelName = "loancancel" // then the deal
	forgetName = "loanforget" // then a list of homes and deals, and Causes
	refuseName = "loanrefuse" // from the seventh level on; then a client's request, and an error
)

// need says which of the lent keys' values a command uses.
type need uint8

const (
	noValue need = iota
	// MCAS fails on a withheld string, and rightly. It expects no more than a slot may lend, so some key of that slot does not hold what is expected.
	comparedStrings
	anyString
	anyValue
)

// spanning lists the commands that may span slots.
var spanning = map[string]need{
	"mset": noValue, "msetnx": noValue, "del": noValue, "unlink": noValue, "exists": noValue, "mcas": comparedStrings, "mget": anyString,
	execName: anyValue, evalName: anyValue, evalReadName: anyValue, evalShaName: noValue, evalShaReadName: noValue,
}

func needOf(body []byte) need {
	name, _ := cutItem(body)
	return spanning[string(name)]
}

func (n need) asksFor(kind keyspace.Kind) bool {
	return n == anyValue || n != noValue && kind == keyspace.KindString
}

func (n need) failsWithout(kind keyspace.Kind) bool { return n != comparedStrings && n.asksFor(kind) }

var replyCrossSlot = errorReply(errCrossSlot)

// PrepareAcross takes a command that Prepare has refused. If that was only because it spans slots, and it may, it
// returns a request for SeveralSlots. Otherwise it returns the error to reply with.
func (s *Spec) PrepareAcross(args [][]byte, refusal []byte) (req Request, errReply []byte) {
	if !bytes.Equal(refusal, replyCrossSlot) {
		return Request{}, refusal
	}
	req, err := s.prepareAcross(args)
	return req, errorReply(err)
}

func (s *Spec) prepareAcross(args [][]byte) (req Request, err error) {
	inner := s.Inner(args)
	if _, may := spanning[inner.Name]; !may {
		return Request{}, errCrossSlot
	}
	if req.Once = inner != s; req.Once {
		req.ID, _ = parseID(args[1])
		args = args[2:]
	}
	size := 0
	for _, arg := range args[1:] {
		size += len(arg)
	}
	if size > maxDealBytes {
		return Request{}, errDealSize
	}
	if inner.Name == evalName || inner.Name == evalReadName {
		if args, err = withPrice(args); err != nil {
			return Request{}, err
		}
	}
	req.Body = appendItem(make([]byte, 0, size+len(inner.Name)+2*len(args)), inner.Name)
	for _, arg := range args[1:] {
		req.Body = appendItem(req.Body, arg)
	}
	req.Write = inner.Write
	return req, req.place(firstSlot(req.Body), nil)
}

// HasScript reports whether the request has one, alone or in a transaction.
func (r *Request) HasScript() bool {
	if r.Scope != SeveralSlots {
		return r.Scope == WholeSlot
	}
	for c := range commandsIn(r.Body) {
		if isScript(c.name) {
			return true
		}
	}
	return false
}

// hasConstantTTLs reports whether each relative TTL that a command gives is the client's own, and so may count from any moment after it
// was sent. One that depends on a clock at the Run would end early if it counted from the Lend. A script can compute such a TTL, and GT weighs one against a date.
func hasConstantTTLs(body []byte) bool {
	for c := range commandsIn(body) {
		isExpire := slices.Contains([]string{"expire", "pexpire", "expireat", "pexpireat"}, string(c.name))
		if isScript(c.name) || isExpire && slices.ContainsFunc(c.args(nil), func(arg []byte) bool { return is(arg, "gt") }) {
			return false
		}
	}
	return true
}

// mayUseAcross reports whether a script may run a command that has keys outside its slot. It must have declared those.
func (x *execution) mayUseAcross(spec *Spec, args [][]byte, severalSlots bool) bool {
	if _, may := spanning[spec.Name]; severalSlots && !may {
		return false
	}
	keys, step, _ := spec.Keys(args)
	for i := 0; i < len(keys); i += step {
		if len(keys[i]) > MaxKey || cluster.Slot(keys[i]) != int(x.slot) && !x.HasCopy(keys[i]) {
			return false
		}
	}
	return true
}

// Slots returns those of a request for SeveralSlots, the home first.
func (r *Request) Slots() (slots []uint16) {
	shares, _ := r.shares()
	for _, s := range shares {
		slots = append(slots, s.slot)
	}
	return slots
}

// share is the distinct keys that a command has in one slot.
type share struct {
	slot uint16
	keys []keyspace.Copy
}

func (s *share) hashes() (hashes []uint32) {
	for _, c := range s.keys {
		hashes = append(hashes, keyspace.Hash(c.Key))
	}
	return hashes
}

// shares sorts the keys of a request's well-formed commands by slot. The first share is the home's.
func (r *Request) shares() (shares []share, _ error) {
	shares, borrowed := append(make([]share, 0, 2), share{slot: r.Slot}), 0
	for key := range keysIn(r.Body) {
		slot := uint16(cluster.Slot(key))
		place := slices.IndexFunc(shares, func(s share) bool { return s.slot == slot })
		if place < 0 {
			place, shares = len(shares), append(shares, share{slot: slot})
		}
		s := &shares[place]
		if place > 0 && slices.ContainsFunc(s.keys, func(c keyspace.Copy) bool { return bytes.Equal(c.Key, key) }) {
			continue
		}
		s.keys, borrowed = append(s.keys, keyspace.Copy{Key: key}), borrowed+min(place, 1)
		if len(key) > MaxKey {
			return nil, errKeySize
		} else if len(shares) > maxDealSlots || borrowed > maxBorrowedKeys {
			return nil, errDealSize
		}
	}
	return shares, nil
}

func keysIn(body []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		var args [][]byte
		for c := range commandsIn(body) {
			spec := c.spec()
			if spec == nil { // a transaction's head, or one of its replies or messages
				continue
			}
			args = c.args(args[:0])
			keys, step, _ := spec.Keys(args)
			for i := 0; i < len(keys); i += step {
				if !yield(keys[i]) {
					return
				}
			}
		}
	}
}

// Deal is a try at a request for SeveralSlots.
type Deal struct {
	// ID is an InternalID of this try alone, and Age is the ID of the request's first.
	ID, Age ID

	command Request
	lenders []share
}

// NewDeal returns one that has yet to be given its ID and Age.
func NewDeal(command Request) Deal {
	shares, _ := command.shares()
	return Deal{command: command, lenders: shares[1:]}
}

// Lenders returns the slots other than the home.
func (d *Deal) Lenders() (slots []uint16) {
	for _, s := range d.lenders {
		slots = append(slots, s.slot)
	}
	return slots
}

// Probe returns a read of the home. Its reply is for ReadProbe.
func (d *Deal) Probe() Request {
	probe := loanStep(d.command.Slot, d.command.Keys, probeName, d.command.Append(nil))
	probe.Write = false
	return probe
}

// ReadProbe takes the answer of a home. It returns the client's reply if that is settled already, and otherwise nil:
// the home is below the sixth level, or the client's ID has been used.
func ReadProbe(reply []byte) (final []byte) {
	final, ok := bulkContents(reply)
	if !ok {
		return StepFailure(reply)
	} else if len(final) == 0 {
		return nil
	}
	return final
}

// IsUnknownStep reports whether a reply is that of a group whose level lacks the step.
func IsUnknownStep(reply []byte) bool { return bytes.Equal(reply, errorReply(errMalformed)) }

// StepFailure turns the error of a step that has changed nothing into the client's reply.
func StepFailure(reply []byte) []byte {
	if IsUnknownStep(reply) {
		return replyCrossSlot
	}
	return reply
}

// RecordRefusal returns the write that makes a step's error the first reply of the client's ID. Its reply is the client's,
// which is another if a copy of the command has come first. A home below the seventh level gives one that IsUnknownStep.
func (d *Deal) RecordRefusal(refusal []byte) Request {
	return loanStep(d.command.Slot, d.command.Keys, refuseName, d.command.Append(nil), bytes.TrimSpace(refusal[1:]))
}

// Lend returns the write for one of the Lenders, by its place. The reply is for Borrowed.Add.
func (d *Deal) Lend(lender int) Request {
	s := &d.lenders[lender]
	terms := []byte{byte(d.growth()), byte(needOf(d.command.Body))}
	return loanStep(s.slot, s.hashes(), lendName, d.ID[:], appendCopies(appendLoanHeader(nil, d.Age, d.command.Slot), s.keys...), terms)
}

func (d *Deal) growth() Growth {
	if !d.command.Write {
		return Rewrites // its reply is stored for a while
	}
	return d.command.Growth()
}

// Borrowed gathers what the lenders have lent.
type Borrowed struct {
	copies []byte
	causes Causes
}

// Add takes a lender's reply. It is not ok if that is an error.
func (b *Borrowed) Add(reply []byte) (ok bool) {
	cause, copies, ok := readStep(reply)
	b.copies, b.causes = append(b.copies, copies...), append(b.causes, cause...)
	return ok
}

// Run returns the write for the home, once every lender has answered. The reply is for ReadRun.
func (d *Deal) Run(b Borrowed) Request {
	run := loanStep(d.command.Slot, d.command.Keys, runName, d.ID[:], d.command.Append(nil), b.copies, []byte{byte(d.growth())}, d.Age[:], b.causes)
	if run.Expiry, run.After = d.command.Expiry, d.command.After; d.command.HasScript() { // it may use any key of the home
		run.Scope, run.Keys = WholeSlot, nil
	}
	return run
}

// Outcome is what a deal has changed outside its home. A deal whose outcome is zero is void.
type Outcome struct {
	changed []keyspace.Copy
	cause   Causes
}

func readOutcome(cause Causes, changed []byte) Outcome {
	if len(changed) == 0 {
		return Outcome{}
	}
	return Outcome{readCopies(wire.NewReader(changed)), cause}
}

// Slots returns those that it changes.
func (o Outcome) Slots() (slots []uint16) {
	for _, c := range o.changed {
		if slot := uint16(cluster.Slot(c.Key)); !slices.Contains(slots, slot) {
			slots = append(slots, slot)
		}
	}
	return slots
}

// ReadRun takes the home's answer to a Run. The client's reply is nil if the deal had been cancelled.
func ReadRun(answer []byte) (reply []byte, _ Outcome) {
	cause, contents, ran := readStep(answer)
	switch {
	case ran:
		reply, contents = cutItem(contents)
		return reply, readOutcome(cause, contents)
	case resp.Kind(answer[0]) == resp.Error:
		return StepFailure(answer), Outcome{}
	}
	return nil, Outcome{}
}

// CancelDeal returns the write that asks a home what has become of a deal, and stops it if it has yet to run. The reply is for ReadCancel.
func CancelDeal(home uint16, deal ID) Request { return loanStep(home, nil, cancelName, deal[:]) }

// ReadCancel is not ok if the reply is an error.
func ReadCancel(reply []byte) (_ Outcome, ok bool) {
	cause, changed, ok := readStep(reply)
	return readOutcome(cause, changed), ok
}

// ReturnLoan returns the write that ends a slot's loan to a deal. The reply is for ReadReturn.
func ReturnLoan(slot uint16, deal ID, outcome Outcome) Request {
	own := share{slot, slices.DeleteFunc(slices.Clone(outcome.changed), func(c keyspace.Copy) bool { return cluster.Slot(c.Key) != int(slot) })}
	return loanStep(slot, own.hashes(), returnName, deal[:], appendCopies(nil, own.keys...), outcome.cause)
}

// ReadReturn is ok if the slot is sure to have no loan to the deal any more.
func ReadReturn(reply []byte) (cause Causes, ok bool) {
	cause, _, ok = readStep(reply)
	return cause, ok
}

// ForgetOutcomes returns the write that deletes some outcomes, given the Causes of their Returns. It
// goes to the group of the first, and passes over those of other groups.
func ForgetOutcomes(outcomes []LoanID, returns Causes) Request {
	var list []byte
	for _, id := range outcomes {
		list = append(wire.Append(list, uint64(id.Slot)), id.Deal[:]...)
	}
	return loanStep(outcomes[0].Slot, nil, forgetName, list, returns)
}

// loanStep returns a write that reads of some keys must wait for.
func loanStep(slot uint16, keys []uint32, name string, args ...[]byte) Request {
	if len(keys) == 0 { // which would stand for every key
		keys = []uint32{keyspace.Hash([]byte(name))}
	}
	size := itemOverhead + len(name)
	for _, arg := range args {
		size += itemOverhead + len(arg)
	}
	body := appendItem(make([]byte, 0, size), name)
	for _, arg := range args {
		body = appendItem(body, arg)
	}
	return Request{Slot: slot, Write: true, Scope: NamedKeys, Keys: keys, Body: body}
}

// stepArgs returns the arguments of a request, name first, if it is the named step and has so many.
func (r *Request) stepArgs(step string, count int) [][]byte {
	if name, _ := cutItem(r.Body); string(name) == step {
		if args, ok := splitItems(nil, r.Body); ok && len(args) == count {
			return args
		}
	}
	return nil
}

// AsksLoan returns the loan that a Lend asks for.
func (r *Request) AsksLoan() (_ Loan, is bool) {
	args := r.stepArgs(lendName, lendArity)
	if args == nil || len(args[1]) != len(ID{}) {
		return Loan{}, false
	}
	loan, is := readLoan(LoanID{r.Slot, ID(args[1])}, args[2])
	return loan.Loan, is
}

// AgeOfDeal returns that of a Lend or a Run.
func (r *Request) AgeOfDeal() (_ ID, ok bool) {
	if args := r.stepArgs(runName, runArity); args != nil && len(args[5]) == len(ID{}) {
		return ID(args[5]), true
	}
	loan, ok := r.AsksLoan()
	return loan.Age, ok
}

// growthOfStep is that of the client's command for a Lend or a Run, since it is too late to refuse the Return.
func (r *Request) growthOfStep() Growth {
	var terms []byte
	if args := r.stepArgs(lendName, lendArity); args != nil {
		terms = args[3]
	} else if args := r.stepArgs(runName, runArity); args != nil {
		terms = args[4]
	}
	return Growth(wire.NewReader(terms).UpTo(uint64(Adds)))
}

// appendCopies gives one bit to Withheld, which is read only on the way to the home, and to FromLend, which is read only on the way back.
// A lender of the sixth level so takes the outcome of a home of the seventh.
func appendCopies(b []byte, copies ...keyspace.Copy) []byte {
	for _, c := range copies {
		b = slices.Grow(b, len(c.Key)+len(c.Value)+4*itemOverhead)
		b = wire.Append(wire.AppendBytes(wire.AppendBytes(b, c.Key), c.Value), uint64(c.Kind), uint64(c.Deadline), wire.Flags(c.Withheld || c.FromLend, c.KeepsDeadline, c.WasLive))
	}
	return b
}

// readCopies reads to the end. The result aliases the reader's bytes.
func readCopies(r *wire.Reader) (copies []keyspace.Copy) {
	for r.More() {
		c := keyspace.Copy{Key: r.Bytes(), Value: r.Bytes(), Kind: keyspace.Kind(r.UpTo(uint64(keyspace.KindExpiringHash))), Deadline: int64(r.Uint())}
		r.Flags(&c.Withheld, &c.KeepsDeadline, &c.WasLive)
		c.FromLend = c.Withheld
		copies = append(copies, c)
	}
	return copies
}
