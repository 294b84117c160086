package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/level"
)

// These tests are of the fifth level, where a script's messages are posted by its client's node. outbox_test.go has those of the sixth.

// toldWithin is how long a group with a leader takes to have the subscribers of a lost message closed.
const toldWithin = 15 * time.Second

// announcing is a cluster whose scripts run in the second group. Its nodes are in one group each, but for the writer, which is in none.
type announcing struct {
	*Cluster
	t      *testing.T
	writer *Node
}

func newAnnouncing(t *testing.T, at level.Level, delay time.Duration) announcing {
	return newAnnouncingIn(t, Options{Seed: 1, Groups: 2, Nodes: 10, Spares: 1, NoRelay: true, Level: at}, delay)
}

func newAnnouncingIn(t *testing.T, o Options, delay time.Duration) announcing {
	c := New(o)
	c.SetLinks(func(_, _ cluster.NodeID) Link { return Link{Delay: delay} })
	c.ExpectRecovery(SettleWithin)
	c.Run(2 * time.Second)
	t.Cleanup(func() {
		if c.Err() != nil {
			t.Error(c.Err())
		}
	})
	return announcing{c, t, c.nodes[o.Nodes]}
}

// listen subscribes at a group's leader.
func (a announcing) listen(g cluster.GroupID, args ...string) *subscriber {
	s := a.Leader(g).subscribe(args...)
	a.Run(500 * time.Millisecond)
	return s
}

// run sets no deadline, since the session's calls go on for as long as it has messages.
func (a announcing) run(script string) *Call {
	command := []string{"EVAL", "redis.call('INCR', KEYS[1]) " + script, "1", a.Tag(1) + "k"}
	return a.writer.submit(everyGroup, operation{commands: [][]string{command}, blocks: true})
}

func publishing(command, channel string, number int) string {
	return fmt.Sprintf("redis.call('%s', '%s', '<m%d>') ", command, channel, number)
}

// commitAndCrash ends the writer's node once its script is in the log. Links must take 5 ms.
func (a announcing) commitAndCrash(script string) {
	a.writer.Ask("SET", a.Tag(1)+"k", "0")
	a.run(script)
	a.Run(18 * time.Millisecond)
	a.writer.Crash()
	if a.Run(100 * time.Millisecond); a.Leader(1).Ask("GET", a.Tag(1)+"k").Reply != "$1\r\n1\r\n" {
		a.t.Fatal("the script did not run")
	}
}

func (a announcing) cutFrom(g cluster.GroupID, link Link) {
	for _, n := range voters(a.Cluster, g) {
		a.SetLink(a.writer.ID, n.ID, link)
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

func (a announcing) expectHeard(want []int, subscribers ...*subscriber) {
	a.t.Helper()
	for i, s := range subscribers {
		if !slices.Equal(s.got, want) || s.gone() {
			a.t.Errorf("subscriber %d got %v, and closed is %t; want %v", i, s.got, s.gone(), want)
		}
	}
}

func (a announcing) expectNotices(want int64) {
	a.t.Helper()
	if count, err := keyspace.CountNotices(a.Leader(1).process.machine(1).data.store); count != want || err != nil {
		a.t.Errorf("the outbox has %d notices; want %d; error: %v", count, want, err)
	}
}

func upTo(count int) (numbers []int) {
	for number := range count {
		numbers = append(numbers, number)
	}
	return numbers
}

func TestTheSubscribersOfAScriptsLostMessageAreClosed(t *testing.T) {
	for name, fault := range map[string]func(announcing){
		"no other fault":      func(announcing) {},
		"the node comes back": func(a announcing) { a.writer.Start() },
		"the leader dies too": func(a announcing) { a.Leader(1).Crash() },
		"the group is long down": func(a announcing) {
			for _, n := range voters(a.Cluster, 1) {
				n.PowerOff()
			}
			a.Run(30 * time.Second)
			for _, n := range append(voters(a.Cluster, 1), a.writer) { // a census waits for every node
				n.Start()
			}
			a.ExpectRecovery(SettleWithin)
		},
	} {
		t.Run(name, func(t *testing.T) {
			a := newAnnouncing(t, level.Fifth, 5*time.Millisecond)
			plain, matching, other := a.listen(0, "SUBSCRIBE", "news"), a.listen(0, "PSUBSCRIBE", "n*"), a.listen(0, "SUBSCRIBE", "other")
			otherPattern := a.listen(0, "PSUBSCRIBE", "o*")
			a.commitAndCrash(publishing("PUBLISH", "news", 1))
			fault(a)
			a.Run(toldWithin)
			a.expectClosed(plain, matching)
			later := a.listen(0, "SUBSCRIBE", "news")
			a.Run(toldWithin)
			a.expectHeard(nil, other, otherPattern, later)
			a.expectNotices(0)
		})
	}
}

// The node answers for the loss until it can post that, or dies.
func TestANodeThatCannotPostLosesNoMessageInSilence(t *testing.T) {
	for name, then := range map[string]func(announcing){
		"it is joined again": func(a announcing) { a.cutFrom(0, Link{}) },
		"it dies":            func(a announcing) { a.writer.Crash() },
	} {
		t.Run(name, func(t *testing.T) {
			a := newAnnouncing(t, level.Fifth, 5*time.Millisecond)
			near := a.Tag(1) + "news"
			far, healthy := a.listen(0, "SUBSCRIBE", "news"), a.listen(1, "SSUBSCRIBE", near)
			a.cutFrom(0, Cut)
			for number := range 20 {
				a.run(publishing("PUBLISH", "news", number) + publishing("SPUBLISH", near, number))
				a.Run(time.Second)
			}
			a.Run(toldWithin)
			a.expectNotices(1)
			then(a)
			a.Run(toldWithin)
			a.expectClosed(far)
			a.expectHeard(upTo(20), healthy)
			a.expectNotices(0)
		})
	}
}

func TestALossOfVeryManyChannelsClosesTheSubscribersOfTheirSlot(t *testing.T) {
	a := newAnnouncing(t, level.Fifth, 5*time.Millisecond)
	last, elsewhere := a.listen(0, "SUBSCRIBE", fmt.Sprintf("%0999d", 200)), a.listen(0, "SSUBSCRIBE", a.Tag(0)+"news")
	matching := a.listen(0, "PSUBSCRIBE", "*200")
	a.commitAndCrash("for i = 1, 200 do redis.call('PUBLISH', string.rep('0', 999 - #tostring(i)) .. i, '') end")
	a.Run(toldWithin)
	a.expectClosed(last, matching)
	a.expectHeard(nil, elsewhere)
}

// The messages take a round trip each, and so far longer than a notice lasts unless it is renewed.
func TestALongBacklogOfMessagesClosesNobody(t *testing.T) {
	a := newAnnouncing(t, level.Fifth, 100*time.Millisecond)
	channel, script := a.Tag(1)+"news", ""
	plain, sharded := a.listen(0, "SUBSCRIBE", "news"), a.listen(1, "SSUBSCRIBE", channel)
	for number := range 40 {
		script += publishing("PUBLISH", "news", number) + publishing("SPUBLISH", channel, number)
	}
	a.run(script)
	if a.Run(toldWithin); len(plain.got) == 40 {
		t.Fatal("there was no backlog")
	}
	a.Run(3 * toldWithin)
	a.expectHeard(upTo(40), plain, sharded)
	a.expectNotices(0)
}

func atBothLevels(t *testing.T, test func(*testing.T, level.Level)) {
	for _, at := range []level.Level{level.Fifth, level.Newest} {
		t.Run(fmt.Sprint("level ", at), func(t *testing.T) { test(t, at) })
	}
}

func TestMessagesThatWerePostedCloseNobody(t *testing.T) {
	atBothLevels(t, postThroughMovesAndAFailover)
}

func postThroughMovesAndAFailover(t *testing.T, at level.Level) {
	a := newAnnouncing(t, at, 5*time.Millisecond)
	moves, slot := a.WatchMoves(), a.slotOfTag(1)
	s := a.writer.subscribe("SUBSCRIBE", "news")
	a.Run(time.Second)
	for number := range 60 {
		switch number {
		case 10:
			moves.Begin(a.Leader(1), 1, 0, slotsBetween(slot, slot))
		case 30:
			moves.Begin(a.Leader(0), 0, 1, slotsBetween(slot, slot))
		case 50:
			a.Leader(1).Crash()
		}
		call := a.run(publishing("PUBLISH", "news", number))
		a.RunUntil(AnswerWithin, func() bool { return call.Ended })
		a.Run(150 * time.Millisecond)
	}
	if a.Run(toldWithin); moves.Adopted != 2 {
		t.Errorf("the scripts' slot moved %d times", moves.Adopted)
	}
	a.expectHeard(upTo(60), s)
	a.expectNotices(0)
}

// The node finds that it has no majority while a post is under way, and refuses the next ones at once.
func TestAShortOutageLosesNoScriptsMessage(t *testing.T) { atBothLevels(t, postThroughAShortOutage) }

func postThroughAShortOutage(t *testing.T, at level.Level) {
	a := newAnnouncing(t, at, 5*time.Millisecond)
	a.writer = a.Leader(0)
	s, others := a.listen(0, "SUBSCRIBE", "news"), slices.DeleteFunc(voters(a.Cluster, 0), func(n *Node) bool { return n == a.writer })[1:]
	for _, n := range others {
		n.Pause()
	}
	for number := range 12 {
		a.run(publishing("PUBLISH", "news", number))
		a.Run(100 * time.Millisecond)
	}
	for _, n := range others {
		n.Resume()
	}
	a.Run(toldWithin)
	slices.Sort(s.got)
	a.expectHeard(upTo(12), s)
}
