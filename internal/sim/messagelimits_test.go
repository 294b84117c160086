package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/knownbug"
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
	c := withOutsider(t)
	leader := c.Leader(0)
	leader.Pause()
	var symptom error
	if call := c.Node(leader.ID%3+1).Ask("PUBLISH", "news", "<m1>"); call.InDoubt() {
		symptom = errors.New("a PUBLISH at a node of the majority got UNKNOWN")
	} else if !call.Served() {
		t.Errorf("the PUBLISH got %q", call.Reply)
	}
	knownbug.Expect(t, "A223", symptom)
}

func TestASubscriberIsToldOfAMessageThatWasLostWithItsLeader(t *testing.T) {
	c := withOutsider(t)
	leader, s := c.Leader(0), c.Node(4).subscribe("SUBSCRIBE", "news")
	c.Run(500 * time.Millisecond)
	c.Node(4).Pause()
	if call := leader.Ask("PUBLISH", "news", "<m1>"); !call.Served() {
		t.Fatalf("the PUBLISH got %q", call.Reply)
	}
	leader.Crash()
	c.Node(4).Resume()
	var symptom error
	if c.Run(4 * time.Second); len(s.got) == 0 && !s.gone() {
		symptom = errors.New("the subscriber lost an acknowledged message, and is still connected")
	}
	knownbug.Expect(t, "X12", symptom)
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
