package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/knownbug"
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

// The script's group is slow to reach the channel's, so its message is still in the outbox when it is answered.
func TestAnUnsubscriptionFollowsAScriptsMessage(t *testing.T) {
	leaveAfterScript := func(ownConnection bool) (heard []int) {
		a := newAnnouncing(t, level.Newest, time.Millisecond)
		s := a.writer.subscribe("SUBSCRIBE", "news", "other")
		a.SetLinks(func(from, to cluster.NodeID) Link {
			if a.Members(1).IsVoter(from) && a.Members(0).IsVoter(to) {
				return Link{Delay: 100 * time.Millisecond}
			}
			return Link{Delay: time.Millisecond}
		})
		a.Run(time.Second)
		commands := [][]string{a.scriptIn(1, publishing("PUBLISH", "news", 1)), {"UNSUBSCRIBE", "news"}}
		if !ownConnection {
			a.await(a.writer.connect(everyGroup), commands[0])
			commands = commands[1:]
		}
		s.send(operation{commands: commands, blocks: true})
		a.Run(time.Millisecond)
		s.replies = append(s.replies, nil) // as after HELLO, so that all further output counts as pushed
		a.Run(AnswerWithin)
		return s.got
	}
	if len(leaveAfterScript(true)) != 1 {
		t.Error("the subscriber has missed its own script's message")
	}
	var symptom error
	if len(leaveAfterScript(false)) != 1 {
		symptom = errors.New("the subscriber has missed the message of another connection's script")
	}
	knownbug.Expect(t, "A503", symptom)
}
