package sim

import (
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// The links among three followers are late for a moment, so only the fourth is preferred.
// That one misses the leader's last entries, so it cannot win, and nobody should wait for it.
func TestAnElectionDoesNotWaitForAVoterThatCannotWin(t *testing.T) {
	expectNoSymptom(t, firstSymptom(t, func(number int, trace io.Writer) (symptom, err error) {
		const ms = time.Millisecond
		c := New(Options{Seed: uint64(number), NoRelay: true, Grain: ms, Trace: trace})
		if c.ExpectRecovery(SettleWithin); c.Err() != nil {
			return nil, c.Err()
		}
		leader := c.Leader(0)
		followers := slices.DeleteFunc(voters(c, 0), func(n *Node) bool { return n == leader })
		runLateAmong := func(late []*Node, span time.Duration) {
			c.SetLinks(func(from, to cluster.NodeID) Link {
				if slices.Contains(late, c.Node(from)) && slices.Contains(late, c.Node(to)) {
					return Link{Delay: 360 * ms}
				}
				return Link{Delay: 250 * ms}
			})
			c.Run(span)
		}
		clients := c.StartClients(100 * ms)
		runLateAmong(nil, SettleWithin)
		runLateAmong(followers[1:], 700*ms)
		runLateAmong(nil, 50*ms)
		for _, behind := range followers[:2] {
			c.SetLink(leader.ID, behind.ID, Cut)
		}
		leader.Submit("SET", "last", "entry")
		c.Run(20 * ms)
		leader.Crash()

		since := c.Now()
		if !c.RunUntil(SettleWithin, func() bool { return c.Leader(0) != nil }) {
			c.Failf("a connected majority has had no leader for %v", SettleWithin)
		}
		if vacant := c.Now() - since; vacant > 2*time.Second {
			symptom = fmt.Errorf("the group had no leader for %.2f s, where 1.5 s is usual", vacant.Seconds())
		}
		return symptom, healAndAudit(c, clients)
	}, 0))
}
