package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/level"
)

func (b border) slowLinks(delay time.Duration) {
	b.SetLinks(func(_, _ cluster.NodeID) Link { return Link{Delay: delay} })
	b.Run(3 * time.Second)
}

// scanLender asks for one page, which begins at the lender's slot.
func (b border) scanLender(via *Node) *Call {
	return via.submit(everyGroup, single("SCAN", fmt.Sprint(uint64(keyspace.SlotStart(b.slotOfTag(1)))), "COUNT", "1000"))
}

// keepSending has a client send one request after another.
func (b border) keepSending(send func() *Call, ended func(*Call)) {
	call := send()
	call.Done = func() {
		ended(call)
		b.After(0, func() { b.keepSending(send, ended) })
	}
}

// H1108. Leases are renewed from another home just before they end. Those that are not renewed make some pages need the log.
func TestAScanListsALeaseThatIsRenewedAcrossSlots(t *testing.T) {
	for _, at := range []level.Level{level.Sixth, level.Newest} {
		b := newBorder(t, Options{Level: at})
		b.slowLinks(10 * time.Millisecond)
		var scans []*Call
		for _, n := range voters(b.Cluster, 1) {
			b.keepSending(func() *Call { return b.scanLender(n) }, func(scan *Call) { scans = append(scans, scan) })
		}
		sets, renewals := map[string]*Call{}, map[string]*Call{}
		for i := range 200 {
			key := fmt.Sprintf("%s%d.", b.driver, i)
			sets[key] = b.Leader(1).Submit("SET", key, "1", "PX", "300")
			b.After(200*time.Millisecond+b.upTo(100*time.Millisecond), func() {
				renewals[key] = b.outsider.submit(0, operation{commands: [][]string{{"MULTI"}, {"INCR", b.trip}, {"PERSIST", key}, {"EXEC"}}})
			})
			b.Run(25 * time.Millisecond)
		}
		b.Run(time.Second)
		for key, renewal := range renewals {
			for _, scan := range scans {
				isLive := strings.HasSuffix(renewal.Reply, ":1\r\n") && scan.BeganAt > sets[key].EndedAt
				if !scan.Served() || isLive && !strings.Contains(scan.Reply, key) {
					t.Fatalf("at level %d, a scan got %.60q, without %s", at, scan.Reply, key)
				}
			}
		}
	}
}

// H1109. The client's node dies once it has its reply, so that the loan stays.
func TestAScanWaitsForALoanWhileAnotherSlotMoves(t *testing.T) {
	b := newBorder(t, Options{})
	b.assign()
	b.RunUntil(time.Second, func() bool { return openLoans(b.Cluster).Outcomes > 0 })
	b.outsider.PowerOff()
	scan, slots := b.scanLender(b.Leader(1)), new(cluster.SlotSet)
	slots.Add(cluster.Slots-1, cluster.Slots-1)
	b.Run(20 * time.Millisecond)
	b.WatchMoves().Begin(b.Leader(1), 1, 0, slots)
	if b.RunUntil(AnswerWithin, func() bool { return scan.Ended }); !strings.Contains(scan.Reply, b.driver) {
		t.Errorf("got %q", scan.Reply)
	}
}

// H1109. On slow links, the target's leader keeps the requests for a slot that it is about to adopt.
// The home and the client's node stop once the command has committed, so that the loan stays.
func TestAScanWaitsForALoanThatComesWithItsSlot(t *testing.T) {
	c := New(Options{Groups: 3, Replicas: 3, Nodes: 9})
	c.ExpectRecovery(SettleWithin)
	followers := slices.DeleteFunc(voters(c, 1), func(n *Node) bool { return n == c.Leader(1) })
	b := border{c, c.Tag(0) + "trip", c.Tag(1) + "driver", followers[0]}
	b.slowLinks(60 * time.Millisecond)
	b.assign()
	b.RunUntil(AnswerWithin, func() bool { return openLoans(c).Outcomes > 0 })
	for _, n := range append(voters(c, 0), b.outsider) {
		n.PowerOff()
	}
	moves, slots := b.WatchMoves(), new(cluster.SlotSet)
	slots.Add(b.slotOfTag(1), b.slotOfTag(1))
	moves.Begin(b.Leader(1), 1, 2, slots)
	var scans []*Call
	for end := c.now + 5*time.Second; c.now < end; c.Run(20 * time.Millisecond) {
		scans = append(scans, b.scanLender(b.Leader(2)))
	}
	if passed := slices.IndexFunc(scans, (*Call).Served); passed >= 0 || moves.Adopted == 0 {
		t.Errorf("scan %d has passed the loan, and %d moves have ended", passed, moves.Adopted)
	}
}

// H1109.
func TestACostlyScanEndsBesideASteadyLoadAcrossSlots(t *testing.T) {
	b := newBorder(t, Options{})
	b.slowLinks(10 * time.Millisecond)
	for i := range 20 {
		b.Leader(1).Ask("SETRANGE", fmt.Sprint(b.driver, "large", i), "99999", "x")
		b.keepSending(func() *Call { return b.outsider.Submit("MSET", b.trip, "1", fmt.Sprint(b.driver, i), "1") }, func(*Call) {})
	}
	if scan := b.scanLender(b.Leader(1)); !b.RunUntil(300*time.Millisecond, scan.Served) {
		t.Errorf("got %q", scan.Reply)
	}
}

// The sweep rests after the first key, so only the scan's own entry can declare that the second has expired.
func TestAScanLeavesOutAKeyThatNoEntryHasSeenExpire(t *testing.T) {
	b := newBorder(t, Options{})
	b.outsider.Ask("SET", b.driver+"1", "1", "PX", "100")
	b.outsider.Ask("SET", b.driver+"2", "1", "PX", "250")
	b.Run(270 * time.Millisecond)
	if scan := b.scanLender(b.outsider); !b.RunUntil(20*time.Millisecond, scan.Served) || strings.Contains(scan.Reply, b.driver) {
		t.Errorf("got %q", scan.Reply)
	}
}
