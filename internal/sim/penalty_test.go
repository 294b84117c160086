package sim

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"
)

// A leader hands over for poor paths. Its paths then mend, and its successor dies. The third voter lacks
// entries, so only the former leader can be elected, and its penalty must give way.
func TestALeaderThatLeftForPoorPathsReturnsIfNoOtherCanWin(t *testing.T) {
	expectNoSymptom(t, firstSymptom(t, func(number int, trace io.Writer) (symptom, err error) {
		c := New(Options{Seed: uint64(number), Replicas: 3, NoRelay: true, Grain: time.Millisecond, Trace: trace})
		if c.ExpectRecovery(SettleWithin); c.Err() != nil {
			return nil, c.Err()
		}
		leader, clients := c.Leader(0), c.StartClients(20*time.Millisecond)
		others := slices.DeleteFunc(voters(c, 0), func(n *Node) bool { return n == leader })
		successor, behind := others[0], others[1]
		c.Run(3 * time.Second)
		changeLinksOf(c, leader, func(l *Link) { l.Delay = 200 * time.Millisecond }) // in one step it would lose its support
		c.Run(time.Second)
		changeLinksOf(c, leader, func(l *Link) { l.Delay = 400 * time.Millisecond })
		c.SetLink(leader.ID, behind.ID, Cut)
		resigned := func() bool {
			return slices.ContainsFunc(c.Events, func(e Event) bool { return e.Kind == "resigned" && e.Reason == "poor-paths" })
		}
		if !c.RunUntil(SettleWithin, resigned) {
			return nil, errors.Join(c.Err(), errors.New("the leader did not resign for poor paths"))
		}

		successor.Crash()
		c.HealLinks()
		since := c.Now()
		if !c.RunUntil(SettleWithin, func() bool { return c.Leader(0) != nil }) {
			c.Failf("a connected majority has had no leader for %v\n%s", SettleWithin, c.Describe(0))
		}
		if vacant := c.Now() - since; vacant > AnswerWithin {
			symptom = fmt.Errorf("a majority on healthy links had no leader for %.1f s", vacant.Seconds())
		}
		return symptom, healAndAudit(c, clients)
	}, 0, 1, 2))
}
