package sim

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/level"
)

func TestASubscriberThatHasFallenBehindTheBoardIsClosed(t *testing.T) {
	c := withOutsider(t)
	leader, lagging := c.Leader(0), c.Node(4)
	behind, matching, quiet := lagging.subscribe("SUBSCRIBE", "news"), lagging.subscribe("PSUBSCRIBE", "n*"), lagging.subscribe("SUBSCRIBE", "other")
	prompt := leader.subscribe("SUBSCRIBE", "news")
	c.Run(500 * time.Millisecond)
	lagging.Pause()
	leader.Ask("PUBLISH", "news", "<m1>")
	c.Run(12 * time.Second)
	lagging.Resume()
	c.Run(2 * time.Second)
	leader.Ask("PUBLISH", "news", "<m2>")
	leader.Ask("PUBLISH", "other", "<m3>")
	c.Run(2 * time.Second)
	for _, s := range []*subscriber{behind, matching} {
		if !s.gone() || len(s.got) > 0 {
			t.Errorf("a subscriber that lost the first message got %v; closed is %t", s.got, s.gone())
		}
	}
	if !slices.Equal(prompt.got, []int{1, 2}) || !slices.Equal(quiet.got, []int{3}) {
		t.Errorf("the subscribers that lost nothing got %v and %v", prompt.got, quiet.got)
	}
}

// socket.io's adapter does not catch the error, which so ends its process.
func TestAPublishOutlastsAFailover(t *testing.T) {
	for name, fault := range map[string]func(*Node){"pause": (*Node).Pause, "crash": (*Node).Crash} {
		for after := time.Duration(0); after < 4*time.Millisecond; after += 250 * time.Microsecond {
			c := withOutsider(t)
			leader := c.Leader(0)
			member := c.Node(leader.ID%3 + 1)
			s := member.subscribe("SUBSCRIBE", "news")
			c.Run(500 * time.Millisecond)
			posts := []*Call{member.Submit("PUBLISH", "news", "<m1>"), c.Node(4).Submit("PUBLISH", "news", "<m2>")}
			c.Run(after)
			fault(leader)
			c.Run(AnswerWithin)
			for _, post := range posts {
				if took := post.EndedAt - post.BeganAt; !post.Served() || took > time.Second {
					t.Errorf("%s after %v: the PUBLISH at %s got %q in %v", name, after, post.Node.Name, post.Reply, took)
				}
			}
			if slices.Sort(s.got); !slices.Equal(s.got, []int{1, 2}) {
				t.Errorf("%s after %v: the subscriber got %v", name, after, s.got)
			}
		}
	}
}

func TestAMessageOutlivesItsLeader(t *testing.T) {
	c := withOutsider(t)
	leader, s := c.Leader(0), c.Node(4).subscribe("SUBSCRIBE", "news")
	c.Run(500 * time.Millisecond)
	c.Node(4).Pause()
	c.ExpectServed(0, []*Call{leader.Submit("PUBLISH", "news", "<m1>")})
	leader.Crash()
	c.Node(4).Resume()
	if c.Run(4 * time.Second); !slices.Equal(s.got, []int{1}) || s.gone() {
		t.Errorf("the subscriber got %v; closed is %t", s.got, s.gone())
	}
}

func TestASubscriberIsToldOfAMessageThatEveryReplicaHasForgotten(t *testing.T) {
	c := withOutsider(t)
	s := c.Node(4).subscribe("SUBSCRIBE", "news")
	c.Run(500 * time.Millisecond)
	c.Node(4).Pause()
	c.ExpectServed(0, []*Call{c.Leader(0).Submit("PUBLISH", "news", "<m1>")})
	c.Run(2 * time.Second)
	for _, n := range voters(c, 0) {
		n.Stop()
		n.Start()
	}
	c.Node(4).Resume()
	if c.Run(SettleWithin); len(s.got) == 0 && !s.gone() {
		t.Error("the subscriber lost an acknowledged message, and is still connected")
	}
}

// The voters apply the post again from their disks, which lack its text.
func TestAnErasedMessageClosesOnlyThoseWhoLackIt(t *testing.T) {
	c := withOutsider(t)
	leader, lagging := c.Leader(0), c.Node(4)
	behind, matching := lagging.subscribe("SUBSCRIBE", "news"), lagging.subscribe("PSUBSCRIBE", "n*")
	c.Run(500 * time.Millisecond)
	lagging.Pause()
	c.ExpectServed(0, []*Call{leader.Submit("PUBLISH", "news", "<m1>")})
	for _, n := range voters(c, 0) {
		n.Crash()
		n.Start()
	}
	c.RunUntil(SettleWithin, func() bool { return c.Leader(0) != nil })
	later := c.Leader(0).subscribe("SUBSCRIBE", "news")
	lagging.Resume()
	c.Run(2 * time.Second)
	c.Leader(0).Ask("PUBLISH", "news", "<m2>")
	c.Run(2 * time.Second)
	for _, s := range []*subscriber{behind, matching} {
		if !s.gone() || len(s.got) > 0 {
			t.Errorf("a subscriber that lost the first message got %v; closed is %t", s.got, s.gone())
		}
	}
	if !slices.Equal(later.got, []int{2}) || later.gone() {
		t.Errorf("a later subscriber got %v; closed is %t", later.got, later.gone())
	}
}

func TestAQuietSubscriberOutlastsARollingRestart(t *testing.T) {
	c := withOutsider(t)
	s := c.Node(4).subscribe("SUBSCRIBE", "news")
	for _, n := range voters(c, 0) {
		c.Leader(0).Ask("PUBLISH", "other", "text")
		c.Run(3 * time.Second)
		n.Stop()
		n.Start()
		c.ExpectRecovery(SettleWithin)
	}
	c.Leader(0).Ask("PUBLISH", "news", "<m1>")
	if c.Run(3 * time.Second); !slices.Equal(s.got, []int{1}) || s.gone() {
		t.Errorf("the subscriber got %v; closed is %t", s.got, s.gone())
	}
}

func TestASubscriberThatIsBehindFollowsItsSlotThroughSeveralMoves(t *testing.T) {
	c := newGrowing(t, Options{Groups: 2, Nodes: 11})
	channel, slot, outsider := c.Tag(0)+"news", c.slotOfTag(0), outsideOf(c.Cluster, 0, outsideOf(c.Cluster, 1, c.nodes))[0]
	s := outsider.subscribe("SSUBSCRIBE", channel)
	c.Run(500 * time.Millisecond)
	outsider.Pause()
	for i := range cluster.GroupID(3) {
		c.want(c.Leader(0), ":0", "SPUBLISH", channel, fmt.Sprint("<m", i, ">"))
		c.move(i%2, 1-i%2, slot, slot)
	}
	c.want(c.Leader(0), ":0", "SPUBLISH", channel, "<m3>")
	outsider.Resume()
	if c.Run(3 * time.Second); !slices.Equal(s.got, []int{0, 1, 2, 3}) || s.gone() {
		t.Errorf("the subscriber got %v; closed is %t", s.got, s.gone())
	}
}

func TestMessagesPassWhileTheLevelRises(t *testing.T) {
	c := withOutsiderAt(t, level.Fourth)
	a := &audience{Clients: &Clients{cluster: c}, publish: "PUBLISH"}
	for _, n := range c.nodes {
		a.subscribers = append(a.subscribers, n.subscribe("SUBSCRIBE", c.Tag(0)+"news"))
	}
	a.keepPublishing()
	c.Run(time.Second)
	c.Leader(0).Do(func(node *core.Core) {
		if _, err := node.Replicas.RaiseLevel(0, level.Fifth, true); err != nil {
			t.Fatal(err)
		}
	})
	c.Run(time.Second)
	a.stopped = true
	c.Run(AnswerWithin)
	if a.audit(0) == 0 || slices.ContainsFunc(a.subscribers, (*subscriber).gone) || slices.ContainsFunc(a.calls, func(c *Call) bool { return !c.Served() }) {
		t.Error("a subscriber or a publisher was turned away")
	}
}

func liveMebibytes() int {
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	return int(memory.HeapAlloc >> 20)
}

// Each group is sent twice the 8 MiB that its board may keep. At the fifth level the simulated disks would be counted too.
func TestTheMessagesOfAllANodesGroupsShareOneBudget(t *testing.T) {
	const groups = 16
	c := New(Options{Replicas: 1, Groups: groups, Level: level.Fourth})
	c.ExpectRecovery(SettleWithin)
	before, text := liveMebibytes(), strings.Repeat("m", 512<<10)
	for g := range cluster.GroupID(groups) {
		for range 32 {
			c.ExpectServed(g, []*Call{c.Node(1).Submit("SPUBLISH", c.Tag(g), text)})
		}
	}
	if kept := liveMebibytes() - before; kept > 6*groups || c.Err() != nil {
		t.Errorf("a node that leads %d groups keeps %d MiB of messages; error: %v", groups, kept, c.Err())
	}
}

func TestNumSubCountsTheSubscribersOfOtherNodes(t *testing.T) {
	c := withOutsider(t)
	c.Node(1).subscribe("SUBSCRIBE", "news")
	c.Node(2).subscribe("SUBSCRIBE", "news")
	c.Run(500 * time.Millisecond)
	var symptom error
	switch reply := c.Node(1).Ask("PUBSUB", "NUMSUB", "news").Reply; reply {
	case "*2\r\n$4\r\nnews\r\n:2\r\n":
	case "*2\r\n$4\r\nnews\r\n:1\r\n":
		symptom = errors.New("one of two subscribers was counted")
	default:
		t.Errorf("PUBSUB NUMSUB got %q", reply)
	}
	knownbug.Expect(t, "X23", symptom)
}

func TestSocketIOCountsItsServersAtEveryNode(t *testing.T) {
	const channel = "socket.io-request#/#"
	c := withOutsider(t)
	join := func(n *Node, name string) *connection {
		k := n.connect(0)
		k.pushed = func([]byte) {}
		for _, command := range [][]string{{"CLIENT", "SETINFO", "LIB-NAME", "ioredis"}, {"CLIENT", "SETNAME", name}, {"SUBSCRIBE", channel}} {
			k.send(operation{commands: [][]string{command}, blocks: true})
			c.Run(100 * time.Millisecond)
		}
		return k
	}
	expect := func(when string, want int) {
		if reply := c.Node(4).Ask("PUBSUB", "NUMSUB", channel).Reply; !strings.HasSuffix(reply, ":1\r\n") {
			t.Errorf("%s a client that may add up the nodes' counts got %q", when, reply)
		}
		call := c.Node(4).submit(0, operation{commands: [][]string{{"CLIENT", "SETINFO", "LIB-NAME", "ioredis"}, {"CLIENT", "MAINT_NOTIFICATIONS", "ON"}, {"PUBSUB", "NUMSUB", channel}}})
		c.RunUntil(AnswerWithin, func() bool { return call.Ended })
		if reply := call.Reply; !strings.HasSuffix(reply, fmt.Sprintf(":%d\r\n", want)) {
			t.Errorf("%s the reply is %q; want %d", when, reply, want)
		}
	}
	leader := c.Leader(0)
	member := c.Node(leader.ID%3 + 1)
	join(c.Node(4), "own")
	join(leader, "doomed")
	join(member, "ioredis-cluster(subscriber)")
	leaving := join(member, "leaving")
	expect("at first", 4)
	c.Run(10 * time.Second)
	expect("later", 4)
	leader.Crash()
	expect("in a failover", 3)
	leaving.send(operation{commands: [][]string{{"UNSUBSCRIBE"}}, blocks: true})
	c.Run(100 * time.Millisecond)
	expect("after one has left", 2)
}
