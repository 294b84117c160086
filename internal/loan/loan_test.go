package loan

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/level"
)

const (
	patience = 600 * time.Millisecond
	start    = 1_800_000_000_000
	refusal  = "-TRYAGAIN no leader\r\n"
)

// world is one state machine with all the slots, each of which counts as a group. It is the host of a Borrower, of one
// client and of a Keeper. Steps go nowhere until the test delivers or fails them.
type world struct {
	t        *testing.T
	machine  *kv.Machine
	borrower Borrower
	keeper   Keeper
	now      time.Duration
	tickets  uint64

	sent    []sent
	reply   string
	fate    Fate
	resumed []uint64 // tickets
	refused []uint64
}

type sent struct {
	kv.Request
	done Done
}

func newWorld(t *testing.T) *world {
	w := &world{t: t, now: 1}
	w.machine, _ = kv.Open(kv.NewStoreAt(level.Newest), time.Minute) // a store in memory has no errors
	w.borrower, w.keeper = NewBorrower(w), NewKeeper(w)
	return w
}

func (w *world) Send(step kv.Request, done Done)       { w.sent = append(w.sent, sent{step, done}) }
func (w *world) GroupOf(slot uint16) cluster.GroupID   { return cluster.GroupID(slot) }
func (w *world) Now() time.Duration                    { return w.now }
func (w *world) Patience(cluster.NodeID) time.Duration { return patience }
func (w *world) Resume(r Request)                      { w.resumed = append(w.resumed, r.Route.Ticket) }
func (w *world) Refuse(route entry.Route, _ []byte)    { w.refused = append(w.refused, route.Ticket) }

func (w *world) NewID(uint16) kv.ID {
	w.tickets++
	return kv.InternalID(start+w.now.Milliseconds(), 1, w.tickets)
}

type client struct{ *world }

func (c client) Send(step kv.Request, _ bool, done Done) { c.world.Send(step, done) }
func (c client) Answer(reply []byte, fate Fate)          { c.reply, c.fate = string(reply), fate }
func (c client) Abandoned() bool                         { return false }

func prepare(command string) kv.Request {
	args := bytes.Fields([]byte(command))
	req, refusal := kv.Prepare(args)
	if refusal != nil {
		req, _ = kv.Lookup(args[0]).PrepareAcross(args, refusal)
	}
	return req
}

func (w *world) apply(req kv.Request) kv.Result {
	if !req.Once {
		req.ID = w.NewID(0)
	}
	_ = w.machine.Advance(start+w.now.Milliseconds(), 0)
	result, _ := w.machine.Apply(&req)
	w.keeper.Note(w.machine.TakeLoanChanges())
	return result
}

// submit also delivers the probe, if there is one.
func (w *world) submit(command string) {
	w.reply = ""
	if w.borrower.Submit(prepare(command), client{w}); w.steps() == "probe" {
		w.deliver()
	}
}

// steps names those that are under way.
func (w *world) steps() string {
	var names []string
	for _, s := range w.sent {
		names = append(names, strings.TrimPrefix(string(s.Body[1:1+s.Body[0]]), "loan"))
	}
	return strings.Join(names, " ")
}

func (w *world) expect(steps string) {
	if w.t.Helper(); w.steps() != steps {
		w.t.Fatalf("the steps under way are %q, want %q", w.steps(), steps)
	}
}

func (w *world) take() (first sent) {
	first, w.sent = w.sent[0], w.sent[1:]
	return first
}

func (w *world) deliver() {
	s := w.take()
	s.done(w.apply(s.Request).Reply, Answered)
}

func (w *world) deliverAll() {
	for len(w.sent) > 0 {
		w.deliver()
	}
}

func (w *world) fail(fate Fate) { w.take().done([]byte(refusal), fate) }

func (w *world) pass(d time.Duration) {
	w.now += d
	w.keeper.Tick(true)
	w.borrower.Tick()
}

func (w *world) expectValue(key, want string) {
	w.t.Helper()
	if got := w.apply(prepare("GET " + key)); !strings.Contains(string(got.Reply), want) {
		w.t.Errorf("%s gives %+v, want %q", key, got, want)
	}
}

func TestADealTakesItsStepsInOrder(t *testing.T) {
	w := newWorld(t)
	w.borrower.Submit(prepare("MSET a 1 b 2 c 3"), client{w})
	for _, steps := range []string{"probe", "lend lend", "lend", "run", "return return", "return"} {
		if w.expect(steps); (w.reply != "") != strings.HasPrefix(steps, "return") {
			t.Errorf("at %q the reply is %q", steps, w.reply)
		}
		w.deliver()
	}
	w.pass(forgetEvery)
	w.expect("forget")
	w.deliver()
	if w.expectValue("c", "3"); w.keeper.Report() != (Report{}) {
		t.Errorf("%+v are left", w.keeper.Report())
	}
}

func TestALenderThatFailsVoidsTheDeal(t *testing.T) {
	w := newWorld(t)
	w.submit("MSET a 1 b 2 c 3")
	w.fail(InDoubt)
	w.deliver()
	if w.expect("return return"); w.fate != Refused {
		t.Errorf("the client got %q, with the fate %d", w.reply, w.fate)
	}
}

func TestARunInDoubtIsLeftToTheKeeper(t *testing.T) {
	w := newWorld(t)
	w.submit("MSET a 1 b 2")
	w.deliver()
	w.apply(w.sent[0].Request)
	w.fail(InDoubt)
	w.expect("")
	w.pass(patience)
	w.expect("cancel")
	w.fail(Refused)
	w.expect("")
	w.pass(patience + 1)

	another := kv.NewDeal(prepare("MSET a 1 c 2"))
	if lend := another.Lend(0); !w.keeper.Takes(entry.Route{Ticket: 7}, &lend) || !slices.Equal(w.refused, []uint64{7}) {
		t.Error("more was lent to a home that does not answer")
	}
	w.deliverAll()
	if w.expectValue("b", "2"); w.fate != InDoubt || w.keeper.Report() != (Report{}) {
		t.Errorf("the client's fate is %d, and %+v are left", w.fate, w.keeper.Report())
	}
}

func TestAnOutcomeStaysUntilEveryLenderHasIt(t *testing.T) {
	w := newWorld(t)
	w.submit("MSET a 1 b 2 c 3")
	for range 3 {
		w.deliver()
	}
	w.fail(Refused)
	w.deliver()
	w.pass(forgetEvery)
	w.expect("")
	w.pass(patience)
	w.deliverAll()
	w.expectValue("b", "2")
}

func TestAHomeSeesToAnOutcomeThatNobodyForgets(t *testing.T) {
	w := newWorld(t)
	w.submit("MSET a 1 b 2")
	w.deliverAll()
	w.borrower = NewBorrower(w)
	w.pass(2*patience + forgetEvery)
	if w.deliverAll(); w.keeper.Report() != (Report{}) {
		t.Errorf("%+v are left", w.keeper.Report())
	}
}

func TestACancelledDealIsTriedAgain(t *testing.T) {
	w := newWorld(t)
	w.submit("MSET a 1 b 2")
	w.deliver()
	run := w.take()
	w.pass(patience)
	w.deliverAll()
	w.sent = append(w.sent, run)
	w.deliver()
	w.expect("return lend")
	w.deliverAll()
	w.expectValue("b", "2")
}

func TestAReadBorrowsOnlyIfItsKeysChange(t *testing.T) {
	w := newWorld(t)
	w.apply(prepare("SET b 1"))
	w.submit("MGET b a b")
	w.deliver()
	w.deliver()
	w.expect("exec exec")
	if w.deliverAll(); w.reply != "*3\r\n$1\r\n1\r\n_\r\n$1\r\n1\r\n" {
		t.Errorf("got %q", w.reply)
	}
	w.submit("MGET b a")
	w.deliver()
	w.apply(prepare("SET b 2"))
	w.apply(prepare("SET a 2"))
	for range 3 {
		w.deliver()
	}
	w.expect("lend")
	if w.deliverAll(); strings.Count(w.reply, "\n2\r") != 2 {
		t.Errorf("got %q", w.reply)
	}
}

// wait has a request meet a loan, as an attempt with some ticket.
func (w *world) wait(ticket uint64, req kv.Request) {
	w.keeper.Wait(Request{Route: entry.Route{Ticket: ticket}, Request: req, Logged: true}, *w.apply(req).LentTo)
}

func (w *world) lendOf(command string) kv.Request {
	d := kv.NewDeal(prepare(command))
	d.ID = w.NewID(0)
	d.Age = d.ID
	return d.Lend(0)
}

func TestTheOldestWaiterGoesFirst(t *testing.T) {
	w := newWorld(t)
	oldest := w.lendOf("MSET c 1 b 1")
	w.submit("MSET a 1 b 2")
	w.deliver()
	w.wait(2, prepare("INCR b"))
	w.expect("run")
	young, unrelated := w.lendOf("MSET c 1 b 3"), w.lendOf("MSET c 1 {b}other 3")
	if !w.keeper.Takes(entry.Route{Ticket: 3}, &young) || w.keeper.Takes(entry.Route{Ticket: 4}, &unrelated) {
		t.Error("a Lend passed an older request for its key, or waited for another key")
	}
	w.wait(1, oldest)
	w.expect("run cancel")
	w.deliverAll()
	if w.keeper.Release(); !slices.Equal(w.resumed, []uint64{1, 2}) {
		t.Errorf("%v were resumed", w.resumed)
	}
	w.pass(maxWait)
	if !slices.Equal(w.refused, []uint64{3}) {
		t.Errorf("%v were refused; want only the one that cannot be in the log", w.refused)
	}
}
