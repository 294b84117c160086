package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
)

// toldWithin is how long a group with a leader takes to have the subscribers of a lost message closed.
const toldWithin = 8 * time.Second

// announcing is a cluster whose scripts run in the second group, and publish through the first. Its nodes are in only one each.
type announcing struct {
	*Cluster
	t      *testing.T
	writer *Node
}

func newAnnouncing(t *testing.T) announcing {
	c := New(Options{Seed: 1, Groups: 2, Nodes: 10, Spares: 1, NoRelay: true})
	c.SetLinks(func(_, _ cluster.NodeID) Link { return Link{Delay: 5 * time.Millisecond} })
	c.ExpectRecovery(SettleWithin)
	c.Run(2 * time.Second)
	t.Cleanup(func() {
		if c.Err() != nil {
			t.Error(c.Err())
		}
	})
	return announcing{c, t, c.Node(11)}
}

func (a announcing) listen(args ...string) *subscriber {
	s := a.Leader(0).subscribe(args...)
	a.Run(200 * time.Millisecond)
	return s
}

func (a announcing) announce(command, channel string, number int) *Call {
	script := fmt.Sprintf("redis.call('INCR', KEYS[1]) redis.call('%s', '%s', '<m%d>')", command, channel, number)
	return a.writer.Submit("EVAL", script, "1", a.Tag(1)+"k")
}

// commitAndCrash ends the writer's node once its script is in the log.
func (a announcing) commitAndCrash(command, channel string) {
	a.writer.Ask("SET", a.Tag(1)+"k", "0")
	a.announce(command, channel, 1)
	a.Run(18 * time.Millisecond)
	a.writer.Crash()
	if a.Run(100 * time.Millisecond); a.Leader(1).Ask("GET", a.Tag(1)+"k").Reply != "$1\r\n1\r\n" {
		a.t.Fatal("the script did not run")
	}
}

func (a announcing) expectClosed(subscribers ...*subscriber) {
	a.t.Helper()
	for i, s := range subscribers {
		if len(s.got) > 0 || !s.gone() {
			a.t.Errorf("subscriber %d lost a committed script's message: it got %v, and closed is %t", i, s.got, s.gone())
		}
	}
}

func (a announcing) expectEmptyOutbox() {
	a.t.Helper()
	_ = a.Leader(1).process.machine(1).data.store.Scan([]byte{keyspace.SpaceOutbox}, []byte{keyspace.SpaceOutbox + 1}, func(key, _ []byte) bool {
		a.t.Errorf("the outbox still has %x", key)
		return false
	})
}

func TestTheSubscribersOfAScriptsLostMessageAreClosed(t *testing.T) {
	for name, fault := range map[string]func(announcing){
		"no other fault":      func(announcing) {},
		"its leader dies too": func(a announcing) { a.Leader(1).Crash() },
		"its group is long down": func(a announcing) {
			for _, n := range voters(a.Cluster, 1) {
				n.PowerOff()
			}
			a.Run(100 * time.Second)
			for _, n := range append(voters(a.Cluster, 1), a.writer) { // a census waits for every node
				n.Start()
			}
			a.ExpectRecovery(SettleWithin)
		},
	} {
		t.Run(name, func(t *testing.T) {
			a := newAnnouncing(t)
			plain, matching, other := a.listen("SUBSCRIBE", "news"), a.listen("PSUBSCRIBE", "n*"), a.listen("SUBSCRIBE", "other")
			a.commitAndCrash("PUBLISH", "news")
			fault(a)
			a.Run(toldWithin)
			if a.expectClosed(plain, matching); other.gone() {
				t.Error("the subscriber of another channel was closed")
			}
			a.expectEmptyOutbox()
		})
	}
}

func TestAWritersNodeThatCannotPostLosesNoMessageInSilence(t *testing.T) {
	a := newAnnouncing(t)
	channel := a.Tag(0) + "news"
	s := a.listen("SSUBSCRIBE", channel)
	for _, n := range voters(a.Cluster, 0) {
		a.SetLink(a.writer.ID, n.ID, Cut)
	}
	write := a.announce("SPUBLISH", channel, 1)
	if a.Run(toldWithin); !write.Served() {
		t.Errorf("the script got %q", write.Reply)
	}
	a.expectClosed(s)
}

func TestMessagesThatWerePostedCloseNobody(t *testing.T) {
	a := newAnnouncing(t)
	moves, channel, slot := a.WatchMoves(), a.Tag(0)+"news", a.slotOfTag(0)
	plain, sharded := a.Node(11).subscribe("SUBSCRIBE", "news"), a.Node(11).subscribe("SSUBSCRIBE", channel)
	a.Run(time.Second)
	var want []int
	for number := 1; number <= 40; number++ {
		if number == 20 {
			moves.Begin(a.Leader(0), 0, 1, slotsBetween(slot, slot))
		}
		a.announce("PUBLISH", "news", number)
		a.announce("SPUBLISH", channel, number)
		want = append(want, number)
		a.Run(300 * time.Millisecond)
	}
	a.Leader(1).Crash()
	a.Run(2 * toldWithin)
	for _, s := range []*subscriber{plain, sharded} {
		if !slices.Equal(s.got, want) || s.gone() || moves.Adopted != 1 {
			t.Errorf("after %d moves a subscriber got %v; closed is %t", moves.Adopted, s.got, s.gone())
		}
	}
	a.expectEmptyOutbox()
}

func TestAGroupThatIsDownHoldsUpNoOthersNotices(t *testing.T) {
	a := newAnnouncing(t)
	channel := a.Tag(1) + "news"
	s := a.Leader(1).subscribe("SSUBSCRIBE", channel)
	for _, n := range voters(a.Cluster, 0) {
		n.Crash()
	}
	for number := range 5 {
		a.announce("PUBLISH", "news", number)
	}
	a.Run(toldWithin)
	a.commitAndCrash("SPUBLISH", channel)
	a.Run(2 * toldWithin)
	a.expectClosed(s)
	for _, n := range voters(a.Cluster, 0) {
		n.Start()
	}
	a.ExpectRecovery(SettleWithin)
	a.Run(toldWithin)
	a.expectEmptyOutbox()
}
