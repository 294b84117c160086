package sim

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/guard"
	"github.com/tarrow/holdfast/internal/knownbug"
)

// These tests show open bugs of the commands that span slots. Each costs time or a refusal, and no answer.

func TestALenderThatIsDownHoldsNoKeyOfAHealthyGroup(t *testing.T) {
	b := newBorder(t, Options{})
	shared := "shared"
	for i := 0; b.Config.Slots().GroupOf(cluster.Slot([]byte(shared))) != 0; i++ {
		shared = fmt.Sprint("shared", i)
	}
	for _, n := range voters(b.Cluster, 1) {
		n.Crash()
	}
	b.Run(5 * time.Second)
	b.outsider.Submit("MSET", b.trip, "1", shared, "1", b.driver, "1")
	b.Run(20 * time.Millisecond)
	knownbug.Expect(t, "H1400", heldByALoan(t, b.Leader(0).Ask("GET", shared)))
}

// heldByALoan judges a call whose own group is sound, and would answer it in a few milliseconds.
func heldByALoan(t *testing.T, call *Call) error {
	t.Helper()
	refusal := refusedAs(t, "-TRYAGAIN a key is lent", call)
	if wait := call.EndedAt - call.BeganAt; refusal == nil && wait > 100*time.Millisecond {
		return fmt.Errorf("%v waited %v", call, wait)
	}
	return refusal
}

func TestFullDisksServeAReadAcrossSlots(t *testing.T) {
	b := newBorder(t, Options{})
	for _, n := range b.nodes {
		d := n.Disk()
		d.Full, d.Fuller = true, guard.NoRewrites-guard.Full
		n.SetDisk(d)
	}
	b.Run(time.Second)
	const script = "return redis.call('EXISTS', KEYS[1], KEYS[2])"
	for _, words := range [][]string{{"EVAL_RO", script, "2", b.trip, b.trip}, {"DEL", b.trip, b.driver}} {
		if reply := b.outsider.Ask(words...).Reply; reply != ":0\r\n" {
			t.Fatalf("%s got %q", words[0], reply)
		}
	}
	knownbug.Expect(t, "H1403", refusedAs(t, "-OOM", b.outsider.Ask("EVAL_RO", script, "2", b.trip, b.driver)))
}

// refusedAs returns the known refusal, if a call has got it. Any other failure fails the test.
func refusedAs(t *testing.T, known string, call *Call) error {
	if t.Helper(); strings.HasPrefix(call.Reply, known) {
		return errors.New(strings.TrimSpace(call.Reply))
	} else if !call.Served() {
		t.Fatalf("%v got %q", call, call.Reply)
	}
	return nil
}

// The pattern does not match the lent key, so no outcome of its command could change the answer.
func TestAGroupCanBeListedWhileOneKeyIsLentToAHomeThatIsDown(t *testing.T) {
	b := newBorder(t, Options{})
	b.assign()
	b.awaitLoan()
	for _, n := range voters(b.Cluster, 0) {
		n.Crash()
	}
	scan := b.Leader(1).submit(1, single("KEYS", "other*"))
	b.RunUntil(AnswerWithin, func() bool { return scan.Ended })
	knownbug.Expect(t, "H1420", refusedAs(t, "-TRYAGAIN a key is lent", scan))
}

// Every link between the groups' voters is sound. Only the contender's node has slow ones.
func TestAClientBehindBadLinksDelaysNoWriteAtASoundMajority(t *testing.T) {
	b := newBorder(t, Options{})
	b.SetLinks(func(from, to cluster.NodeID) Link {
		if from == b.outsider.ID || to == b.outsider.ID {
			return Link{Delay: 280 * time.Millisecond}
		}
		return Link{Delay: time.Millisecond}
	})
	b.Run(5 * time.Second)
	for range 8 {
		b.outsider.Submit("MSET", b.trip, "1", b.driver, "1")
	}
	b.awaitLoan()
	b.Run(20 * time.Millisecond)
	knownbug.Expect(t, "H1419", heldByALoan(t, b.Leader(1).Ask("SET", b.driver, "2")))
}
