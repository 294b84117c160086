package apply

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/dispute"
	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/wire"
)

// StepWork is how much an Executor does before it reports back, as soon as an entry
// or a read is finished. Only then can answers leave and changes be committed.
const StepWork = kv.MaxWork / 8

// maxWideRead makes a read of over a thousand arguments costly.
const maxWideRead = kv.MaxWork / 4

// missWork is about what it takes to find that a narrow read is cold.
const missWork = 4000

// maxCostlyReads bounds the reads that an Executor remembers as costly.
const maxCostlyReads = 1024

// Executor runs one group's work against its data. It shares nothing with the
// Core, so it may have a goroutine of its own.
type Executor struct {
	// Pacer is given to each entry's meter.
	Pacer kv.Pacer
	// Served is given each read that this replica answers, and each request that it applies as the leader.
	Served func(kv.Request)
	// ReadsPerStep is the most reads that one Step runs, or zero for no limit. It does not limit TryStep.
	ReadsPerStep int

	self     cluster.NodeID
	machine  *kv.Machine
	interest interest
	board    *kv.Board // nil before the first step
	// costly holds a hash of each read of one key that was costly when it last ran.
	// Finding that out again would take the loading of a large value. Other reads of
	// the same key, such as of one field of a large hash, may well be cheap.
	costly      map[uint64]bool
	scriptReads scriptReads
	// date is that of the last entry. Unlike the machine's clock, it cannot carry a fault forward.
	date     int64
	setLag   bool       // the last entry set the lag of IDs, and so is followed by a hash: see confirmedClock
	unhashed bool       // as in Result
	unsaved  bool       // an entry has been applied since the last Save
	meter    kv.Meter   // of the entry or the read in hand
	spent    int        // in this step
	request  kv.Request // in hand; it would otherwise be allocated
	keys     [4]uint32  // for its Keys

	hurried    bool        // this step is a TryStep
	unfinished wire.Reader // the requests that one has left of the next entry
	sweepPlace int64       // see NextSweep
	stoppedAt  uint64      // see stopsForOtherCopy
}

// NewExecutor opens a group's data. Open it anew after a snapshot replaces it.
func NewExecutor(self cluster.NodeID, store kv.Store, idRetention time.Duration) (*Executor, error) {
	machine, err := kv.Open(store, idRetention)
	return &Executor{Served: func(kv.Request) {}, self: self, machine: machine, interest: interest{machine: machine}, costly: map[uint64]bool{}}, err
}

// Step does a bounded part of the work, and takes that part out of w. The caller may
// call Save after any Step and then commit the store, together with the position of the last entry so
// far. The result need not wait for that: the log has already made it durable.
func (e *Executor) Step(w *Work) (out Result, err error) {
	if e.board == nil {
		e.board = kv.NewBoard(w.Boards, w.BoardsLock)
	}
	w.prefetch()
	reads := len(w.Reads)
	if e.ReadsPerStep > 0 && !e.hurried {
		reads = min(reads, e.ReadsPerStep)
	}
	out.Answers, out.Recorded = slices.Grow(w.Spare.Answers, reads), w.Spare.Recorded
	w.Spare, e.spent = Lists{}, 0
	if w.HashAt != 0 {
		e.takeHash(w.HashAt, &out)
		w.HashAt = 0
	}
	count := 0
	for ; count < len(w.Entries) && e.spent < StepWork && out.Comparison.Index == 0 && out.Cut == nil && (count == 0 || !entry.IsCostly(w.Entries[count])); count++ {
		if !e.mayBegin(w.Entries[count]) {
			break
		}
		if stops, err := e.stopsForOtherCopy(w.Entries[count], &out); err != nil {
			return out, err
		} else if stops {
			break
		}
		index, period := w.Entries[count].GetIndex(), e.date/dispute.HashEveryMilli
		if err := e.apply(w.Entries[count], w, &out); err != nil {
			return out, fmt.Errorf("apply entry %d: %w", index, err)
		}
		e.board.Follow(e.machine)
		if e.unfinished.More() {
			break
		}
		if e.date/dispute.HashEveryMilli != period || e.setLag {
			e.takeHash(index, &out)
		}
	}
	out.Entries, w.Entries, e.unsaved = w.Entries[:count], w.Entries[count:], e.unsaved || count > 0
	e.board.Trim(w.Time) // before the reads, which take their time from it
	for ; len(w.Entries) == 0 && reads > 0 && e.spent < StepWork; w.Reads, reads = w.Reads[1:], reads-1 {
		e.machine.SetCount(*cmp.Or(w.Reads[0].Count, &w.Count))
		if done, err := e.read(&w.Reads[0], w.Time, w.Uncertainty, &out); err != nil {
			return out, fmt.Errorf("read: %w", err)
		} else if !done {
			break
		}
	}
	e.interest.endStep(&out, w.Time)
	out.More, out.Clock, out.SweepDue = len(w.Entries)+len(w.Reads) > 0, e.date, e.machine.SweepDue()
	if out.NeedsCount = e.machine.NeedsCount(); out.NeedsCount {
		out.SweepDue = min(out.SweepDue, min(e.date, e.machine.Clock())+countEveryMilli) // an entry that sets the lag has a date, but no count
	}
	out.Level, out.ComparedAt, out.DataClock = e.machine.Level(), e.machine.ComparedAt(), e.machine.Clock()
	out.IDLag = e.machine.IDLag()
	out.Ownership, out.MayHaveNotices = e.machine.Ownership(), e.machine.MayHaveNotices()
	out.HasOutbox, out.GrownBacklogs = e.machine.HasOutbox(), e.machine.TakeGrownBacklogs()
	out.Unhashed, out.Loans = e.unhashed, e.machine.TakeLoanChanges()
	return out, e.machine.CheckClock()
}

// Save completes the store, which must otherwise be neither committed nor read by others.
func (e *Executor) Save() error {
	if e.unsaved {
		e.machine.Save()
		e.unsaved = false
	}
	return e.machine.CheckClock()
}

func (e *Executor) takeHash(index uint64, out *Result) {
	out.Hashes = append(out.Hashes, dispute.StateHash{Index: index, Sum: e.machine.Hash()})
	out.HashedClock, e.unhashed = e.machine.Clock(), false
}

// read reports false if the read must be left for a step that may wait.
func (e *Executor) read(read *Read, unixMilli, uncertainty int64, out *Result) (done bool, err error) {
	if !e.mayRun(&read.Request, e.spent) || e.hurried && (read.Permitted || read.Request.Write) {
		return false, nil
	}
	if read.Request.Write {
		e.meter = kv.Meter{Permitted: true}
		result, err := e.machine.RefuseForSpace(&e.meter, unixMilli+uncertainty, &read.Request, ReplyFull)
		e.spent += missWork + e.meter.Spent()
		out.answer(read.Route, result, false)
		return true, err
	}
	if request := &read.Request; request.IsForBoard() && e.machine.Level() >= level.Fourth {
		if !read.Permitted && e.board.IsCostly(request) {
			out.CostlyReads = append(out.CostlyReads, *read)
			return true, nil
		}
		result, spent := e.serveByBoard(read, unixMilli)
		e.spent, out.RanCostlyRead = e.spent+spent, out.RanCostlyRead || read.Permitted
		e.Served(*request)
		e.interest.note(read.Route, request)
		out.answer(read.Route, result, !request.IsPost())
		return true, nil
	}
	if e.machine.HasOlderLoan(&read.Request, &read.Listing) {
		read.LentTo, out.RanCostlyRead = new(kv.ID), out.RanCostlyRead || read.Permitted
		out.LentReads = append(out.LentReads, *read)
		return true, nil
	}
	oneKey, freeScript := len(read.Request.Keys) == 1, read.Request.Scope == kv.WholeSlot && !read.Permitted
	if oneKey && len(e.costly) > 0 && !read.Permitted && e.costly[xxhash.Sum64(read.Request.Body)] ||
		!read.Permitted && read.Request.WideWork() > maxWideRead || freeScript && !e.scriptReads.haveRoom(unixMilli) {
		out.CostlyReads = append(out.CostlyReads, *read)
		return true, nil
	}
	if read.Listing.ByLogClock { // no time has then passed since the last entry
		unixMilli, uncertainty = 0, 0
		e.machine.SetCount(kv.Count{Term: read.Term})
	}
	e.meter = kv.Meter{Permitted: read.Permitted}
	result, err := e.readUnlessCold(read, max(unixMilli, read.NotBefore), uncertainty)
	if freeScript {
		e.scriptReads.add(e.meter.Spent())
	}
	switch {
	case err != nil:
		return false, err
	case result.Missed == kv.MissedEnd:
		read.Fetched, read.Reruns = true, read.Reruns+1 // a prefetch would only pass the same keys
		out.ColdReads, e.spent = append(out.ColdReads, *read), StepWork
		return true, nil
	case result.Missed != 0 && e.hurried && !e.worthParking(read, result.Missed):
		return false, nil
	case result.Missed != 0:
		out.ColdReads, e.spent = append(out.ColdReads, *read), e.spent+missWork+read.Request.WideWork()
		return true, nil
	}
	e.spent, out.RanCostlyRead = e.spent+e.meter.Spent(), out.RanCostlyRead || read.Permitted
	if oneKey && (read.Permitted || result.Postponed != 0) {
		e.noteCost(xxhash.Sum64(read.Request.Body))
	}
	switch {
	case result.NeedsLog:
		out.NeedLog = append(out.NeedLog, *read)
	case result.Postponed == kv.Lent:
		read.LentTo = result.LentTo
		out.LentReads = append(out.LentReads, *read)
	case result.Postponed != 0:
		out.CostlyReads = append(out.CostlyReads, *read)
	default:
		e.interest.note(read.Route, &read.Request)
		e.noteServed(&read.Request, result)
		out.answer(read.Route, result, true)
	}
	return true, nil
}

func (e *Executor) serveByBoard(read *Read, unixMilli int64) (result kv.Result, spent int) {
	if e.machine.Level() >= level.Fifth {
		return e.board.ServeLogged(e.machine.Ownership(), &read.Request)
	}
	return e.board.Serve(e.machine.Ownership(), &read.Request, read.Term, unixMilli, e.interest.changed)
}

// readUnlessCold reports a miss only if the read is worth parking, or the step may not wait.
func (e *Executor) readUnlessCold(read *Read, unixMilli, uncertainty int64) (kv.Result, error) {
	if e.hurried || e.worthParking(read, kv.MissedKey) {
		result, err := e.machine.TryRead(&e.meter, unixMilli, uncertainty, &read.Request)
		if result.Missed == 0 || e.hurried || e.worthParking(read, result.Missed) {
			return result, err
		}
	}
	return e.machine.ReadBriefly(&e.meter, unixMilli, uncertainty, &read.Request)
}

// worthParking parks a read once at most, so it ends even if memory cannot hold its data. Parking
// doubles a read's work, so one that may be long is parked only while the disk is slow.
func (e *Executor) worthParking(read *Read, missed kv.Miss) bool {
	return !read.Fetched && (missed == kv.MissedKey && !read.Permitted || e.machine.IsSlow())
}

func (e *Executor) noteCost(read uint64) {
	if len(e.costly) == maxCostlyReads {
		clear(e.costly)
	}
	if delete(e.costly, read); e.meter.WasCostly() {
		e.costly[read] = true
	}
}

func (e *Executor) apply(committed *raftpb.Entry, w *Work, out *Result) error {
	if e.unfinished.More() {
		return e.applyRequests(committed, e.unfinished, w, out)
	}
	e.setLag = false
	e.machine.BeginEntry(kv.Place{Term: committed.GetTerm(), Index: committed.GetIndex()})
	e.board.Follow(e.machine)
	payload := entry.Payload(committed)
	if len(payload) == 0 {
		return nil
	}
	r := wire.NewReader(payload)
	header, err := entry.ReadHeader(r)
	if err != nil {
		return err
	}
	swept, advance := e.machine.Swept(), e.machine.AdvanceBriefly
	switch header.Type {
	case entry.Raise:
		return e.machine.Raise(header.Version)
	case entry.Compare:
		return e.applyComparison(committed.GetIndex(), header, r, out)
	case entry.Correct:
		return e.applyCorrection(r)
	case entry.MarkCut:
		out.Cut = entry.ReadCut(r)
		return r.Close()
	case entry.Leap:
		e.machine.Leap(r.Uint())
		return r.Close()
	case entry.NameHolders:
		return nil // the replica has put them in Work.Members
	case entry.SetIDLag:
		e.date = header.UnixMilli // a replica that restarts learns the time from its last entries
		e.setLag = true
		e.machine.SetIDLag(entry.ReadIDLag(r))
		return r.Close()
	case entry.Sweep:
		advance, out.Swept = e.machine.Advance, true
	}
	e.date, e.unhashed = header.UnixMilli, true
	e.machine.SetCount(kv.Count{Term: committed.GetTerm(), Elapsed: header.Elapsed, Margin: header.Margin})
	e.machine.SetNotify(header.Notify)
	if err := advance(header.UnixMilli, header.Uncertainty); err != nil {
		return err
	}
	e.meter = kv.Meter{Permitted: header.Type.IsCostly()}
	e.spent += e.machine.Swept() - swept
	return e.applyRequests(committed, *r, w, out)
}

// applyRequests runs the rest of an entry's requests, or leaves some of them in unfinished.
func (e *Executor) applyRequests(committed *raftpb.Entry, rest wire.Reader, w *Work, out *Result) error {
	r, spent, released, leading := &rest, e.meter.Spent(), false, w.Leading
	if e.unfinished, e.meter.Pacer = (wire.Reader{}), e.Pacer; e.hurried {
		e.meter.Pacer = nil // it may wait
	}
	for r.More() {
		from := *r
		route, encoded := entry.ReadRequest(r)
		var err error
		if e.request, err = kv.DecodeRequestUsing(e.keys[:], encoded); err != nil {
			return err
		}
		request := &e.request
		request.Origin, request.Ticket = uint16(route.Origin), route.Ticket
		before := e.meter.Spent()
		result, ran, err := e.applyRequest(request)
		if !ran {
			e.unfinished = from
			return nil
		}
		if request.Scope == kv.WholeSlot && !e.meter.Permitted && result.Postponed != kv.NoRoom {
			out.Scripts = append(out.Scripts, ScriptRun{request.ScriptsHash(), e.meter.Spent() - before})
		}
		if result.Posted {
			e.board.Add(e.machine.Ownership(), request, e.date, e.interest.changed)
		}
		for i := range result.Posts {
			e.board.Add(e.machine.Ownership(), &result.Posts[i], e.date, e.interest.changed)
		}
		released = released || request.IsRelease()
		if result.Refused && !request.Once {
			result.Reply = ReplyMisdated
		} else if refusal := e.machine.RefusalOfHeavyLend(request, e.meter.Spent()-before); refusal != nil {
			result.Reply = refusal
		}
		switch {
		case err != nil:
			return err
		case result.Postponed != 0 && leading:
			out.Postponed = append(out.Postponed, Postponed{route, encoded, committed.GetTerm(), result.Postponed, result.LentTo})
		case result.Postponed != 0:
		case !leading && route.Origin != e.self:
			if !result.Refused && !result.WrongGroup && request.Write && !w.Members.Has(route.Origin) && entry.Awaited(committed, e.self) {
				out.Answers = append(out.Answers, Answer{Route: route, Outcome: entry.Answered, Reply: result.Reply, ByWatcher: true})
			}
		case result.Refused && kv.IsNull(result.Reply) && e.machine.RecordsTries():
			out.Answers = append(out.Answers, Answer{Route: route, Outcome: entry.FoundNothing, Reply: result.Reply})
		default:
			out.answer(route, result, false)
		}
		if leading {
			e.noteServed(request, result)
		}
		if leading && !request.Write {
			e.interest.note(route, request)
		}
		if request.Once && (!leading || len(request.Body) >= LargeBytes) && result.Postponed == 0 && !result.WrongGroup && !result.Refused {
			out.Recorded = append(out.Recorded, Recorded{OnceKey{request.ID, request.Slot}, request.Body, result.Reply})
		}
	}
	e.spent, e.request = e.spent+e.meter.Spent()-spent, kv.Request{}
	if released && e.machine.Level() >= level.Fifth { // the last migration batch of a move waits for a majority to share this hash
		e.takeHash(committed.GetIndex(), out)
	}
	return r.Close()
}

func (e *Executor) applyRequest(request *kv.Request) (result kv.Result, ran bool, err error) {
	if e.machine.Level() >= level.Fifth && request.IsPost() {
		request = request.Erased() // as a replica has it that read it from a disk
	}
	switch {
	case !e.hurried:
		result, err = e.machine.ApplyWithin(&e.meter, request)
	case e.mayRun(request, e.spent+e.meter.Spent()):
		result, err = e.machine.TryApply(&e.meter, request)
	default:
		return result, false, nil
	}
	return result, result.Missed == 0, err
}

func (out *Result) answer(r entry.Route, result kv.Result, read bool) {
	v := entry.Answered
	if result.Refused {
		v = entry.Refused
	} else if result.WrongGroup {
		v = entry.WrongGroup
	}
	out.Answers = append(out.Answers, Answer{Route: r, Outcome: v, Reply: result.Reply, Read: read})
}

// applyComparison ends the step, so that the world finds the data as of this very entry.
func (e *Executor) applyComparison(index uint64, header entry.Header, body *wire.Reader, out *Result) error {
	e.machine.NoteComparison(header.UnixMilli)
	out.Comparison = Comparison{Index: index, Requested: entry.ReadComparison(body)}
	return body.Close()
}

func (e *Executor) applyCorrection(body *wire.Reader) error {
	correction := kv.ReadCorrection(body)
	if err := body.Close(); err != nil {
		return err
	}
	e.unhashed = true
	return e.machine.Correct(correction)
}
