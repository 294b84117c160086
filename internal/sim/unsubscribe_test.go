package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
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
