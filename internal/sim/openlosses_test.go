package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/knownbug"
)

// Only n1, n2 and n3 hold a write, and all three come back from a reboot with disks from before it.
func TestThreeOldDisksThatNobodySawFurtherAlongElectNobody(t *testing.T) {
	c := idleCluster()
	c.Node(4).PowerOff()
	c.Node(5).PowerOff()
	old := []Image{c.Node(1).Image(), c.Node(2).Image(), c.Node(3).Image()}
	mustWrite(t, c)
	for i, n := range c.nodes[:3] {
		n.PowerOff()
		n.RollBack(old[i])
	}
	for _, n := range c.nodes[:4] {
		n.Start()
	}
	if err := electsNobody(t, c); err != nil {
		t.Fatalf("even before all five were up, %v", err)
	}
	c.Node(5).Start()
	knownbug.Expect(t, "X2", electsNobody(t, c))
}

// The client hangs up once its pop is committed, and before the reply has reached its node.
// At most one element may go.
func TestAPopThatIsUnderWayTakesNothingForAClientThatHangsUp(t *testing.T) {
	c := withOutsider(t)
	leader := c.Leader(0)
	leader.Ask("RPUSH", "jobs", "first", "second")
	c.SetLinks(func(_, _ cluster.NodeID) Link { return Link{Delay: 50 * time.Millisecond} })
	pop := c.Node(4).block("BLPOP", "jobs", "0")
	before := lastIndex(c)
	if c.RunUntil(AnswerWithin, func() bool { return lastIndex(c) > before }); pop.Ended {
		t.Fatalf("the pop has had its reply already: %q", pop.Reply)
	}
	pop.HungUp = true
	c.Run(AnswerWithin)
	var symptom error
	switch left := leader.Ask("LLEN", "jobs").Reply; left {
	case ":2\r\n":
	case ":1\r\n":
		symptom = errors.New("an element was popped for nobody")
	default:
		t.Errorf("LLEN gives %q", left)
	}
	knownbug.Expect(t, "N219", symptom)
}
