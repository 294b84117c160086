package core_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/sim"
)

// The nearest follower's data goes wrong, so the leader is undecided until the others' hashes arrive.
// Meanwhile each write is sent through two nodes, and the second is too large to be hedged.
// The second goes through the node whose data is wrong, so that only the leader can answer it.
func TestALeaderThatWasUndecidedAnswersEveryCopyOfAWrite(t *testing.T) {
	c := writtenCluster(sim.Options{NoRelay: true}, level.Newest)
	nodes, leader := c.Nodes(), c.Leader(0)
	near := nodes[4]
	c.SetLinks(func(from, to cluster.NodeID) sim.Link {
		if to == leader.ID && from != near.ID {
			return sim.Link{Delay: 100 * time.Millisecond}
		}
		return sim.Healthy
	})
	c.Run(2 * time.Second)
	near.Diverge(0)

	const writes, size = 100, 300
	var calls []*sim.Call
	for i := range writes {
		write := []string{"ONCE", requestID(c.Wall(), fmt.Sprint(i)), "APPEND", "log", strings.Repeat("x", size)}
		calls = append(calls, nodes[1].Submit(write...))
		c.After(110*time.Millisecond, func() { calls = append(calls, near.Submit(write...)) }) // just after the first arrives
		c.Run(20 * time.Millisecond)
	}
	c.Run(sim.AnswerWithin)
	mustReply(t, c, leader, fmt.Sprintf(":%d\r\n", writes*size), "STRLEN", "log")

	for _, call := range calls {
		if !call.Served() {
			t.Errorf("%s answered %q after %v", call.Node.Name, call.Reply, call.EndedAt-call.BeganAt)
		}
	}
}
