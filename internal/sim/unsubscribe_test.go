package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/level"
)

func TestAnUnsubscriptionOnTheSlowestLinksClosesNothing(t *testing.T) {
	for _, want := range [][]int{nil, {1}} {
		for wait := time.Duration(0); wait < 2*time.Second; wait += 400 * time.Millisecond { // to meet a routine look at each stage
			c := withOutsider(t)
			s := c.Node(4).subscribe("SUBSCRIBE", "news", "other")
			c.Run(time.Second)
			c.SetLinks(func(_, _ cluster.NodeID) Link { return Link{Delay: 300 * time.Millisecond} })
			if c.Run(10*time.Second + wait); want != nil {
				c.Leader(0).Ask("PUBLISH", "news", "<m1>")
			}
			s.send(operation{commands: [][]string{{"UNSUBSCRIBE", "news"}}, blocks: true})
			c.Run(time.Millisecond)
			s.replies = append(s.replies, nil) // as after HELLO, so that all further output counts as pushed
			if c.Run(2 * AnswerWithin); !s.session.Idle() || s.gone() || !slices.Equal(s.got, want) {
				t.Errorf("after %v the subscriber got %v; want %v; closed is %t", wait, s.got, want, s.gone())
			}
		}
	}
}

// leave sends some commands, of which the last ends a subscription, and returns how long that took.
func (s *subscriber) leave(c *Cluster, commands ...[]string) time.Duration {
	began := c.Now()
	s.send(operation{commands: commands, blocks: true})
	c.Run(time.Millisecond)
	s.replies = append(s.replies, nil) // as after HELLO, so that all further output counts as pushed
	for c.Now() < began+AnswerWithin && !s.session.Idle() {
		c.Run(time.Millisecond)
	}
	return c.Now() - began
}

// A503. The script's group is slow to reach the channel's, so its message is still in the outbox when it is answered.
func TestAnUnsubscriptionFollowsAScriptsMessage(t *testing.T) {
	const slow = 100 * time.Millisecond
	for _, test := range []struct {
		name          string
		ownConnection bool
		toOutbox      time.Duration // from the subscriber's node
	}{
		{"its own", true, time.Millisecond},
		{"another connection's", false, time.Millisecond},
		{"one that is posted and trimmed before its outbox is asked", false, 3 * slow},
	} {
		t.Run(test.name, func(t *testing.T) {
			a := newAnnouncing(t, level.Newest, time.Millisecond)
			s := a.writer.connect(everyGroup).subscribe("SUBSCRIBE", "news", "other")
			a.writer.Ask("GET", a.Tag(1)+"k")
			a.SetLinks(func(from, to cluster.NodeID) Link {
				switch {
				case a.Members(1).IsVoter(from) && a.Members(0).IsVoter(to):
					return Link{Delay: slow}
				case from == a.writer.ID && a.Members(1).IsVoter(to):
					return Link{Delay: test.toOutbox}
				case a.Members(0).IsVoter(from) && to == a.writer.ID: // so the message is not fetched by luck
					return Link{Delay: test.toOutbox}
				}
				return Link{Delay: time.Millisecond}
			})
			a.Run(3 * time.Second)
			commands := [][]string{a.scriptIn(1, publishing("PUBLISH", "news", 1)), {"UNSUBSCRIBE", "news"}}
			if !test.ownConnection {
				a.await(a.Leader(1).connect(everyGroup), commands[0])
				commands = commands[1:]
			}
			s.leave(a.Cluster, commands...)
			a.expectHeard([]int{1}, s)
		})
	}
}

// A follower answers the script before the leader has seen it commit, and so before it is in the leader's outbox.
func TestAnUnsubscriptionFollowsAMessageThatWasCommittedEarly(t *testing.T) {
	a := newAnnouncing(t, level.Newest, time.Millisecond)
	s, leader := a.writer.connect(everyGroup).subscribe("SUBSCRIBE", "news", "other"), a.Leader(1)
	followers := slices.DeleteFunc(voters(a.Cluster, 1), func(n *Node) bool { return n == leader })
	a.writer.Ask("GET", a.Tag(1)+"k")
	for _, n := range followers {
		a.SetLink(n.ID, leader.ID, Link{Delay: 50 * time.Millisecond})
	}
	a.Run(time.Second)
	a.await(followers[0].connect(everyGroup), a.scriptIn(1, publishing("PUBLISH", "news", 1)))
	s.leave(a.Cluster, []string{"UNSUBSCRIBE", "news"})
	a.expectHeard([]int{1}, s)
}

func TestAGroupThatIsDownHoldsUpAnUnsubscriptionForASecondAtMost(t *testing.T) {
	a := newAnnouncing(t, level.Newest, time.Millisecond)
	s := a.writer.connect(everyGroup).subscribe("SUBSCRIBE", "news", "other")
	a.Run(time.Second)
	a.pauseGroup(1)
	a.Leader(0).Ask("PUBLISH", "news", "<m1>")
	if took := s.leave(a.Cluster, []string{"UNSUBSCRIBE", "news"}); took > 1100*time.Millisecond {
		t.Errorf("it took %v", took)
	}
	a.expectHeard([]int{1}, s)
}

func TestManyUnsubscriptionsShareTheirReadsOfAnOutbox(t *testing.T) {
	a := newAnnouncing(t, level.Newest, time.Millisecond)
	var all []*subscriber
	for range 50 {
		all = append(all, a.writer.connect(everyGroup).subscribe("SUBSCRIBE", "news", "other"))
	}
	a.Run(time.Second)
	reads := func() uint64 { return a.Leader(1).process.core.Counters().QuorumReads }
	before := reads()
	for _, s := range all {
		s.send(operation{commands: [][]string{{"UNSUBSCRIBE", "news"}}, blocks: true})
	}
	if a.Run(time.Second); reads()-before != 2 {
		t.Errorf("the other group served %d reads; want one for the first command, and one for the rest", reads()-before)
	}
}
