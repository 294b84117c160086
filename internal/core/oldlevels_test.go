package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/sim"
)

// slowLinks leave many turns between an election, the first commit and the raise.
func slowLinks(_, _ cluster.NodeID) sim.Link { return sim.Link{Delay: 40 * time.Millisecond} }

func TestAGroupOfAnOlderLevelIsRaisedBeforeItServes(t *testing.T) {
	for _, l := range []level.Level{level.First, level.Second} {
		for _, command := range [][]string{{"SET", "k", "v"}, {"GET", "k"}} {
			t.Run(fmt.Sprint(l, command), func(t *testing.T) {
				c := sim.New(sim.Options{Seed: 1, Level: l})
				c.SetLinks(slowLinks)
				c.Node(5).Crash() // the raise does not wait to see its program
				if !c.RunUntil(sim.SettleWithin, func() bool { return c.Leader(0) != nil }) {
					t.Fatal("there is no leader;", c.Err())
				}
				call := c.Leader(0).Ask(command...)
				if status, _ := c.Leader(0).Status(0); !call.Served() || status.Level != level.Third || c.Err() != nil {
					t.Errorf("it answered %q at level %d; %v", call.Reply, status.Level, c.Err())
				}
			})
		}
	}
}

func TestARestartedLeaderTakesAWriteBeforeItHasAppliedAnything(t *testing.T) {
	c := writtenCluster(sim.Options{Seed: 1}, level.Newest)
	flushing := sim.HealthyDisk
	flushing.Flush = 1
	for _, n := range c.Nodes() {
		n.SetDisk(flushing)
	}
	mustReply(t, c, c.Leader(0), "+OK\r\n", "SET", "k", "stored")
	c.Run(time.Second)
	mustReply(t, c, c.Leader(0), "+OK\r\n", "SET", "k", "stored again")
	c.Run(10 * time.Second)
	c.SetLinks(slowLinks)
	for _, n := range c.Nodes() {
		n.Crash()
		n.Start()
	}
	c.RunUntil(sim.SettleWithin, func() bool { return c.Leader(0) != nil })
	if status, _ := c.Leader(0).Status(0); status.Level != 0 {
		t.Fatal("the staging went wrong: the leader knows the level already")
	}
	if write := c.Leader(0).Ask("SET", "k", "v"); !write.Served() || write.EndedAt-write.BeganAt > 120*time.Millisecond {
		t.Errorf("the write got %q after %v, and a round trip takes 80 ms", write.Reply, write.EndedAt-write.BeganAt)
	}
}
