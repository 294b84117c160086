package sim

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/level"
)

// publishHalfRaised raises one of two groups, as a finalize that is killed may. The channel is in group 0.
// One connection then runs a script that publishes in each group by turns. It returns the first refusal.
func publishHalfRaised(t *testing.T, from level.Level, raised cluster.GroupID) error {
	a := newAnnouncingIn(t, Options{Seed: 1, Groups: 2, Replicas: 3, Nodes: 6, Spares: 1, Level: from}, time.Millisecond)
	a.Leader(raised).Do(func(node *core.Core) {
		if _, err := node.Replicas.RaiseLevel(raised, from+1, true); err != nil {
			t.Error(err)
		}
	})
	a.Run(time.Second)
	if status, _ := a.Leader(raised).Status(raised); status.Level != from+1 {
		t.Fatalf("the group is at level %d", status.Level)
	}
	s, k := a.listen(0, "SUBSCRIBE", "news"), a.writer.connect(everyGroup)
	const count = 6
	for number := range count {
		call := k.send(operation{commands: [][]string{a.scriptIn(cluster.GroupID((number+1)%2), publishing("PUBLISH", "news", number))}, blocks: true})
		a.RunUntil(2*AnswerWithin, func() bool { return call.Ended })
		if refusal := refusedAs(t, "-TRYAGAIN", call); refusal != nil {
			return refusal
		}
	}
	a.Run(AnswerWithin)
	a.expectHeard(upTo(count), s)
	return nil
}

func TestScriptsPublishBetweenGroupsOfTheFifthAndSixthLevels(t *testing.T) {
	knownbug.Expect(t, "O1410", publishHalfRaised(t, level.Fifth, 1))
}

func TestScriptsPublishBetweenGroupsOfTheSixthAndSeventhLevels(t *testing.T) {
	for raised := range cluster.GroupID(2) {
		if err := publishHalfRaised(t, level.Sixth, raised); err != nil {
			t.Errorf("with group %d raised: %v", raised, err)
		}
	}
}
