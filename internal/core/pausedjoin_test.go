package core_test

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/sim"
)

// The leader pauses before it hears that a write is committed. It resumes to find that news, and a repeat which was sent after its successor had said EXPIRED.
func TestALeaderThatWasPausedGivesNoExpiredIDItsFirstReply(t *testing.T) {
	const retention = 10 * time.Second
	c := steadyCluster(sim.Options{IDRetention: retention})
	c.SetLinks(slowLinks)
	c.Run(retention)
	leader, write := c.Leader(0), []string{"ONCE", requestID(c.Wall().Add(500*time.Millisecond-retention), "id"), "INCR", "n"}
	leader.Submit(write...)
	c.Run(20 * time.Millisecond)
	leader.Pause()
	c.Run(100 * time.Millisecond)
	cutOff(c, leader.ID)
	c.Run(time.Second)
	if reply := c.Node(leader.ID%5 + 1).Ask(write...).Reply; gist(reply) != "EXPIRED" {
		t.Fatalf("the successor answered %q", reply)
	}
	repeat := leader.Submit(write...)
	leader.Resume()
	if c.Run(sim.AnswerWithin); repeat.Served() {
		t.Errorf("after EXPIRED, a repeat got %q", repeat.Reply)
	}
	c.HealLinks()
	c.Run(sim.SettleWithin)
	mustReply(t, c, leader, "$1\r\n1\r\n", "GET", "n")
}
