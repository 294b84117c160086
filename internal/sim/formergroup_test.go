package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// The subscriber's node learns of the move before it has been able to fetch the last messages.
func TestRoutingASubscriberFetchesWhatItsSlotLeftBehind(t *testing.T) {
	c := New(Options{Groups: 2, Nodes: 10, NoRelay: true})
	moves, channel, slot := c.WatchMoves(), c.Tag(0)+"news", c.slotOfTag(0)
	c.ExpectRecovery(SettleWithin)
	source, target := c.Leader(0), c.Leader(1)
	node := slices.DeleteFunc(voters(c, 1), func(n *Node) bool { return n == target || slices.Contains(voters(c, 0), n) })[0]
	s := node.subscribe("SSUBSCRIBE", channel)
	c.Run(100 * time.Millisecond)
	for _, n := range voters(c, 0) {
		c.SetLink(node.ID, n.ID, Link{Delay: 200 * time.Millisecond})
	}
	moves.Begin(source, 0, 1, slotsBetween(slot, slot))
	var published []int
	for moves.Adopted == 0 && len(published) < 1000 {
		if call := source.Ask("SPUBLISH", channel, fmt.Sprint("<m", len(published), ">")); !call.Served() {
			t.Fatalf("a message got %q", call.Reply)
		}
		published = append(published, len(published))
		c.Run(10 * time.Millisecond)
	}
	c.Run(AnswerWithin)
	if moves.Adopted != 1 || !slices.Equal(s.got, published) || s.gone() || c.Err() != nil {
		t.Errorf("in %d moves the subscriber got %v of %d messages; was it turned away? %v; error: %v", moves.Adopted, s.got, len(published), s.gone(), c.Err())
	}
}
