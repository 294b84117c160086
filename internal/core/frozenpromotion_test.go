package core_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/sim"
)

// C710. The leader cuts its last entries as it thaws, and the learner keeps them. An operator's word must end the wait.
func TestAFreezeDuringAPromotionNeedsNoOperator(t *testing.T) {
	c := sim.New(sim.Options{Replicas: 2, Nodes: 2, Spares: 1})
	c.ExpectRecovery(sim.SettleWithin)
	makeChanges(t, c, replica.Change{Kind: replica.AddLearner, Node: 3})
	c.Run(time.Second)
	leader, learner := c.Leader(0), c.Node(3)
	follower := c.Node(3 - leader.ID)
	follower.Crash()
	if err := propose(c, replica.Change{Kind: replica.Promote, Node: 3}); err != nil {
		t.Fatal(err)
	}
	for _, origin := range []*sim.Node{learner, leader} { // the first write is offered for an early commit, and so is not cut
		origin.Submit("SET", "k", "v")
		c.Run(20 * time.Millisecond)
	}
	leader.Freeze()
	learner.Freeze()
	c.Run(time.Minute)
	follower.Start()
	leader.Resume()
	learner.Resume()

	var symptom error
	if c.Run(sim.SettleWithin); c.Leader(0) == nil {
		status, _ := leader.Status(0)
		if symptom = errors.New(status.Waiting); !strings.Contains(status.Waiting, "holdfast vouch") {
			t.Errorf("the group waits without naming the way on: %v", symptom)
		}
		leader.Crash()
		leader.Vouch(0)
		leader.Start()
	}
	if c.ExpectRecovery(sim.SettleWithin); c.Err() != nil {
		t.Fatal(c.Err())
	}
	knownbug.Expect(t, "C710", symptom)
}
