package kv

import (
	"fmt"
	"sort"
	"testing"

	"github.com/tarrow/holdfast/internal/level"
)

// withHeavyKeys returns groups of the sixth level, and the keys of a command that borrows as many as it may..
func withHeavyKeys(t *testing.T) (_ *cities, keys []string) {
	c := newCitiesAt(t, level.Sixth)
	for i := range maxBorrowedKeys {
		keys = append(keys, fmt.Sprintf("{b}%0900d", i))
		c.want("", "SETRANGE", keys[i], fmt.Sprint(46*MaxValue/(maxBorrowedKeys-1)), "x")
		c.want("1", "EXPIRE", keys[i], "1000")
	}
	return c, append([]string{"{a}"}, keys...)
}

// H1100.
func TestRaisingTheLevelFreesALoanWhoseReturnDidNotFit(t *testing.T) {
	c, keys := withHeavyKeys(t)
	d, run := c.lend(append([]string{"DEL"}, keys...)...)
	_, outcome := ReadRun(c.send(run))
	if c.giveBack(d, outcome); !c.b.machine.HasLentKeys() {
		t.Fatal("the Return fitted at the sixth level, whose entries must not change")
	}
	c.b.check(c.b.machine.Raise(level.Seventh))
	c.giveBack(d, outcome)
	c.b.want("0", "DBSIZE")
}

func TestTheHeaviestLendThatIsNotRefusedCanBeReturned(t *testing.T) {
	c, keys := withHeavyKeys(t)
	command, _ := prepareAnywhere(append([]string{"DEL"}, keys...))
	lendWith := func(size int) (d *Deal, run Request, refused bool) {
		for _, key := range keys[1:3] {
			c.want("OK", "SET", key, string(make([]byte, size)), "KEEPTTL")
		}
		d, run = c.lendFor(command)
		lend := d.Lend(0)
		return d, run, c.b.machine.RefusalOfHeavyLend(&lend, c.b.machine.alone.Spent()) != nil
	}
	const step = 16 << 10
	least := sort.Search(46*MaxValue/maxBorrowedKeys/step, func(steps int) bool {
		d, _, refused := lendWith(steps * step)
		c.giveBack(d, Outcome{})
		return refused
	})
	d, run, refused := lendWith(max(0, least-1) * step)
	_, outcome := ReadRun(c.send(run))
	if c.giveBack(d, outcome); refused || c.b.machine.HasLentKeys() {
		t.Errorf("refused: %v; still lent: %v", refused, c.b.machine.HasLentKeys())
	}
}

func TestWhatFinishesAdmittedWork(t *testing.T) {
	command, _ := prepareAnywhere([]string{"DEL", "{a}", "{b}"})
	d := NewDeal(command)
	for want, requests := range map[bool][]Request{
		true: {
			ReturnLoan(1, d.ID, Outcome{}), CancelDeal(1, d.ID), ForgetOutcomes([]LoanID{{}}, nil), TrimOutbox(nil),
			moveStep{verb: stepDeliver, number: 1}.request(), moveStep{verb: stepForget}.request(), moveStep{verb: stepDrop}.request(),
		},
		false: {d.Lend(0), d.Run(Borrowed{}), mustPrepare(t, "DEL", returnName), moveStep{verb: stepDeliver}.request(), moveStep{verb: stepRelease}.request()},
	} {
		for _, req := range requests {
			if req.FinishesAdmittedWork() != want {
				t.Errorf("%q: want %v", req.Body, want)
			}
		}
	}
}

// H1110.
func TestADealMayReplyWithAsMuchAsOneSlot(t *testing.T) {
	c, commands := newCities(t), []string{"GET", "{a}"}
	c.want("1000000", "SETRANGE", "{a}", "999999", "x")
	for range 7 {
		commands = append(commands, ";", "GET", "{a}")
	}
	c.want("[", append(commands, ";", "INCR", "{a}n")...)
	c.want("[", append(commands, ";", "INCR", "{b}n")...)
}
