package loan

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/kv"
)

// The burst arrives within one patience, so the Keeper has not yet found its home silent.
func TestOneHomeCannotUseUpALendersLoans(t *testing.T) {
	const burst = 10_000
	w := newWorld(t)
	offer := func(command string) (refusal string) {
		lend := w.lendOf(command)
		if w.keeper.Takes(entry.Route{}, &lend) {
			return "the Keeper has not let it through"
		} else if reply := w.apply(lend).Reply; !new(kv.Borrowed).Add(reply) {
			return strings.TrimSpace(string(reply))
		}
		return ""
	}
	if refusal := offer("MSET c 1 d 1"); refusal != "" {
		t.Fatalf("before the burst: %s", refusal)
	}
	for i := range burst {
		offer(fmt.Sprintf("MSET dead 1 {b}%d 1", i))
	}
	var symptom error
	if refusal := offer("MSET c 1 e 1"); strings.Contains(refusal, "too many unfinished commands") {
		symptom = fmt.Errorf("a command of another home got %q", refusal)
	} else if refusal != "" {
		t.Fatal(refusal)
	}
	knownbug.Expect(t, "H1401", symptom)
}

// This shows the cause of a collapse, which itself takes saturated processors. An overloaded group has shed the first Lend.
func TestACommandThatIsShedCostsNoFurtherSteps(t *testing.T) {
	w := newWorld(t)
	w.submit("DEL a b c d e f g h i j k l m n o p")
	w.fail(Refused)
	logged := 0
	for ; len(w.sent) > 0; logged++ {
		w.deliver()
	}
	if w.fate != Refused || w.keeper.Report() != (Report{}) {
		t.Fatalf("the client got %q, and %+v are left", w.reply, w.keeper.Report())
	}
	var symptom error
	if logged > 0 {
		symptom = knownbug.UpTo(29, logged, fmt.Errorf("%d steps were logged for a command that was refused at its first", logged))
	}
	knownbug.Expect(t, "H1405", symptom)
}

// This shows one cause of an unfair share. The host gives a user to the steps that go through the Client, and to no other.
func TestTheStepsThatEndACommandCountForItsUser(t *testing.T) {
	w, req := newWorld(t), prepare("MSET a 1 b 2 c 3")
	req.User = 7
	for w.borrower.Submit(req, client{w}); w.reply == ""; {
		w.deliver()
	}
	w.expect("return return")
	var symptom error
	if user := w.sent[0].User; user != req.User {
		symptom = fmt.Errorf("the Returns of user %d's command are sent as those of user %d", req.User, user)
	}
	knownbug.Expect(t, "H1406", symptom)
}
