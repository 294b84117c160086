package kv

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/level"
)

// cities is a group for each of the tags {a} and {b}. The first also has {c}. It plays the origin of their deals.
type cities struct {
	t     *testing.T
	a, b  *group
	deals uint64
}

func newCities(t *testing.T) *cities { return newCitiesAt(t, level.Newest) }

func newCitiesAt(t *testing.T, l level.Level) *cities {
	c := &cities{t: t, a: newGroupAt(t, l), b: newGroupAt(t, l)}
	c.a.counted, c.b.counted = Count{Term: 1, Margin: 1}, Count{Term: 1, Elapsed: 1_000_000, Margin: 1}
	c.a.advance()
	c.b.advance()
	return c
}

func (c *cities) of(slot uint16) *group {
	if int(slot) == cluster.Slot([]byte("b")) {
		return c.b
	}
	return c.a
}

func (c *cities) pass(milli int64) {
	for _, g := range []*group{c.a, c.b} {
		g.now, g.counted.Elapsed = g.now+milli, g.counted.Elapsed+milli
	}
}

func (c *cities) send(req Request) []byte { return c.of(req.Slot).submit(req) }

// prepareAnywhere takes a command, or a transaction whose commands are separated by semicolons.
func prepareAnywhere(words []string) (Request, []byte) {
	if slices.Contains(words, ";") {
		var t Transaction
		for command := range strings.SplitSeq(strings.Join(words, "\x00"), "\x00;\x00") {
			t.Queue(toArgs(strings.Split(command, "\x00")...))
		}
		return t.Exec()
	}
	args := toArgs(words...)
	req, refusal := Prepare(args)
	if refusal != nil {
		return Lookup(args[0]).PrepareAcross(args, refusal)
	}
	return req, nil
}

// lend begins a deal, and returns its Run.
func (c *cities) lend(words ...string) (*Deal, Request) {
	req, refusal := prepareAnywhere(words)
	if refusal != nil {
		c.t.Fatalf("%.80q: %s", words, refusal)
	}
	return c.lendFor(req)
}

func (c *cities) lendFor(req Request) (*Deal, Request) {
	d, borrowed := NewDeal(req), Borrowed{}
	c.deals++
	d.ID = InternalID(c.a.now, 2, c.deals)
	for i := range d.Lenders() {
		if reply := c.send(d.Lend(i)); !borrowed.Add(reply) {
			c.t.Fatalf("a Lend got %q", reply)
		}
	}
	return &d, d.Run(borrowed)
}

func (c *cities) giveBack(d *Deal, outcome Outcome) {
	for _, slot := range d.Lenders() {
		c.send(ReturnLoan(slot, d.ID, outcome))
	}
}

func (c *cities) run(words ...string) []byte {
	req, reply := prepareAnywhere(words)
	if reply != nil {
		return reply
	} else if req.Scope != SeveralSlots {
		return c.send(req)
	}
	d, run := c.lendFor(req)
	reply, outcome := ReadRun(c.send(run))
	c.giveBack(d, outcome)
	c.send(ForgetOutcomes([]LoanID{{req.Slot, d.ID}}, nil))
	return reply
}

func (c *cities) want(reply string, words ...string) {
	c.t.Helper()
	if got := format(decodeReply(c.t, c.run(words...))); !strings.HasPrefix(got, reply) {
		c.t.Fatalf("%.60q: got %.200s, want %.200s", words, got, reply)
	}
}

// TestDealsAgreeWithOneSlot runs the same random requests on three slots, and on one.
func TestDealsAgreeWithOneSlot(t *testing.T) {
	const script = "local n = redis.pcall('INCR', KEYS[1]); redis.call('MSET', KEYS[2], 7, KEYS[3], 8); return {n, redis.call('TYPE', KEYS[1])}"
	spanning := []string{"MCAS K - V K - V", "MCAS K V V K V -", "MSET K V K V", "MSETNX K V K V", "DEL K K", "UNLINK K K K", "EXISTS K K K", "MGET K K K", "EVAL S 3 K K K"}
	plain := []string{
		"SET K V PX 55", "SET K V KEEPTTL", "INCR K", "APPEND K V", "GETDEL K", "HSET K V V", "HDEL K V", "HGETALL K", "RPUSH K V", "LPOP K", "SADD K V", "SMEMBERS K",
		"ZADD K V V", "ZPOPMIN K", "PEXPIRE K 35", "PEXPIRE K -1", "PERSIST K", "PTTL K", "TYPE K", "XADD K 1-* f v", "HPEXPIRE K 45 FIELDS 1 V", "RPUSH K BIG BIG",
	}
	spanned, unfit := 0, 0
	for seed := range uint64(40) {
		random, apart, together := rand.New(rand.NewPCG(seed, 1)), newCities(t), newCities(t)
		draw := func(forms []string) (words []string) {
			for _, word := range strings.Fields(forms[random.IntN(len(forms))]) {
				key, value := []string{"{a}", "{b}", "{b}2", "{c}"}[random.IntN(4)], fmt.Sprint(random.IntN(3))
				if drawn, is := map[string]string{"K": key, "V": value, "-": "", "S": script, "BIG": strings.Repeat("x", 3000)}[word]; is {
					word = drawn
				}
				words = append(words, word)
			}
			return words
		}
		inOneSlot := func(words []string) (moved []string) {
			for _, word := range words {
				if strings.HasPrefix(word, "{") {
					word = "{a}" + word
				}
				moved = append(moved, word)
			}
			return moved
		}
		for step := range 300 {
			apart.pass(10)
			together.pass(10)
			words := draw([][]string{spanning, plain}[random.IntN(2)])
			for range random.IntN(2) * 3 {
				words = slices.Concat(words, []string{";"}, draw(slices.Concat(spanning, plain)))
			}
			got := apart.run(words...)
			if bytes.Equal(got, errorReply(errUnfitCopy)) {
				unfit++
			} else if want := together.run(inOneSlot(words)...); !bytes.Equal(got, want) {
				t.Fatalf("seed %d, step %d: %.40q got %.200q, want %.200q", seed, step, words, got, want)
			}
			for _, key := range []string{"{a}", "{b}", "{b}2", "{c}"} {
				look := []string{"TYPE", key, ";", "PTTL", key, ";", "MGET", key}
				if got, want := apart.run(look...), together.run(inOneSlot(look)...); !bytes.Equal(got, want) {
					t.Fatalf("seed %d, step %d: after %.40q, %s is %q, want %q", seed, step, words, key, got, want)
				}
			}
		}
		spanned += int(apart.deals)
		for _, g := range []*group{apart.a, apart.b} {
			if records := g.count(keyspace.SpaceRecord); g.count(keyspace.SpaceLoans) > 0 || int64(records) != g.machine.KeyCount() || len(g.machine.loans.open) > 0 {
				t.Errorf("seed %d: a group has loans left, or counts %d of its %d records", seed, g.machine.KeyCount(), records)
			}
		}
	}
	if t.Logf("%d deals, of which %d were refused", spanned, unfit); unfit == 0 || unfit > spanned/2 {
		t.Error("too few requests were compared, or none was refused")
	}
}

func TestALentKeyPostponesWhateverNeedsIt(t *testing.T) {
	c := newCities(t)
	c.want("OK", "SET", "{b}driver", "free")
	d, run := c.lend("MCAS", "{a}trip", "", "7", "{b}driver", "free", "42")
	c.b.open(c.b.snapshot())
	other := NewDeal(d.command)
	other.ID = InternalID(c.b.now, 3, 1)
	script := mustPrepare(t, "EVAL", "redis.call('SET', '{b}x', 1) redis.pcall('GET', '{b}driver') return 1", "1", "{b}x")
	for _, req := range []Request{mustPrepare(t, "GET", "{b}driver"), mustPrepare(t, "MSET", "{b}x", "1", "{b}driver", "x"), mustPrepare(t, "FLUSHALL"), script, other.Lend(0)} {
		if c.b.stamp(&req); c.b.apply(req).Postponed != Lent {
			t.Errorf("%q was not postponed", req.Body)
		}
	}
	c.b.want("0", "EXISTS", "{b}x")
	if reply := c.send(Batch([]Request{mustPrepare(t, "INCR", "{b}y"), mustPrepare(t, "DEL", "{b}driver"), mustPrepare(t, "INCR", "{b}y")})); string(reply) != "*1\r\n:1\r\n" {
		t.Errorf("a batch got %q; want it to end before the lent key", reply)
	}
	crossing, _ := prepareAnywhere([]string{"MSET", "{b}driver", "x", "{c}z", "x"})
	_, crossingRun := c.lendFor(crossing)
	if c.b.stamp(&crossingRun); c.b.apply(crossingRun).Postponed != Lent {
		t.Error("a Run used a key of its home that was lent")
	}
	_, outcome := ReadRun(c.send(run))
	c.giveBack(d, outcome)
	c.want(`"42"`, "GET", "{b}driver")
}

func TestADealHasOneFate(t *testing.T) {
	home := uint16(cluster.Slot([]byte("a")))
	for name, wait := range map[string]time.Duration{"at once": 0, "once the record of the Cancel is gone": 5 * time.Minute} {
		c := newCities(t)
		d, run := c.lend("MSET", "{a}trip", "7", "{b}driver", "42")
		outcome, _ := ReadCancel(c.send(CancelDeal(home, d.ID)))
		c.pass(wait.Milliseconds())
		if reply, _ := ReadRun(c.send(run)); reply != nil || len(outcome.Slots()) > 0 {
			t.Errorf("%s, a cancelled deal ran: %q", name, reply)
		}
		c.giveBack(d, outcome)

		d, run = c.lend("MSET", "{a}trip", "8", "{b}driver", "43")
		c.send(run)
		c.a.want("OK", "FLUSHALL")
		c.pass(wait.Milliseconds())
		outcome, _ = ReadCancel(c.send(CancelDeal(home, d.ID)))
		c.giveBack(d, outcome)
		c.want(`"43"`, "GET", "{b}driver")

		c.want("OK", "SET", "{b}driver", "later")
		next, _ := c.lend("MGET", "{a}trip", "{b}driver")
		if c.giveBack(d, outcome); !c.b.machine.HasLentKeys() {
			t.Errorf("%s, a late Return ended another deal's loan", name)
		}
		c.giveBack(next, Outcome{})
		c.want(`"later"`, "GET", "{b}driver")
	}
}

func TestARetryInAnotherDealGetsTheFirstReply(t *testing.T) {
	c := newCities(t)
	assign := []string{"ONCE", clientID(c.a.now, 1), "MCAS", "{a}trip", "", "7", "{b}driver", "", "42"}
	c.want("1", assign...)
	c.want("2", "DEL", "{a}trip", "{b}driver")
	c.want("1", assign...)
	c.want("0", "EXISTS", "{a}trip", "{b}driver")
	req, _ := prepareAnywhere(assign)
	if d := NewDeal(req); string(ReadProbe(c.send(d.Probe()))) != ":1\r\n" {
		t.Error("a probe missed the first reply")
	}
}

func TestOnlyALenderJudgesExpiry(t *testing.T) {
	c := newCities(t)
	c.want("OK", "SET", "{b}n", "1", "PXAT", fmt.Sprint(c.b.now+100))
	c.a.now += 1000
	c.want("[1, 2]", "INCR", "{a}n", ";", "INCR", "{b}n")
	c.want(`"2"`, "GET", "{b}n")

	c.want("OK", "SET", "{b}n", "1", "PX", "100")
	d, run := c.lend("INCR", "{a}n", ";", "INCR", "{b}n")
	c.pass(60)
	_, outcome := ReadRun(c.send(run))
	c.giveBack(d, outcome)
	c.want("40", "PTTL", "{b}n")
	d, run = c.lend("INCR", "{a}n", ";", "INCR", "{b}n")
	c.pass(60)
	_, outcome = ReadRun(c.send(run))
	c.giveBack(d, outcome)
	c.want("0", "EXISTS", "{b}n")
}

func TestLimitsOfADeal(t *testing.T) {
	c := newCities(t)
	var slots, keys []string
	for i := range maxBorrowedKeys + 1 {
		slots, keys = append(slots, fmt.Sprint(i)), append(keys, fmt.Sprint("{b}", i))
	}
	large := strings.Repeat("x", maxDealBytes/2+1)
	c.want("0", slices.Concat([]string{"DEL"}, slots[:maxDealSlots])...)
	c.want("0", slices.Concat([]string{"DEL", "{a}"}, keys[1:], keys[1:])...)
	for _, words := range [][]string{slices.Concat([]string{"DEL"}, slots[:maxDealSlots+1]), slices.Concat([]string{"DEL", "{a}"}, keys), {"MSET", "{a}", large, "{b}", large},
		{"SET", "{a}", large, ";", "SET", "{b}", large}} {
		if _, refusal := prepareAnywhere(words); !bytes.Equal(refusal, errorReply(errDealSize)) {
			t.Errorf("%.20q got %q", words, refusal)
		}
	}
	c.want("-"+string(errCrossSlot), "RENAME", "{a}", "{b}")
	c.want("-"+string(errSlotInScript), "EVAL", "return redis.call('GET', '{b}undeclared')", "2", "{a}", "{b}")
	c.want("OK", "MSET", "{b}1", large, "{b}2", large)
	c.want("-"+string(errUnfitCopy), "MGET", "{a}", "{b}1", "{b}2")
	c.want("0", "MCAS", "{a}", "", "x", "{b}1", large, "x", "{b}2", "", "x")
	c.want("-"+string(errUnfitCopy), "SET", "{a}", "x", ";", "XADD", "{b}stream", "*", "f", "v")
	c.want("2", "DEL", "{a}", "{b}1", "{b}2", "{b}stream")
}

func TestAGroupTakesOnlySoManyLoans(t *testing.T) {
	c := newCities(t)
	var first *Deal
	for i := range maxOpenLoans {
		if d, _ := c.lend("DEL", "{a}", fmt.Sprint("{b}", i)); i == 0 {
			first = d
		}
	}
	req, _ := prepareAnywhere([]string{"DEL", "{a}", "{b}"})
	d := NewDeal(req)
	if reply := c.send(d.Lend(0)); !bytes.Equal(reply, errorReply(errManyLoans)) {
		t.Errorf("one more got %q", reply)
	}
	c.giveBack(first, Outcome{})
	c.want("0", "DEL", "{a}", "{b}")
}

func TestFullDisksJudgeADealByItsCommand(t *testing.T) {
	c := newCities(t)
	for want, words := range map[Growth][]string{Adds: {"MSET", "{a}", "1", "{b}", "1"}, Removes: {"DEL", "{a}", "{b}"}} {
		d, run := c.lend(words...)
		_, outcome := ReadRun(c.send(run))
		lend, back := d.Lend(0), ReturnLoan(d.Lenders()[0], d.ID, outcome)
		if c.send(back); lend.Growth() != want || run.Growth() != want || back.Growth() != Removes {
			t.Errorf("the steps of %s grow by %d, %d and %d", words[0], lend.Growth(), run.Growth(), back.Growth())
		}
	}
}

func TestAGroupBelowTheSixthLevelKnowsNoStep(t *testing.T) {
	g := newGroupAt(t, level.Fifth)
	req, _ := prepareAnywhere([]string{"DEL", "{a}", "{b}"})
	d := NewDeal(req)
	for _, step := range []Request{d.Probe(), d.Lend(0), d.Run(Borrowed{}), CancelDeal(0, d.ID), ReturnLoan(0, d.ID, Outcome{})} {
		if reply := g.submit(step); !bytes.Equal(reply, errorReply(errMalformed)) {
			t.Errorf("%q got %q", step.Body, reply)
		}
	}
	if ids := g.count(keyspace.SpaceInternalID); ids != 4 {
		t.Errorf("%d of the four writes were recorded", ids)
	}
}

func TestStepsNameTheEntriesThatTheyFollow(t *testing.T) {
	c := newCities(t)
	c.a.machine.BeginEntry(Place{Term: 1, Index: 10})
	c.b.machine.BeginEntry(Place{Term: 1, Index: 20})
	d, run := c.lend("MSET", "{a}", "1", "{b}", "1")
	_, outcome := ReadRun(c.send(run))
	back := ReturnLoan(d.Lenders()[0], d.ID, outcome)
	cause, _ := ReadReturn(c.send(back))
	var got []string
	for _, step := range []Request{d.Lend(0), run, back, ForgetOutcomes([]LoanID{{run.Slot, d.ID}}, cause)} {
		step.Follows(2, func(g cluster.GroupID, index uint64) { got = append(got, fmt.Sprint(g, ":", index)) })
	}
	if want := []string{"0:20", "1:10", "0:20"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

// A leader holds a read back only for the uncommitted entries whose scopes overlap its own.
func TestStepsOfADealHoldBackReadsOfTheirKeys(t *testing.T) {
	c := newCities(t)
	d, run := c.lend("MSET", "{a}trip", "7", "{b}driver", "42")
	if !slices.Contains(d.Lend(0).Keys, keyspace.Hash([]byte("{b}driver"))) || !slices.Contains(run.Keys, keyspace.Hash([]byte("{a}trip"))) {
		t.Errorf("the Lend names %v, and the Run %v", d.Lend(0).Keys, run.Keys)
	}
	for _, words := range [][]string{{"EVAL", "return 1", "2", "{a}", "{b}1"}, {"SET", "{a}", "1", ";", "EVAL", "return 1", "2", "{a}", "{b}2"}} {
		if _, run := c.lend(words...); run.Scope != WholeSlot {
			t.Errorf("the Run of %q has the scope %d", words, run.Scope)
		}
	}
}

func TestAKeyIsNotToldToHaveExpiredWhileADealMaySeeIt(t *testing.T) {
	for command, want := range map[string]string{"PERSIST": "set {b}offer", "DEL": "del {b}offer", "INCR": "expired {b}offer", "GET": "expired {b}offer"} {
		c := newCities(t)
		c.want("OK", "SET", "{b}offer", "1", "PX", "100")
		events, _ := cluster.ParseEvents("EA")
		c.b.machine.SetNotify(events)
		d, run := c.lend("INCR", "{a}n", ";", command, "{b}offer")
		c.pass(1000)
		if c.b.settle(); len(c.b.takeEvents()) > 0 {
			t.Errorf("%s: there was an event while the key was lent", command)
		}
		_, outcome := ReadRun(c.send(run))
		c.giveBack(d, outcome)
		c.pass(1000)
		c.b.settle()
		if got := c.b.takeEvents(); !slices.Equal(got, []string{want}) {
			t.Errorf("%s: the events are %q, want %q", command, got, want)
		}
	}
}
