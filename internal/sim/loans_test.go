package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/loan"
)

// TestLoansAmongFaults runs commands that span groups while anything fails, and cuts backups meanwhile. In
// some cases slots move, or the cluster begins below the sixth level.
func TestLoansAmongFaults(t *testing.T) {
	var judged, transfers, cuts, mended atomic.Int64
	sweep(t, 330, 6, func(seed int, trace io.Writer) error {
		o, theme := drawSchedule(seed, anything, anything, changingMembers, lostState)
		random := rand.New(rand.NewPCG(uint64(seed), 3))
		o.Groups, o.Nodes, o.Spares = pick(random, 2, 3, 3), max(o.Nodes, o.Replicas+o.Spares), 0
		if o.BusyReads = pick(random, 0, 1); seed%5 == 4 {
			o.Level = level.Fifth
		}
		c, faults, clients := startSchedule(o, theme, trace)
		clients.SlotsMove = true
		s, b := &spanners{Clients: clients, faults: faults}, startBackups(c)
		sets, bank := s.startSets(), s.startBank()
		b.onPause, b.onCut = faults.strikeAtStep, bank.judgeCut
		if moves := c.WatchMoves(); seed%2 == 0 {
			keepMoving(moves, &b.stopped)
		}
		c.ExpectRecovery(SettleWithin)
		for range 2 {
			faults.begin()
			c.Run(c.about(6 * time.Second))
			faults.end()
			c.Run(c.upTo(2 * time.Second))
		}
		c.ExpectRecovery(SettleWithin)
		if before := bank.transfers; !c.RunUntil(time.Minute, func() bool { return bank.transfers > before }) {
			c.Missf("no transfer was made, long after the last fault")
		}
		b.stopped, s.stopped = true, true
		c.Run(2 * AnswerWithin)
		expectNoLoans(c, 20*time.Second)
		bank.audit()
		judged.Add(int64(sets.audit()))
		clients.Audit()
		transfers.Add(int64(bank.transfers))
		cuts.Add(int64(bank.cuts))
		mended.Add(int64(bank.mended))
		return c.Err()
	})
	summarize(t, "%d answers about sets of keys, %d transfers, and %d cuts, of which %d held half a transfer", judged.Load(), transfers.Load(), cuts.Load(), mended.Load())
}

// TestLoansAmongDisputes makes the leaders' data differ. In every second case each group then has no side with a majority, until an operator keeps one.
func TestLoansAmongDisputes(t *testing.T) {
	sweep(t, 44, 2, func(seed int, trace io.Writer) error {
		c := New(Options{Seed: uint64(seed), Groups: 2, Replicas: 3, Nodes: 4, Trace: trace})
		c.ExpectRecovery(SettleWithin)
		clients := c.StartClients(100 * time.Millisecond)
		s := &spanners{Clients: clients, faults: newFaults(c, anything)}
		sets, bank := s.startSets(), s.startBank()
		for g := range cluster.GroupID(2) {
			c.Run(c.about(time.Second))
			leader := c.Leader(g)
			others := slices.DeleteFunc(voters(c, g), func(n *Node) bool { return n == leader })
			if leader.Diverge(g); seed%2 == 0 {
				others[0].Diverge(g)
			}
			c.Run(c.about(6 * time.Second))
			if err := others[1].Keep(g, others[1].ID, 1); err != nil {
				return err
			}
			c.ExpectRecovery(SettleWithin)
		}
		s.stopped = true
		c.Run(2 * AnswerWithin)
		expectNoLoans(c, 20*time.Second)
		bank.audit()
		sets.audit()
		clients.Audit()
		return c.Err()
	})
}

func openLoans(c *Cluster) (all loan.Report) {
	for g := range cluster.GroupID(c.Config.Groups) {
		if leader := c.Leader(g); leader == nil {
			all.Loans++
		} else {
			status, _ := leader.Status(g)
			all.Loans, all.Outcomes = all.Loans+status.Loans.Loans, all.Outcomes+status.Loans.Outcomes
		}
	}
	return all
}

func expectNoLoans(c *Cluster, within time.Duration) {
	for end := c.now + within; openLoans(c) != (loan.Report{}) && c.Err() == nil; c.Run(50 * time.Millisecond) {
		if c.now > end {
			c.Missf("%v after the last command, these are open: %+v", within, openLoans(c))
		}
	}
}

// border is two groups with no node in common, a key in each, and a node that is in neither.
type border struct {
	*Cluster
	trip, driver string
	outsider     *Node
}

func newBorder(t *testing.T, o Options) border {
	o.Groups, o.Replicas, o.Nodes, o.Spares = 2, 3, 6, 1
	c := New(o)
	t.Cleanup(func() {
		if c.Err() != nil {
			t.Error(c.Err())
		}
	})
	c.ExpectRecovery(SettleWithin)
	b := border{c, c.Tag(0) + "trip", c.Tag(1) + "driver", c.Node(7)}
	c.RunUntil(SettleWithin, func() bool { return b.outsider.Ask("GET", b.trip).Served() && b.outsider.Ask("GET", b.driver).Served() })
	b.outsider.Ask("MGET", b.trip, b.driver)
	c.Run(100 * time.Millisecond)
	return b
}

func (b border) assign() *Call { return b.outsider.Submit("MCAS", b.trip, "", "7", b.driver, "", "42") }

func (b border) awaitLoan() {
	if !b.RunUntil(time.Second, func() bool { return openLoans(b.Cluster).Loans > 0 }) {
		b.Failf("nothing was lent")
	}
}

// TestLoansEndWhoeverDies kills the client's node, or either leader, at each moment of an assignment.
func TestLoansEndWhoeverDies(t *testing.T) {
	const moments, step = 24, 500 * time.Microsecond
	fates := map[string]int{}
	for i := range 3 * moments {
		b := newBorder(t, Options{Seed: uint64(i)})
		victim, call := []*Node{b.outsider, b.Leader(0), b.Leader(1)}[i/moments], b.assign()
		b.Run(time.Duration(i%moments) * step)
		victim.PowerOff()
		survivor := b.nodes[slices.IndexFunc(b.nodes, (*Node).Running)]
		b.RunUntil(AnswerWithin, func() bool { return call.Ended })
		driver, trip := survivor.Ask("GET", b.driver), survivor.Ask("GET", b.trip)
		fate := fmt.Sprint(values(trip.Reply), values(driver.Reply))
		if fates[fate]++; !driver.Served() || fate != "[7] [42]" && (fate != "[] []" || call.Served()) || victim != b.outsider && !call.Served() {
			t.Errorf("%s died after %v: the reply is %q, the trip %q and the driver %q", victim.Name, time.Duration(i%moments)*step, call.Reply, trip.Reply, driver.Reply)
		}
		expectNoLoans(b.Cluster, 5*time.Second)
	}
	if len(fates) != 2 {
		t.Errorf("the fates were %v; want some of each", fates)
	}
}

func TestLoansHoldOnlyTheirKeysWhileTheHomeIsDown(t *testing.T) {
	b := newBorder(t, Options{})
	call := b.assign()
	b.awaitLoan()
	for _, n := range voters(b.Cluster, 0) {
		n.Crash()
	}
	via, other := b.Leader(1), b.Tag(1)+"other"
	waiting := []*Call{via.Submit("GET", b.driver), b.outsider.Submit("SET", b.driver, "x"), via.submit(1, single("DBSIZE")), via.submit(1, single("FLUSHALL"))}
	if set := via.Submit("SET", other, "x"); !b.RunUntil(50*time.Millisecond, set.Served) {
		t.Errorf("a write of another key got %q", set.Reply)
	}
	b.Run(AnswerWithin)
	for _, w := range waiting {
		if !strings.HasPrefix(w.Reply, "-TRYAGAIN a key is lent") {
			t.Errorf("%v got %q", w, w.Reply)
		}
	}
	if again := via.Submit("GET", b.driver); !b.RunUntil(50*time.Millisecond, again.Refused) {
		t.Errorf("a read of a key that has long been lent got %q", again.Reply)
	}
	more := b.outsider.Submit("MSET", b.trip, "8", other, "y")
	b.Run(100 * time.Millisecond)
	if status, _ := via.Status(1); !more.Refused() || status.Loans.Loans != 1 || status.Loans.Oldest < AnswerWithin || status.Loans.Borrower != 0 {
		t.Errorf("a further command got %q, and the lender says %+v", more.Reply, status.Loans)
	}
	for _, n := range voters(b.Cluster, 0) {
		n.Start()
	}
	b.ExpectRecovery(SettleWithin)
	expectNoLoans(b.Cluster, 5*time.Second)
	if got := values(via.Ask("MGET", b.trip, b.driver, other).Reply); call.Served() || !slices.Equal(got, []string{"", "", "x"}) {
		t.Errorf("the assignment got %q, and left %q", call.Reply, got)
	}
}

// TestLoansLetEveryContenderFinish has commands cross each other on two hot keys without a break, beside plain ones.
func TestLoansLetEveryContenderFinish(t *testing.T) {
	b := newBorder(t, Options{})
	third, slowest, finished := b.Tag(1)+"third", time.Duration(0), make([]int, 24)
	commands := [][]string{
		{"MSET", b.trip, "a", b.driver, "a"}, {"MSET", b.driver, "b", b.trip, "b"}, {"MSET", "elsewhere", "c", b.trip, "c", b.driver, "c"},
		{"MSET", third, "d", b.driver, "d", b.trip, "d"}, {"MGET", b.trip, b.driver}, {"GET", b.driver}, {"STRLEN", b.trip}, {"EXPIRE", b.driver, "1000"},
	}
	var contend func(i int)
	contend = func(i int) {
		call := b.nodes[i%len(b.nodes)].Submit(commands[i%len(commands)]...)
		call.Done = func() {
			if got := values(call.Reply); !call.Served() || len(got) == 2 && got[0] != got[1] {
				b.Failf("%v got %q", call, call.Reply)
			}
			finished[i], slowest = finished[i]+1, max(slowest, call.EndedAt-call.BeganAt)
			b.After(0, func() { contend(i) })
		}
	}
	for i := range finished {
		contend(i)
	}
	b.Run(5 * time.Second)
	// No timer need fire for any of them: one would take 600 ms.
	if t.Logf("the slowest took %v, and they finished %v", slowest, finished); slowest > 500*time.Millisecond || slices.Min(finished) < 10 {
		t.Error("a contender was kept waiting")
	}
}

// TestLoansEndThroughACrowd has one node hold so many requests for a lent key that they fill its gate to the lender.
func TestLoansEndThroughACrowd(t *testing.T) {
	b := newBorder(t, Options{})
	b.SetLinks(func(_, _ cluster.NodeID) Link { return Link{Delay: 10 * time.Millisecond} })
	b.Run(3 * time.Second)
	call, crowd := b.assign(), []*Call(nil)
	b.awaitLoan()
	for range 3 * core.Crowd {
		crowd = append(crowd, b.outsider.Submit("EXPIRE", b.driver, "1000"))
	}
	if !b.RunUntil(400*time.Millisecond, func() bool { return call.Served() && slices.ContainsFunc(crowd, (*Call).Served) }) {
		t.Errorf("the assignment got %q, and none of the crowd was served", call.Reply)
	}
}

func TestLoansKeepAConnectionsOrder(t *testing.T) {
	b := newBorder(t, Options{})
	call := b.outsider.submit(0, operation{commands: [][]string{
		{"SET", b.driver, "1"}, {"APPEND", b.driver, "2"}, {"MCAS", b.trip, "", "a", b.driver, "12", "3"}, {"APPEND", b.driver, "4"},
		{"APPEND", b.trip, "b"}, {"MCAS", b.driver, "34", "5", b.trip, "ab", "c"}, {"MGET", b.trip, b.driver}, {"DEL", b.trip, b.driver}, {"EXISTS", b.driver},
	}})
	b.RunUntil(AnswerWithin, func() bool { return call.Ended })
	if got, want := strings.Fields(call.Reply), strings.Fields("*9 +OK :2 :1 :2 :2 :1 *2 $1 c $1 5 :2 :0"); !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

// TestLoansAreSeenByTheWholeGroup holds back a Return, by stopping its sender once the client has its reply.
func TestLoansAreSeenByTheWholeGroup(t *testing.T) {
	for command, want := range map[string]string{"DBSIZE": ":1", "SCAN 0": "driver", "FLUSHALL": "+OK"} {
		b := newBorder(t, Options{})
		call := b.assign()
		b.awaitLoan()
		b.RunUntil(time.Second, func() bool { return openLoans(b.Cluster).Outcomes > 0 })
		b.outsider.PowerOff()
		whole := b.Leader(1).submit(1, single(strings.Fields(command)...))
		b.RunUntil(AnswerWithin, func() bool { return whole.Ended })
		if left := b.Leader(1).Ask("EXISTS", b.driver); !strings.Contains(whole.Reply, want) || (left.Reply == ":0\r\n") != (command == "FLUSHALL") {
			t.Errorf("%s got %q after the assignment's %q, and then EXISTS got %q", command, whole.Reply, call.Reply, left.Reply)
		}
	}
}

// TestLoansTakeTwiceTheWait compares the medians, through a node that is in both groups and leads neither.
func TestLoansTakeTwiceTheWait(t *testing.T) {
	for _, delay := range []time.Duration{time.Millisecond, 10 * time.Millisecond, 290 * time.Millisecond} {
		c := New(Options{Groups: 2, Replicas: 5, Nodes: 5})
		c.SetLinks(func(_, _ cluster.NodeID) Link { return Link{Delay: delay} })
		c.ExpectRecovery(SettleWithin)
		c.Run(5 * time.Second)
		via := c.nodes[slices.IndexFunc(c.nodes, func(n *Node) bool { return n != c.Leader(0) && n != c.Leader(1) })]
		var medians [2]time.Duration
		for g := range medians {
			var waits []time.Duration
			for i := range 11 {
				call := via.Ask("MCAS", fmt.Sprint(c.Tag(0), "trip", g, i), "", "7", fmt.Sprint(c.Tag(cluster.GroupID(g)), "driver", i), "", "42")
				if waits = append(waits, call.EndedAt-call.BeganAt); call.Reply != ":1\r\n" {
					t.Fatalf("%v got %q", call, call.Reply)
				}
				c.Run(c.about(10 * delay))
			}
			slices.Sort(waits)
			medians[g] = waits[len(waits)/2]
		}
		if t.Logf("with %v each way: %v in one slot, and %v across", delay, medians[0], medians[1]); medians[1] > medians[0]*22/10 {
			t.Error("that is over 2.2 times as long")
		}
	}
}

func TestLoansWaitForTheSixthLevel(t *testing.T) {
	for raised := range cluster.GroupID(2) {
		b := newBorder(t, Options{Level: level.Fifth})
		raise := func(g cluster.GroupID) {
			b.Leader(g).Do(func(h *core.Core) { _, _ = h.Replicas.RaiseLevel(g, level.Sixth, true) })
			b.Run(time.Second)
		}
		raise(raised)
		early := b.assign()
		b.Run(100 * time.Millisecond)
		if !strings.HasPrefix(early.Reply, "-CROSSSLOT") || openLoans(b.Cluster) != (loan.Report{}) {
			t.Errorf("with only group %d raised, the reply is %q, and these are open: %+v", raised, early.Reply, openLoans(b.Cluster))
		}
		raise(1 - raised)
		if late := b.assign(); !b.RunUntil(time.Second, late.Served) || late.Reply != ":1\r\n" {
			t.Errorf("with both raised, the reply is %q", late.Reply)
		}
	}
}

// TestLoansEndWhileTheirSlotMoves has commands contend for three keys, beside reads of a key that is never lent.
func TestLoansEndWhileTheirSlotMoves(t *testing.T) {
	c := New(Options{Groups: 3, Replicas: 3, Nodes: 3})
	c.ExpectRecovery(SettleWithin)
	moves, slowest := c.WatchMoves(), time.Duration(0)
	var contend func(via *Node)
	contend = func(via *Node) {
		args := []string{"MSET"}
		for _, g := range c.random.Perm(3) {
			args = append(args, c.Tag(cluster.GroupID(g))+"hot", "1")
		}
		via.Submit(args...).Done = func() { c.After(0, func() { contend(via) }) }
	}
	for i := range 6 {
		contend(c.nodes[i%3])
	}
	slots := new(cluster.SlotSet)
	slots.Add(c.slotOfTag(0), c.slotOfTag(0))
	for i := range cluster.GroupID(4) {
		moves.Begin(c.nodes[0], i%3, (i+1)%3, slots)
		for end := c.now + 2*time.Second; c.now < end; c.Run(time.Millisecond) {
			call := pick(c.random, c.nodes...).Ask("GET", c.Tag(0)+"other")
			slowest = max(slowest, call.EndedAt-call.BeganAt)
		}
	}
	if t.Logf("the slowest read took %v, among %d moves", slowest, moves.Adopted); slowest > 400*time.Millisecond || moves.Adopted < 4 || c.Err() != nil {
		t.Errorf("a read waited for a timer, or a move did not end: %v", c.Err())
	}
}
