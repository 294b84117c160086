package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/knownbug"
)

// These tests show open bugs that cost time or memory, and no answer.

// The source must serve its slots meanwhile.
func TestAMoveThatWasAbortedBesideADeadTargetBlocksNoOther(t *testing.T) {
	c := New(Options{Groups: 3, Nodes: 9, Replicas: 3})
	moves := c.WatchMoves()
	c.ExpectRecovery(SettleWithin)
	for _, n := range voters(c, 1) {
		n.Crash()
	}
	source, slot, slots := c.Leader(0), c.slotOfTag(0), new(cluster.SlotSet)
	slots.Add(slot, slot)
	moves.Begin(source, 0, 1, slots)
	if c.Run(time.Second); moves.AreOver() {
		t.Fatal("the first move did not begin")
	}
	moves.Abort(source, 0)
	c.Run(SettleWithin)
	moves.Begin(source, 0, 2, slots)
	c.Run(SettleWithin)
	if write := source.Ask("SET", c.Tag(0), "v"); !write.Served() || c.Err() != nil {
		t.Fatalf("a write got %q; error: %v", write.Reply, c.Err())
	}
	var symptom error
	if moves.Adopted == 0 {
		symptom = errors.New("a move between two healthy groups did not run")
	}
	knownbug.Expect(t, "X33", symptom)
}

// Its first four commands must be served.
func TestAPipelineOfWritesAndMessagesIsServedOnSlowLinks(t *testing.T) {
	c := withOutsider(t)
	c.SetLinks(func(_, _ cluster.NodeID) Link { return Link{Delay: 250 * time.Millisecond} })
	c.Run(SettleWithin)
	write, post := []string{"SET", "{trip}state", "v"}, []string{"PUBLISH", "{trip}news", "text"}
	call := c.Node(c.Leader(0).ID%3+1).submit(0, operation{commands: slices.Repeat([][]string{write, post}, 3)})
	c.Run(AnswerWithin)
	if !call.InDoubt() && !strings.HasPrefix(call.Reply, "*6\r\n+OK\r\n:0\r\n+OK\r\n:0\r\n") || c.Leader(0).Ask("EXISTS", "{trip}state").Reply != ":1\r\n" {
		t.Fatalf("the pipeline got %q", call.Reply)
	}
	var symptom error
	if call.Reply != "*6\r\n"+strings.Repeat("+OK\r\n:0\r\n", 3) {
		symptom = fmt.Errorf("with no fault, the pipeline got %q", call.Reply)
	}
	knownbug.Expect(t, "X45", symptom)
}
