package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/admission"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/guard"
	"github.com/tarrow/holdfast/internal/level"
)

// H1100. Fifty such values are just too much work for a Return of the sixth level, and not for its Lend.
func TestLoansOfTheHeaviestKeysEnd(t *testing.T) {
	for at, want := range map[level.Level]string{level.Sixth: "-ERR command or transaction is too much work", level.Newest: ":50"} {
		b := newBorder(t, Options{Level: at})
		del := []string{"DEL", b.trip}
		for i := range 50 {
			del = append(del, fmt.Sprint(b.driver, i))
			b.Leader(1).Ask("SETRANGE", del[2+i], "999999", "x")
		}
		once := []string{"ONCE", (&Clients{cluster: b.Cluster}).requestID()} // whose refusal the sixth level cannot record
		if reply := b.outsider.Ask(append(once, del...)...).Reply; !strings.HasPrefix(reply, want) {
			t.Errorf("at level %d, the DEL got %q", at, reply)
		}
		expectNoLoans(b.Cluster, 5*time.Second)
		if reply := b.outsider.Ask(del[:len(del)-1]...).Reply; reply != map[level.Level]string{level.Sixth: ":49\r\n", level.Newest: ":0\r\n"}[at] {
			t.Errorf("at level %d, a DEL of one key less then got %q", at, reply)
		}
		expectNoLoans(b.Cluster, 5*time.Second)
	}
}

// H1102. A home of the sixth level may delete such a hash.
func TestLoansAreNotMadeForAFieldsTTL(t *testing.T) {
	b := newBorder(t, Options{Level: level.Sixth})
	call := b.outsider.submit(0, operation{commands: [][]string{{"MULTI"}, {"INCR", b.trip}, {"HEXPIRE", b.driver, "8", "FIELDS", "1", "f"}, {"EXEC"}}})
	if b.RunUntil(AnswerWithin, func() bool { return call.Ended }); !strings.Contains(call.Reply, "-CROSSSLOT") {
		t.Errorf("got %q", call.Reply)
	}
}

// H1101. The client's node dies, so that the loan needs a Cancel at the home as well as a Return.
func TestLoansEndOnDisksThatRefuseDeletions(t *testing.T) {
	b := newBorder(t, Options{})
	b.assign()
	b.awaitLoan()
	b.RunUntil(time.Second, func() bool { return openLoans(b.Cluster).Outcomes > 0 })
	b.outsider.PowerOff()
	for _, n := range b.nodes {
		d := n.Disk()
		d.Full, d.Fuller = true, guard.NoDeletions-guard.Full
		n.SetDisk(d)
	}
	expectNoLoans(b.Cluster, 5*time.Second)
	if reply := b.Leader(1).Ask("GET", b.driver).Reply; !strings.Contains(reply, "42") {
		t.Errorf("the key that was lent gives %q", reply)
	}
}

// The Return of a large key needs a permit, as each write of the flood does.
func TestLoansEndThroughAFloodOfCostlyWrites(t *testing.T) {
	b := newBorder(t, Options{})
	leader, large := b.Leader(1), b.Tag(1)+"large"
	leader.Ask("SETRANGE", b.driver, "999999", "x")
	leader.Ask("SETRANGE", large, "999999", "x")
	b.outsider.Submit("DEL", b.trip, b.driver)
	b.awaitLoan()
	for _, n := range b.nodes { // at the home, that lets the flood arrive before the Return
		d := n.Disk()
		d.Apply = 20 * time.Millisecond
		n.SetDisk(d)
	}
	var flood []*Call
	for range 100 {
		flood = append(flood, leader.Submit("APPEND", large, "x"))
	}
	b.RunUntil(AnswerWithin, func() bool { return openLoans(b.Cluster).Loans == 0 })
	if left := len(slices.DeleteFunc(flood, (*Call).Served)); left < 50 || openLoans(b.Cluster).Loans > 0 {
		t.Errorf("the Return has not come, or has passed only %d writes", left)
	}
}

// The lender's Keeper would ask the home only after 600 ms.
func TestLoansEndThroughANodeThatHoldsAllItMay(t *testing.T) {
	b := newBorder(t, Options{})
	b.outsider.Submit("MSET", b.trip, "1", b.driver, "1", "elsewhere", "1") // the Run leaves room for one Return
	b.RunUntil(time.Second, func() bool { return openLoans(b.Cluster).Outcomes > 0 })
	for range admission.MaxHeld + 1 {
		b.outsider.Submit("GET", b.driver)
	}
	if !b.RunUntil(300*time.Millisecond, func() bool { return openLoans(b.Cluster).Loans == 0 }) {
		t.Error("the node has refused its own Return")
	}
}

// H1103.
func TestLoansOfADeadNodeDoNotWaitForASlowBystander(t *testing.T) {
	c := New(Options{Groups: 2, Replicas: 5, Nodes: 5})
	c.ExpectRecovery(SettleWithin)
	others := slices.DeleteFunc(slices.Clone(c.nodes), func(n *Node) bool { return n == c.Leader(0) || n == c.Leader(1) })
	origin, slow, driver := others[0], others[1], c.Tag(1)+"driver"
	c.SetLinks(func(from, to cluster.NodeID) Link {
		if from == slow.ID || to == slow.ID {
			return Link{Delay: 280 * time.Millisecond}
		}
		return Link{Delay: time.Millisecond}
	})
	c.Run(5 * time.Second)
	origin.Submit("MSET", c.Tag(0)+"trip", "7", driver, "42")
	border{Cluster: c}.awaitLoan()
	origin.PowerOff()
	if read := c.Leader(1).Submit("GET", driver); !c.RunUntil(1200*time.Millisecond, read.Served) {
		t.Errorf("a read of the lent key got %q", read.Reply)
	}
}

// H1104.
func TestLoansEndThoughTheLendersLeaderCannotReachTheHome(t *testing.T) {
	b := newBorder(t, Options{NoRelay: true})
	leader, home := b.Leader(1), voters(b.Cluster, 0)
	b.SetLinks(func(from, to cluster.NodeID) Link {
		if from == leader.ID && slices.Contains(home, b.Node(to)) || to == leader.ID && slices.Contains(home, b.Node(from)) {
			return Link{Loss: 1}
		}
		return Link{Delay: time.Millisecond}
	})
	b.Run(3 * time.Second)
	b.assign()
	b.awaitLoan()
	b.outsider.PowerOff()
	if read := leader.Ask("GET", b.driver); !read.Served() || b.Leader(1) != leader {
		t.Errorf("a read of the lent key got %q, or the leader has changed", read.Reply)
	}
}

// H1110. The first command is too much work for its Run, and the second for its Lend. Both would fit once the large keys are gone.
func TestLoansThatAreRefusedForGoodUseUpTheirIDs(t *testing.T) {
	b := newBorder(t, Options{})
	clients := &Clients{cluster: b.Cluster}
	del, lengths := []string{"DEL", b.trip}, [][]string{{"MULTI"}}
	for i := range 52 {
		del, lengths = append(del, fmt.Sprint(b.driver, i)), append(lengths, []string{"STRLEN", fmt.Sprint(b.driver, i)})
		b.Leader(1).Ask("SETRANGE", del[2+i], "999999", "x")
	}
	commands := [][][]string{append(lengths, []string{"ONCE", clients.requestID(), "INCR", b.trip}, []string{"EXEC"}), {append([]string{"ONCE", clients.requestID()}, del...)}}
	for range 2 {
		for _, sent := range commands {
			call := b.outsider.submit(0, operation{commands: sent})
			if b.RunUntil(AnswerWithin, func() bool { return call.Ended }); !strings.Contains(call.Reply, "too much work") {
				t.Errorf("%s got ...%q", sent[0][0], call.Reply[max(0, len(call.Reply)-80):])
			}
		}
		b.Leader(1).Ask("DEL", del[2], del[3], del[4], del[5])
	}
}
