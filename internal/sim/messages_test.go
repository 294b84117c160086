package sim

import (
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/level"
)

// subscriber is one connection, and the numbers of the messages that it got.
type subscriber struct {
	*connection
	call *Call
	got  []int
}

var messageText = regexp.MustCompile(`<m(\d+)>`)

func (n *Node) subscribe(args ...string) *subscriber { return n.connect(0).subscribe(args...) }

func (k *connection) subscribe(args ...string) *subscriber {
	s := &subscriber{connection: k}
	s.pushed = func(output []byte) {
		for _, match := range messageText.FindAllSubmatch(output, -1) {
			number, _ := strconv.Atoi(string(match[1]))
			s.got = append(s.got, number)
		}
	}
	s.call = s.send(operation{commands: [][]string{args}, blocks: true})
	return s
}

func (s *subscriber) gone() bool { return s.closed || s.process == nil || !s.process.alive() }

// audience publishes numbered messages, one after another, and keeps some subscribers connected.
type audience struct {
	*Clients
	publish     string
	calls       []*Call // by number
	subscribers []*subscriber
	stopped     bool
}

func (a *audience) keepPublishing() {
	if c := a.cluster; !a.stopped {
		call := a.anyNode().Submit(a.publish, c.Tag(0)+"news", fmt.Sprint("<m", len(a.calls), ">"))
		a.calls, call.Done = append(a.calls, call), func() { c.After(c.upTo(30*time.Millisecond), a.keepPublishing) }
	}
}

func (a *audience) keepSubscribed(args ...string) {
	var s *subscriber
	var check func()
	check = func() {
		if s == nil || s.gone() {
			s = a.anyNode().subscribe(args...)
			a.subscribers = append(a.subscribers, s)
		}
		a.cluster.After(200*time.Millisecond, check)
	}
	check()
}

// audit takes the number of the first message that was published in calm, and so may not be lost.
func (a *audience) audit(calmFrom int) (delivered int) {
	c := a.cluster
	for _, s := range a.subscribers {
		last, seen := -1, map[int]bool{}
		for _, number := range s.got {
			switch call := a.calls[number]; {
			case seen[number] || call.Refused():
				c.Failf("a subscriber at %s got message %d twice, or although its reply was %q", s.node.Name, number, call.Reply)
			case call.Served() && (number < last || call.EndedAt < s.call.BeganAt):
				c.Failf("a subscriber at %s got message %d after %d, or from before it subscribed", s.node.Name, number, last)
			case call.Served():
				last = number
			}
			seen[number] = true
		}
		for number := calmFrom; number < len(a.calls) && !s.gone() && s.call.Served(); number++ {
			if call := a.calls[number]; call.Served() && call.BeganAt > s.call.EndedAt && !seen[number] {
				c.Failf("with no fault, a subscriber at %s missed message %d", s.node.Name, number)
			}
		}
		delivered += len(s.got)
	}
	return delivered
}

func TestMessagesUnderFaults(t *testing.T) {
	var delivered atomic.Int64
	run := func(seed int, trace io.Writer, m mode) error {
		c, faults, clients := m.newSchedule(seed, trace, anything, anything, changingMembers, lostState)
		a, channel := &audience{Clients: clients, publish: pick(c.random, "PUBLISH", "SPUBLISH")}, c.Tag(0)+"news"
		for range 2 {
			if a.publish == "PUBLISH" {
				a.keepSubscribed("SUBSCRIBE", "other", channel)
				a.keepSubscribed("PSUBSCRIBE", "*news")
			} else {
				a.keepSubscribed("SSUBSCRIBE", channel)
			}
		}
		a.keepPublishing()
		c.ExpectRecovery(SettleWithin)
		spareNothing(c, faults)
		spareMajority(c, faults)
		faults.end()
		c.ExpectRecovery(SettleWithin)
		c.Run(AnswerWithin)
		calmFrom := len(a.calls)
		c.Run(time.Second)
		a.stopped = true
		c.Run(AnswerWithin)
		delivered.Add(int64(a.audit(calmFrom)))
		clients.Audit()
		return c.Err()
	}
	sweepModes(t, 200, 3, 200, run)
	if summarize(t, "%d messages were delivered", delivered.Load()); delivered.Load() == 0 {
		t.Error("the subscribers got nothing")
	}
}

func TestMessagesPassThroughAFailover(t *testing.T) {
	for _, at := range []level.Level{level.Fourth, level.Fifth} {
		t.Run(fmt.Sprint("level ", at), func(t *testing.T) { passMessagesThroughAFailover(t, at) })
	}
}

func passMessagesThroughAFailover(t *testing.T, at level.Level) {
	c := withOutsiderAt(t, at)
	old, before := c.Leader(0), lastIndex(c)
	var subscribers []*subscriber
	c.Node(1).Ask("PUBLISH", "news", "<m0>")
	for _, n := range c.nodes {
		if n != old {
			subscribers = append(subscribers, n.subscribe("SUBSCRIBE", "news"))
		}
	}
	c.Run(time.Second)
	c.Node(4).Ask("PUBLISH", "news", "<m1>")
	c.Node(4).Ask("SPUBLISH", "news", "<m9>")
	if c.Run(10 * time.Millisecond); (lastIndex(c) != before) != (at >= level.Fifth) {
		t.Errorf("the log went from %d to %d", before, lastIndex(c))
	}
	old.Crash()
	c.RunUntil(SettleWithin, func() bool { return c.Leader(0) != nil })
	c.Leader(0).Ask("PUBLISH", "news", "<m2>")
	c.Run(3 * time.Second)
	for _, s := range subscribers {
		if !slices.Equal(s.got, []int{1, 2}) || s.closed {
			t.Errorf("the subscriber at %s got %v", s.node.Name, s.got)
		}
	}
}

func TestNothingIsPublishedBeforeTheFourthLevel(t *testing.T) {
	c := New(Options{Seed: 1, Replicas: 3, Level: level.Third})
	c.ExpectRecovery(SettleWithin)
	for _, command := range []string{"PUBLISH news text", "SUBSCRIBE news"} {
		if call := c.Node(2).Ask(strings.Fields(command)...); !strings.Contains(call.Reply, "finish the upgrade") {
			t.Errorf("%v got %q", call, call.Reply)
		}
	}
}
